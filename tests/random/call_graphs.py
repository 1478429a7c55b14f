"""Random programs whose state is hard to save: recursion, calls, nested loops and rewritten files.

Every value feeds later ones, so whatever a recovery loses shows in the end. Branches depend on the
parameter `salt`, so one compiled program takes another path through its calls in each run.
"""

import random as randomness
from dataclasses import dataclass, replace

from statements import indented

FILES = 3  # state0.npy and so on, which exist before the run.
PRELUDE = """\
extern fn beat(count: int) -> int from "STRIKE"
param n, salt, warm_up, length: int
let prime = 1000003
region G = [0..n]
region Plane = [0..104, 0..104]
var shared: [G] int border wrap
var history: [0..40, G] int
var solution, residual: [G] f64 border 0
var beats = 0
var mark = salt
fn tick() {
  beats += 1
  assert beat(beats) == 0
}
reduction chain(x: int) noncommutative {
  state { value, scale: int }
  identity { value = 0; scale = 1 }
  accumulate { value = (31 * value + x) % prime; scale = 31 * scale % prime }
  combine(right) { value = (value * right.scale + right.value) % prime; scale = scale * right.scale % prime }
  finalize { return value }
}
[i in G] shared = random_int(salt, i, prime)
"""
BORDERS = ["", " border wrap", " border 5"]


@dataclass(frozen=True)
class Array:
    name: str
    writable: bool = True
    has_border: bool = False


@dataclass(frozen=True)
class Function:
    name: str
    takes_inout: bool
    returns: str  # "array", "int" or "nothing".


@dataclass(frozen=True)
class Scope:
    arrays: tuple = ()  # Never `shared`, which functions name directly and so may not be passed.
    scalars: tuple = ()
    depth: str = "3"  # How much deeper calls may go.
    nesting: int = 0


