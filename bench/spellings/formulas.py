"""Random formulas of the arrays `a` and `b`, and the ways in which people write them.

Values stay near [-1, 1], so that no program meets an infinity or a subnormal.
"""

import random
from dataclasses import dataclass, field

# Each of these is chosen apart from the others. The first choices make the plain spelling.
HABITS = {
    "indices": ["none", "each", "tuple"],
    "constants": ["literal", "let", "param"],
    "parts": ["inline", "function", "steps", "block", "arrays"],
    "synonyms": ["first", "second"],
    "loop": ["iterate", "for", "while"],
    "home": ["main", "procedure"],
}

OPERATIONS = [  # Synonyms.
    ("(({0} + {1}) * 0.5)", "(({0} + {1}) / 2)"),
    ("({0} - {c} * {1})", "({0} + -{c} * {1})"),
    ("({0} * {1})", "({1} * {0})"),
    ("({0}^2)", "({0} * {0})"),
    ("abs({0})", "(if {0} < 0 then -{0} else {0})"),
    ("max({0}, {1})", "(if {0} > {1} then {0} else {1})"),
    ("clamp({0}, -{c}, {c})", "min(max({0}, -{c}), {c})"),
    ("lerp({0}, {1}, {c})", "({0} + ({1} - {0}) * {c})"),
    ("(if {0} > {c} then {1} else 0)", "({1} * int({0} > {c}))"),
    ("({0} / (1 + {1}^2))", "({0} * (1 + {1}^2)^-1)"),
    ("sqrt(abs({0}))", "(abs({0})^0.5)"),
    ("({0} - floor({0}))", "({0} % 1)"),
    ("exp(-{0}^2)", "exp(-{0}^2.0)"),
    ("sin({0})", "(-sin(-{0}))"),
]
WEIGHTS = [3, 3, 3, 2, 2, 2, 2, 2, 2, 1, 1, 1, 1, 1]


@dataclass
class Formula:
    """An operation on its parts, or else an array at a shift."""

    operation: tuple[str, str] | None = None
    parts: list["Formula"] = field(default_factory=list)
    constant: float = 0
    array: str = ""
    shift: tuple[int, int] = (0, 0)

    def reads(self) -> list[tuple[str, tuple[int, int]]]:
        found = [read for part in self.parts for read in part.reads()]
        return sorted(set(found or [(self.array, self.shift)]))


def draw(dice: random.Random, depth: int, shifts: bool = False) -> Formula:
    if depth == 0:
        shift = dice.choice([(0, 1), (0, -1), (1, 0), (-1, 0)]) if shifts else (0, 0)
        return Formula(array=dice.choice("ab"), shift=shift)
    operation = dice.choices(OPERATIONS, WEIGHTS)[0]
    parts = [draw(dice, depth - 1, shifts) for _ in range(1 + ("{1}" in operation[0]))]
    return Formula(operation, parts, dice.randrange(1, 8) / 16)


class Author:
    """Writes one spelling. It gathers what must be declared, and the lines of the loop's body."""

    def __init__(self, habits: dict[str, str], way: int) -> None:
        self.habits, self.way = habits, way
        self.declarations: list[str] = []
        self.body: list[str] = []
        self.ways_taken: list[str] = []
        self.names = 0

    def choose(self, *ways: str) -> str:
        self.ways_taken.append(ways[self.way % len(ways)])
        return self.ways_taken[-1]

    def name(self, stem: str) -> str:
        self.names += 1
        return f"{stem}{self.names}"

    def grid(self, region: str = "Grid") -> str:
        return {"none": "", "each": "(i, j) in ", "tuple": "c in "}[self.habits["indices"]] + region

    def need_indices(self) -> None:
        self.habits = self.habits | {"indices": "each"}

    def read(self, array: str, shift: tuple[int, int] = (0, 0)) -> str:
        if self.habits["indices"] == "each":
            return f"{array}[i + {shift[0]}, j + {shift[1]}]".replace(" + 0", "").replace("+ -", "- ")
        if self.habits["indices"] == "tuple":
            return f"{array}[c + {shift}]" if any(shift) else f"{array}[c]"
        return f"{array}@{shift}" if any(shift) else array

    def number(self, value: float) -> str:
        if self.habits["constants"] == "literal":
            return str(value)
        name = self.name("constant")
        self.declarations.append(f"{self.habits['constants']} {name} = {value}")
        return name

    def apply(self, formula: Formula, parts: list[str]) -> str:
        assert formula.operation
        text = formula.operation[self.habits["synonyms"] == "second"]
        return text.format(*parts, c=self.number(formula.constant) if "{c}" in text else "")

    def nested(self, formula: Formula, names: dict, lets: list[str] | None = None) -> str:
        """With `lets`, each operation gets a name there."""
        if not formula.operation:
            return names[formula.array, formula.shift]
        text = self.apply(formula, [self.nested(part, names, lets) for part in formula.parts])
        if lets is None:
            return text
        name = self.name("part")
        lets.append(f"let {name} = {text}")
        return name

    def value(self, formula: Formula, block: list[str] | None = None) -> str:
        """The formula at the statement's index. `block` takes `let`s, if the statement can have any."""
        how, reads = self.habits["parts"], {read: self.read(*read) for read in formula.reads()}
        if how == "arrays" and formula.operation:
            text, name = self.apply(formula, [self.value(part) for part in formula.parts]), self.name("field")
            self.body += [f"var {name}: [Grid] f64", f"[{self.grid()}] {name} = {text}"]
            return self.read(name)
        if how not in ("function", "steps"):
            return self.nested(formula, reads, block if how == "block" else None)
        parameters, name = {read: f"x{k}" for k, read in enumerate(reads)}, self.name("formula")
        lets: list[str] = []
        result = self.nested(formula, parameters, lets if how == "steps" else None)
        signature = ", ".join(f"{parameter}: f64" for parameter in parameters.values())
        self.declarations.append(f"fn {name}({signature}) -> f64 {{ {'; '.join([*lets, f'return {result}'])} }}")
        return f"{name}({', '.join(reads.values())})"
