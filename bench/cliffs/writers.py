"""What a task writes itself into: a Tessel program in one spelling, and a C++ twin with fused loops.

Both work on a grid of `n` rows and `m` columns. Each holds the value at (i, j) that the next task takes.
"""

GROUP = 20  # Rows that share a key.
REACH = 30  # A row is linked to rows at most this far after it.
LINKS = 8
BLOCK = 6  # Columns in a short sum.

SPELLINGS = {
    "plain": "as one would first write it",
    "named": "subscripts are named by `let`",
    "lets": "whole numbers are named by `let`",
    "chosen": "whole numbers are chosen at the start of each trip",
    "mirrored": "columns are stored in reverse",
}


class Program:
    def __init__(self, spelling: str) -> None:
        self.spelling = spelling
        self.declarations: list[str] = []
        self.body: list[str] = []
        self.lets: list[str] = []  # For the statement that is being written.
        self.names = 0
        self.grid = "source"

    def name(self, stem: str) -> str:
        self.names += 1
        return f"{stem}{self.names}"

    def declare(self, stem: str, kind: str) -> str:
        name = self.name(stem)
        self.declarations.append(f"var {name}: {kind}")
        return name

    def number(self, value: int) -> str:
        if self.spelling not in ("lets", "chosen"):
            return str(value)
        name = self.name("number")
        if self.spelling == "lets":
            self.declarations.append(f"let {name} = {value}")
        else:
            self.body.append(f"let {name} = if t < steps then {value} else -{value}")
        return name

    def subscript(self, formula: str) -> str:
        """The formula must depend on no index but the statement's."""
        if self.spelling != "named":
            return formula
        name = self.name("at")
        self.lets.append(f"let {name} = {formula}")
        return name

    def at(self, row: str = "i", column: str = "j", grid: str = "") -> str:
        return f"{grid or self.grid}[{row}, {f'm - 1 - ({column})' if self.spelling == 'mirrored' else column}]"

    def statement(self, shape: str, assignment: str) -> None:
        """`shape` has `{}` where the assignment goes."""
        self.body.append(shape.replace("{}", "{ " + "; ".join([*self.lets, assignment]) + " }"))
        self.lets = []

    def store(self, value: str) -> None:
        self.grid = self.declare("grid", "[Rows, Columns] f64")
        self.statement("[i in Rows, j in Columns] {}", f"{self.at()} = {value}")

    def text(self) -> str:
        lines = "\n".join(self.declarations), "\n  ".join(self.body)
        return f"""param n = {GROUP}, m = {BLOCK}, steps = 1
region Rows = [0..n]
region Columns = [0..m]
region Groups = [0..n div {GROUP}]
reduction root_mean_square(x: f64) commutative {{
  state {{ seen, squares: f64 }}
  accumulate {{ seen += 1; squares += x * x }}
  combine(right) {{ seen += right.seen; squares += right.squares }}
  finalize {{ return sqrt(squares / seen) }}
}}
var source: [Rows, Columns] f64
var group: [Rows] int
var link: [Rows, 0..{LINKS}] int
var basis: f64[{BLOCK}, {BLOCK}]
{lines[0]}
[i in Rows, j in Columns] {self.at(grid="source")} = (i * 7919 + j * j * 31) % 1009 / 1009
[i in Rows] group = i div {GROUP}
[i in Rows, k in 0..{LINKS}] link = (i + 1 + (i * 17 + k * 11) % {REACH}) % n
for a in 0..{BLOCK} {{ for b in 0..{BLOCK} {{ basis[a, b] = (1 + (a + 2 * b) % 5) / 18 }} }}
var total = 0.0
iterate t in 0..steps {{
  {lines[1]}
  total += sum[i in Rows, j in Columns]({self.at()} * (i + 2 * j))
}}
print total
"""


class Twin:
    """A thread takes a group of rows through as many tasks as it can, and stores a grid only for other rows to read."""

    def __init__(self) -> None:
        self.value = "source[i * m + j]"
        self.grids: list[str] = []
        self.passes: list[str] = []  # Over all the groups.
        self.group: list[str] = []  # The code for one group, in the pass that is being written,
        self.row: list[str] = []  # what starts each row in the loop that is being written,
        self.cell: list[str] = []  # and what each element then does.
        self.names = 0

    def name(self, stem: str) -> str:
        self.names += 1
        return f"{stem}{self.names}"

    def compute(self, formula: str) -> None:
        self.value = self.name("v")
        self.cell.append(f"const double {self.value} = {formula};")

    def end_loop(self, after_row: str = "") -> None:
        self.group += [f"for (long i = first; i < first + {GROUP}; ++i) {{", *self.row, "for (long j = 0; j < m; ++j) {"]
        self.group += [*self.cell, "}", after_row, "}"]
        self.row, self.cell = [], []

    def keep_in_cache(self, after_row: str = "") -> str:
        """Ends the loop, and gives the row in which its values are."""
        name = self.name("kept")
        self.group.append(f"double {name}[{GROUP}][m];")
        self.cell.append(f"{name}[i - first][j] = {self.value};")
        self.end_loop(after_row)
        self.value = f"{name}[i - first][j]"
        return f"{name}[i - first]"

    def end_pass(self) -> None:
        self.end_loop()
        self.passes.append(
            "\n".join(["#pragma omp parallel for reduction(+ : total)", f"for (long first = 0; first < n; first += {GROUP}) {{", *self.group, "}"])
        )
        self.group = []

    def keep_in_memory(self) -> str:
        """Ends the pass, and gives the grid in which its values are."""
        name = self.name("grid")
        self.grids.append(name)
        self.cell.append(f"{name}[i * m + j] = {self.value};")
        self.end_pass()
        self.value = f"{name}[i * m + j]"
        return name

    def finish(self) -> None:
        self.cell.append(f"total += {self.value} * double(int(i + 2 * j));")
        self.end_pass()

    def text(self) -> str:
        grids = "\n".join(f"std::vector<double> {name}(n * m);" for name in ["source", *self.grids])
        passes = "\n".join(self.passes)
        return f"""#include <omp.h>
#include <algorithm>
#include <cmath>
#include <cstdio>
#include <cstdlib>
#include <vector>
int main(int, char** words) {{
const long n = atol(words[1]), m = atol(words[2]), steps = atol(words[3]);
const double start = omp_get_wtime();
{grids}
std::vector<long> link(n * {LINKS});
double basis[{BLOCK}][{BLOCK}], total = 0;
for (long i = 0; i < n; ++i) {{
  for (long j = 0; j < m; ++j) source[i * m + j] = (i * 7919 + j * j * 31) % 1009 / 1009.0;
  for (long k = 0; k < {LINKS}; ++k) link[i * {LINKS} + k] = (i + 1 + (i * 17 + k * 11) % {REACH}) % n;
}}
for (int a = 0; a < {BLOCK}; ++a)
  for (int b = 0; b < {BLOCK}; ++b) basis[a][b] = (1 + (a + 2 * b) % 5) / 18.0;
for (long t = 0; t < steps; ++t) {{
{passes}
}}
printf("%.17g %g\\n", total, omp_get_wtime() - start);
}}
"""