class Maker:
    """Each method that makes a statement returns its lines, and the scope after it."""

    def __init__(self, seed):
        self.random, self.count = randomness.Random(f"calls {seed}"), 0
        self.functions = [
            Function(f"f{number}", self.random.random() < 0.5, self.pick("array", "int", "nothing"))
            for number in range(self.pick(1, 2, 2, 3))
        ]
        self.weights = {
            self.declare: 2, self.store: 3, self.reduce: 2, self.loop: 3, self.call: 2, self.branch: 1,
            self.record: self.pick(0, 2), self.solve: self.pick(0, 1, 2),
            self.collective: self.pick(0, 2), self.file: self.pick(0, 2, 4), self.show: 1,
        }  # fmt: skip

    def pick(self, *choices):
        return self.random.choice(choices)

    def fresh(self, stem):
        self.count += 1
        return f"{stem}{self.count}"

    def scalar(self, scope):
        return self.pick("mark", "beats", *scope.scalars)

    def element(self, scope):
        array = self.pick(Array("shared", has_border=True), *scope.arrays)
        return array.name + (self.pick("", "@1", "@-2") if array.has_border else "")

    def value(self, scope):
        return f"({self.pick(2, 3, 7)} * {self.element(scope)} + {self.element(scope)} + {self.scalar(scope)}) % prime"

    def target(self, scope):
        return self.pick("shared", *(array.name for array in scope.arrays if array.writable))

    def block(self, scope, length):
        lines = []
        for make in self.random.choices(list(self.weights), list(self.weights.values()), k=length):
            made, scope = make(scope)
            lines += made
        return lines, scope

    def inner_block(self, scope):
        return self.block(replace(scope, nesting=scope.nesting + 1), self.pick(1, 2))[0]

    def declare(self, scope):
        name, border = self.fresh("a"), self.pick(*BORDERS)
        lines = [f"var {name}: [G] int{border}", f"[G] {name} = {self.value(scope)}"]
        return lines, replace(scope, arrays=(*scope.arrays, Array(name, has_border=bool(border))))

    def store(self, scope):
        target = self.target(scope)
        return [self.pick(
            f"[G] {target} = ({target} + {self.value(scope)}) % prime",
            f"[G] {target} = {self.value(scope)}",
            f"[i in 0..n div 2] {target}[i] = ({target}[i] + {self.scalar(scope)}) % prime",
            f"{target}[{self.scalar(scope)} % n] = {self.scalar(scope)}",
        )], scope  # fmt: skip

    def reduce(self, scope):
        name = self.fresh("s")
        line = f"let {name} = {self.pick('chain', 'sum', 'max')}[G]({self.value(scope)}) % prime"
        return [line, f"mark = (3 * mark + {name}) % prime"], replace(scope, scalars=(*scope.scalars, name))

    def collective(self, scope):
        target, source, name = self.target(scope), self.pick("shared", *(a.name for a in scope.arrays)), self.fresh("t")
        made = self.pick(
            f"[i in G] {name} = {source}[(7 * i + mark) % n]",
            f"[G] {name} = scan sum({source})",
            f"[G] {name} = sum[i in G per {source} % n](i + 1)",
        )
        return [f"var {name}: [G] int", made, f"[G] {target} = ({target} + {name}) % prime"], scope

    def record(self, scope):
        """Only a part of the array changes, and only that part is saved."""
        layer = self.pick("beats div 6", self.scalar(scope))
        return [f"[i in {self.pick('G', '0..n div 2')}] history[({layer}) % 40, i] = shared[i] + mark"], scope

    def solve(self, scope):
        """Passes of a solver, which updates its residual."""
        operator = "(3 * {0} - {0}@1 - {0}@-1)".format
        steps = ["solution += residual / 4", f"residual -= {operator('residual')} / 4", "tick()"]
        body = [f"[G] residual = 1000 - {operator('solution')}", f"iterate {self.fresh('k')} in 0..{self.pick(3, 9, 30)} {{",
                *indented(steps), "}", "solution = solution / 2 + mark % 7"]  # fmt: skip
        return ["if beats < length {", f"for {self.fresh('pass')} in 0..{self.pick(1, 2)} {{", *indented(body), "}}"], scope

    def file(self, scope):
        path, name = f'"state{{{self.scalar(scope)} % {FILES}}}.npy"', self.fresh("a")
        read = [f"var {name}: [G] int", f"read {name} from {path}"]
        change = [f"[G] {name} = ({name} + {self.value(scope)}) % prime", f"write {name} to {path}"]
        if self.random.random() < 0.3:  # It may be needed again after the file has been rewritten.
            return read, replace(scope, arrays=(*scope.arrays, Array(name)))
        lines = self.pick(read + change, read + change, [f"write shared to {path}"])
        return [f"if {self.scalar(scope)} % 5 == 0 {{", *indented(lines), "}"], scope

    def show(self, scope):
        return [f'print "{self.fresh("line")} {{{self.scalar(scope)}}}"'], scope

    def branch(self, scope):
        if scope.nesting >= 2:
            return self.store(scope)
        head = f"if ({self.scalar(scope)} + beats) % {self.pick(2, 3)} == 0 {{"
        return [head, *indented(self.inner_block(scope)), "}"], scope

    def loop(self, scope, counted=None):
        if scope.nesting >= 2 and not counted:
            return self.store(scope)
        counted = counted or self.random.random() < 0.6
        name = self.fresh("k")
        body = self.inner_block(replace(scope, scalars=(*scope.scalars, name))) + ["tick()"] * counted
        trips = f"{self.pick(0, 2)} + mark % {self.pick(3, 12) if counted else 3}"
        head = f"{'iterate' if counted else 'for'} {name} in 0..{trips} while beats < length {{"
        if not counted:
            head = f"for {name} in 0..{trips} {{"
        return [head, *indented(body), "}"], scope

    def call(self, scope):
        function, name = self.pick(*self.functions), self.fresh("r")
        given = self.pick(*scope.arrays)
        arguments = [self.pick(given.name, f"{given.name} + 1"), f"{scope.depth} - 1"]
        lines = []
        if function.takes_inout:
            others = [array for array in scope.arrays if array.writable and array != given]
            if not others:
                lines, scope = self.declare(scope)
            arguments.append(self.pick(*others or scope.arrays[-1:]).name)
        call, target = f"{function.name}({', '.join(arguments)})", self.target(scope)
        body = {
            "array": [f"let {name} = {call}", *self.loop(scope, True)[0][: 99 * self.pick(0, 0, 1)],
                      f"[G] {target} = ({target} + {name}) % prime"],
            "int": [f"let {name} = {call}", f"mark = (mark + {name}) % prime"],
            "nothing": [call],
        }[function.returns]  # fmt: skip
        return [*lines, f"if {scope.depth} > 0 and beats < length {{", *indented(body), "}"], scope

    def use_all(self, scope):
        total = " + ".join([*(array.name for array in scope.arrays), *scope.scalars])
        return [f"[G] shared = (shared + {total}) % prime"]

    def define(self, function):
        arrays = (Array("x", writable=False), *[Array("y")] * function.takes_inout)
        lines, scope = self.declare(Scope(arrays, ("depth",), "depth"))
        steps = [self.call, lambda scope: self.loop(scope, True), lambda scope: self.block(scope, self.pick(1, 2))]
        for step in self.random.sample(steps, len(steps)):
            made, scope = step(scope)
            lines += made
        lines += self.use_all(scope)
        if function.returns == "array":
            lines += ["var result: [G] int", f"[G] result = {self.value(scope)}", "return result"]
        if function.returns == "int":
            lines += [f"return chain[G]({self.value(scope)})"]
        result = {"array": " -> [G] int", "int": " -> int", "nothing": ""}[function.returns]
        head = f"fn {function.name}(x: [G] int, depth: int{', inout y: [G] int' * function.takes_inout}){result} {{"
        return [head, *indented(lines), "}"]

    def large_sum_along(self):
        """Large results take other ways between workers than small ones."""
        return ["var table: [0..210, Plane] i32 = i32(mark)", "var totals: [Plane] int",
                "[(y, z) in Plane] totals = sum[x in 0..210](table[x, y, z] + y)", "mark = chain[Plane](totals)"]  # fmt: skip

    def program(self):
        lines = [line for function in self.functions for line in self.define(function)]
        lines += ["iterate k in 0..warm_up { tick() }"]  # Moves the saves against the rest.
        made, scope = self.declare(Scope())
        body, inner = self.block(replace(scope, nesting=1), self.pick(0, 1, 2))
        body += self.solve(inner)[0] * self.pick(0, 1) + self.call(inner)[0] + ["iterate k in 0..1 { tick() }"]
        lines += [*made, f"{self.pick('', 'iterate ')}while beats < length {{", *indented(body), "}"]
        lines += self.use_all(scope) + (self.large_sum_along() if self.random.random() < 0.3 else [])
        return PRELUDE + "\n".join([*lines, "print mark", "output shared, history, solution, residual"]) + "\n"


def generate(seed):
    return Maker(seed).program()
