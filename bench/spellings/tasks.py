"""Everyday tasks on a random formula. Each writes one of its ways, and gives the array of its results, if any."""

import random

from formulas import HABITS, Author, Formula, draw


def block(prefix: str, lets: list[str], last: str) -> str:
    return f"[{prefix}] {{ {'; '.join([*lets, last])} }}"


def store(author: Author, formula: Formula) -> str:
    lets: list[str] = []
    value = author.value(formula, lets)
    ways = {"=": f"out = 0.5 * out + {value}", "+=": f"out *= 0.5; out += {value}"}
    author.body.append(block(author.grid(), lets, ways[author.choose(*ways)]))
    return "out"


def masked_store(author: Author, formula: Formula) -> str:
    lets: list[str] = []
    value, test = author.value(formula, lets), f"{author.read('b')} > {author.number(-0.25)}"
    ways = {
        "if-then": block(author.grid(), lets, f"out = if {test} then {value} else out"),
        "where": block(f"{author.grid()} where {test}", lets, f"out = {value}"),
        "if": f"[{author.grid()}] {{ if {test} {{ {'; '.join([*lets, f'out = {value}'])} }} }}",
    }
    author.body.append(ways[author.choose(*ways)])
    return "out"


def two_branches(author: Author, formula: Formula) -> str:
    value, other, test = author.value(formula), author.read("a"), f"{author.read('b')} > 0"
    grid = author.grid()
    ways = {
        "if-then": f"[{grid}] out = if {test} then {value} else {other}",
        "if": f"[{grid}] {{ if {test} {{ out = {value} }} else {{ out = {other} }} }}",
        "overwritten": f"[{grid}] out = {other}; [{grid} where {test}] out = {value}",
        "var": f"[{grid}] {{ var v = {other}; if {test} {{ v = {value} }}; out = v }}",
    }
    author.body.append(ways[author.choose(*ways)])
    return "out"


def stencil(author: Author, formula: Formula) -> str:
    ways = {
        "shrink": "shrink(Grid, 1)",
        "bounds": "[1..n - 1, 1..m - 1]",
        "mask": "Grid where i > 0 and i < n - 1 and j > 0 and j < m - 1",
    }
    way = author.choose(*ways)
    if way == "mask":
        author.need_indices()
    lets: list[str] = []
    value = author.value(formula, lets)
    author.body.append(block(author.grid(ways[way]), lets, f"out = {value}"))
    return "out"


def whole_sum(author: Author, formula: Formula) -> None:
    value, weight, grid = author.value(formula), author.read("b"), author.grid()
    author.declarations.append(
        "reduction add_up(x: f64) commutative { state { s: f64 }; accumulate { s += x }; combine(r) { s += r.s } }"
    )
    ways = {
        "sum": f"total += sum[{grid}]({value} * {weight})",
        "dot": f"total += dot[{grid}]({value}, {weight})",
        "mean": f"total += mean[{grid}]({value} * {weight}) * size(Grid)",
        "declared": f"total += add_up[{grid}]({value} * {weight})",
        "stored": f"var terms: [Grid] f64; [{grid}] terms = {value} * {weight}; total += sum(terms)",
    }
    author.body.append(ways[author.choose(*ways)])


def counting(author: Author, formula: Formula) -> None:
    test, grid = f"{author.value(formula)} > {author.number(0.1)}", author.grid()
    ways = {
        "count": f"count[{grid}]({test})",
        "int": f"sum[{grid}](int({test}))",
        "where": f"count[{grid} where {test}](true)",
        "if-then": f"sum[{grid}](if {test} then 1.0 else 0.0)",
    }
    author.body.append("total += " + ways[author.choose(*ways)])


def greatest(author: Author, formula: Formula) -> None:
    author.need_indices()
    value, grid = author.value(formula) + " + a[i, j]", author.grid()
    author.declarations.append(
        "reduction peak(x: f64) commutative { state { s: f64 }; accumulate { if x > s { s = x } }\n"
        "  combine(r) { if r.s > s { s = r.s } } }"
    )
    ways = {
        "max": f"max[{grid}](abs({value}))",
        "max_abs": f"max_abs[{grid}]({value})",
        "max_at": f"max_at[{grid}](abs({value})).value",
        "declared": f"peak[{grid}](abs({value}))",
        "nested": f"max[i in Rows](max[j in Columns](abs({value})))",
    }
    author.body.append("total += " + ways[author.choose(*ways)])


def line_sums(author: Author, formula: Formula, kept: str, reduced: str) -> str:
    author.need_indices()
    value, (index, _, region) = author.value(formula), kept.split()
    author.declarations.append(f"var sums: [{region}] f64")
    ways = {
        "along": f"[{kept}] sums = sum[{reduced}]({value})",
        "per": f"[{region}] sums = sum[(i, j) in Grid per {index}]({value})",
        "+=": f"sums = 0; [(i, j) in Grid] sums[{index}] += {value}",
    }
    author.body.append(ways[author.choose(*ways)])
    return "sums"


def row_sums(author: Author, formula: Formula) -> str:
    return line_sums(author, formula, "i in Rows", "j in Columns")


def column_sums(author: Author, formula: Formula) -> str:
    return line_sums(author, formula, "j in Columns", "i in Rows")


def keyed_sums(author: Author, formula: Formula) -> str:
    author.declarations.append("var sums: [Keys] f64")
    key, way = author.read("key"), author.choose("per", "+=")
    lets: list[str] = []
    value = author.value(formula, lets if way == "+=" else None)
    if way == "per":
        author.body.append(f"[Keys] sums = sum[{author.grid()} per {key}]({value})")
    else:
        author.body += ["sums = 0", block(author.grid(), lets, f"sums[{key}] += {value}")]
    return "sums"


