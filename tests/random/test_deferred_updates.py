"""Random loops that add to arrays which they seldom read, so that the compiler puts such updates off by a trip.
Logs, branches and exits stand wherever they could see a stale value. Integers are compared with the interpreter.
The float sums beside them must have the same bits with fusion and without, and on threads."""

import os
import random
from pathlib import Path

import numpy as np
import pytest

SHAPES = [(5000,), (70, 130), (9, 40, 30), (3, 130, 130)]
SEEDS = range(int(os.environ.get("TESSEL_DEFERRALS", 24)))


class Loop:
    def __init__(self, seed):
        self.random = random.Random(seed)
        self.shape = self.pick(*SHAPES)
        self.names = 0

    def pick(self, *choices):
        return self.random.choice(choices)

    def fresh(self):
        self.names += 1
        return f"v{self.names}"

    def neighbours(self, name):
        along = self.random.randrange(len(self.shape))
        shifts = [", ".join(str(side * (d == along)) for d in range(len(self.shape))) for side in (-1, self.pick(1, 2))]
        return " + ".join(f"{name}@({shift})" for shift in shifts)

    def driver(self):
        """What the loop iterates, and the arrays that an update may then read."""
        return self.pick(
            (["[Grid] p = (r + beta * p) & 1023", f"[Grid] r = (r + alpha * ({self.neighbours('p')})) & 1023"], "pppr"),
            ([f"[Grid] r = ({self.neighbours('p')} - r + alpha) & 1023", "(p, r) = (r, p)"], "pppr"),
            (["[Grid] p = (5 * p + r + beta) & 1023"], "pr"),
        )

    def update(self, name, inputs):
        source, lines, uses = self.pick(*inputs), [], []
        if self.random.random() < 0.2:  # These stay in registers, so the next trip cannot find them.
            fleeting = self.pick(name, self.fresh())
            lines += [f"var {fleeting}: [Grid] int"] * (fleeting != name)
            lines += [f"[Grid] {fleeting} = p + r + k", f"seen += sum[Grid]({fleeting} * {fleeting})"][: self.pick(1, 2)]
            source = self.pick(source, fleeting)
        value = self.pick(f"{name} + alpha * {source}", f"max({name}, {source} - k)", f"{name} + {source} * fixed")
        lines += [f"[Grid] {name} = {value}"]
        for _ in range(self.pick(0, 1, 1, 2)):
            result, is_rough = self.fresh(), self.random.random() < 0.4
            if is_rough:
                lines += [f"let {result} = sum[Grid](1 / (3000 + abs({name}) + {source}))"]
                uses += [f"rough[done % 64] += {result}"]
                continue
            reduction = self.pick("sum", "max", f"sum_above({self.pick('level', 'level + 1', 'beta', 'k')})")
            lines += [f"let {result} = {reduction}[Grid]({name} {self.pick('', '+ beta', '* ' + source)})"]
            uses += [
                self.pick(
                    *3 * [f"log[done % 64, {self.names % 4}] = {result} + alpha + k"],
                    *2 * [f"best = (3 * best + {result} + beta) & 65535"],
                    f"if {result} % 2 == 0 {{ log[done % 64, 4] += {result} }}",
                    f"var row{result} = [k, 0, beta]\nrow{result}[1] = {result}\n[j in 0..3] log[done % 64, 5 + j] = row{result}[j]",
                    self.pick(f"beta = {result} % 5", f"print k, {result}", f"if {result} % 7 == 0 {{ break }}"),
                )
            ]
        return lines, uses

    def bystander(self):
        seldom = f"{self.pick('k', 'done')} % {self.pick(2, 3, 4)} == {self.pick(0, 1)}"
        return self.pick(
            *2 * [f"if {seldom} {{ seen += sum[Grid](x) }}"],
            f"if {seldom} {{ [Grid] {self.pick('x', 'y', 'p', 'r')} = fixed }}",
            f"if done == {self.random.randint(1, 12)} {{ break }}",
            f"if alpha == {self.random.randint(0, 6)} and k > 1 {{ {self.pick('break', 'return')} }}",
            "alpha = sum[Grid](r) % 7",
            "beta = (beta + alpha + 1) % 5",
            self.pick("print k, alpha", "seen += best", "seen += log[1, 1]", "if alpha == 3 { continue }"),
        )

    def text(self):
        body, inputs = self.driver()
        uses = []
        for name in self.pick("x", "x", "xy"):
            lines, more = self.update(name, inputs)
            at = self.pick(len(body), len(body), 1)
            body[at:at] = lines
            uses += more
        tail = uses + ["alpha = (alpha + sum[Grid](p)) % 7"]
        for _ in range(self.pick(0, 1, 2, 3)):
            if self.random.random() < 0.15:
                body.insert(0, self.bystander())
            else:
                tail.insert(self.random.randint(0, len(tail)), self.bystander())
        return "\n".join([
            f"region Grid = [{', '.join(f'0..{n}' for n in self.shape)}]",
            "var p, r: [Grid] int border 0",
            "var x, y, fixed: [Grid] int",
            "var log: [0..64, 0..8] int",
            "var rough: [0..64] f64",
            "var level = 3",
            "reduction sum_above(least: int)(value: int) commutative {",
            "  state { total: int }",
            "  accumulate { total += max(value, least) }",
            "  combine(right) { total += right.total }",
            "  finalize { return total - least }",
            "}",
            "[c in Grid] { p = flatten(c, Grid) * 3 % 1009; r = flatten(c, Grid) * 7 % 997; fixed = p % 3; x = r; y = p }",
            "var (alpha, beta, best, seen, done) = (2, 3, 0, 0, 0)",
            "fn solve(trips: int) {",
            "iterate k in 0..trips {",
            "done += 1",
            *body,
            *tail,
            "}",
            "}",
            f"for pass in 0..2 {{\nsolve({self.pick(4, 5, 7)} + pass)\nprint best, seen, done\n}}",
            "output x, y, p, log, rough",
            "",
        ])


def outcome(tessel, program, folder, *options):
    printed = tessel("run", program, "--output", folder, *options).stdout
    return printed, {path.stem: np.load(path) for path in folder.glob("*.npy")}


@pytest.mark.parametrize("seed", SEEDS)
def test_a_loop_with_updates_that_can_wait(tessel, tmp_path, monkeypatch, seed):
    monkeypatch.setenv("TESSEL_CXX", str(Path(__file__).with_name("quick-g++")))
    loop = Loop(seed)
    program, tiles = tessel.write(loop.text()), loop.pick(1, 2, 3, 7)
    meant, arrays = outcome(tessel, program, tmp_path / "meant", "--interpret")
    bits = set()
    for i, options in enumerate([["-n", min(tiles, 3)], ["-n", 1, "--threads", 2], ["-n", 1, "--no-fusion"]]):
        printed, found = outcome(tessel, program, tmp_path / str(i), "--tiles", tiles, *options)
        assert printed == meant, options
        for name in "x", "y", "p", "log":
            assert np.array_equal(found[name], arrays[name]), (name, options)
        np.testing.assert_allclose(found["rough"], arrays["rough"], rtol=1e-11)
        bits.add(found["rough"].tobytes())
    assert len(bits) == 1


def test_many_of_those_loops_put_an_update_off(tessel):
    texts = [tessel("explain", tessel.write(Loop(seed).text())).stdout for seed in SEEDS]
    assert sum("on every second trip" in text for text in texts) >= len(texts) / 4