def histogram(author: Author, formula: Formula) -> str:
    value, grid = f"{author.value(formula)} + {author.read('a')}", author.grid()
    author.declarations.append("var counts: [Keys] int")
    ways = {
        "histogram": f"let found = histogram(64, -2, 2)[{grid}]({value}); [k in Keys] counts = found[k]",
        "per": f"[Keys] counts = count[{grid} per bin_of({value}, 64, -2, 2)](true)",
        "+=": f"counts = 0; [{grid}] counts[bin_of({value}, 64, -2, 2)] += 1",
        "clamp": f"counts = 0; [{grid}] {{ let k = clamp(int(({value} + 2) * 16), 0, 63); counts[k] += 1 }}",
    }
    author.body.append(ways[author.choose(*ways)])
    return "counts"


def look_up(author: Author, formula: Formula) -> str:
    lets: list[str] = []
    value, key = author.value(formula, lets), author.read("key")
    author.declarations += [
        "var table: [Keys] f64; [k in Keys] table = noise(k)",
        "var small: f64[64]; for k in Keys { small[k] = noise(k) }",
        "fn entry(k: int) -> f64 = table[k]",
    ]
    ways = {
        "array": f"out = table[{key}] * {value}",
        "small": f"out = small[{key}] * {value}",
        "let": f"let k = {key}; let factor = table[k]; out = factor * {value}",
        "function": f"out = entry({key}) * {value}",
    }
    author.body.append(block(author.grid(), lets, ways[author.choose(*ways)]))
    return "out"


def polynomial(author: Author, formula: Formula) -> str:
    lets: list[str] = []
    value = author.value(formula, lets)
    author.declarations += [
        "let terms = [0.5, -0.25, 0.125, 0.75]",
        "fn horner(x: f64) -> f64 { var p = 0.0; for k in 0..4 { p = p * x + terms[k] }; return p }",
    ]
    ways = {
        "written out": "out = ((0.5 * x - 0.25) * x + 0.125) * x + 0.75",
        "function": "out = horner(x)",
        "loop": "var p = 0.0; for k in 0..4 { p = p * x + terms[k] }; out = p",
    }
    author.body.append(block(author.grid(), [*lets, f"let x = {value}"], ways[author.choose(*ways)]))
    return "out"


def smoothing(author: Author, formula: Formula) -> str:
    author.need_indices()
    value = author.value(formula)
    author.declarations += ["let taps = [0.25, 0.5, 0.25]", "var rough: [Grid] f64 border clamp"]
    ways = {
        "shifts": "out = 0.25 * rough@(0, -1) + 0.5 * rough + 0.25 * rough@(0, 1)",
        "window": "out = sum[d in -1..2](taps[d + 1] * rough[i, j + d])",
        "loop": "var s = 0.0; for d in -1..2 { s += taps[d + 1] * rough[i, j + d] }; out = s",
        "clamped": "out = 0.25 * rough[i, max(j - 1, 0)] + 0.5 * rough + 0.25 * rough[i, min(j + 1, m - 1)]",
    }
    author.body += [f"[(i, j) in Grid] rough = {value}", block("(i, j) in Grid", [], ways[author.choose(*ways)])]
    return "out"


TASKS = [store, masked_store, two_branches, stencil, whole_sum, counting, greatest]
TASKS += [row_sums, column_sums, keyed_sums, histogram, look_up, polynomial, smoothing]

PRELUDE = """param n = 200, m = 500, steps = 1, batches = 1
region Rows = [0..n]
region Columns = [0..m]
region Grid = [Rows, Columns]
region Keys = [0..64]
fn noise(k: int) -> f64 = 2 * random(7, k) - 1
var a, b: [Grid] f64 border 0
var out: [Grid] f64
var key: [Grid] int
[(i, j) in Grid] { a = noise(i * m + j); b = noise(-1 - i * m - j); key = int(64 * random(8, i * m + j)) }
var total = 0.0"""

LOOPS = {
    "iterate": "iterate step in 0..steps {",
    "for": "for step in 0..steps {",
    "while": "var step = 0; while step < steps { step += 1",
}


def spell(seed: int, number: int) -> tuple[str, str]:
    """Gives a description and the text of one spelling of the seed's program. Number 0 is the plain one."""
    dice, own = random.Random(seed), random.Random(f"{seed} {number}")
    task = TASKS[seed % len(TASKS)]
    formula = draw(dice, dice.choice([1, 2, 2, 3]), shifts=task is stencil)
    author = Author({name: own.choice(ways) if number else ways[0] for name, ways in HABITS.items()}, number)
    results = task(author, formula)
    body = author.body
    if author.habits["home"] == "procedure":
        author.declarations += ["fn advance(inout total: f64) {", *(f"  {line}" for line in body), "}"]
        body = ["advance(total)"]
    digest = f"sum[c in region_of({results})]({results} * (2 + noise(flatten(c, {results}))))" if results else "total"
    lines = [PRELUDE, *author.declarations, "for batch in 0..batches {", "  " + LOOPS[author.habits["loop"]]]
    lines += [*(f"    {line}" for line in body), "  }", f"  print {digest}", "}", ""]
    return f"{task.__name__}: {', '.join([*author.ways_taken, *author.habits.values()])}", "\n".join(lines)
