"""Tasks that each turn one grid into another, and so can be chained in any order.

A task writes itself in Tessel and in C++, and returns how many bytes one process needs from the others on a trip.
"""

import random
from collections.abc import Callable
from dataclasses import dataclass

from writers import BLOCK, GROUP, LINKS, REACH, Program, Twin

NUMBER_BYTES = 8


def scan(program: Program, twin: Twin, draw: random.Random, columns: int) -> int:
    kind, step = draw.choice([("sum", "{} + {}"), ("max", "std::max({}, {})")])
    program.store(f"scan {kind}[j]({program.at()})")
    state = twin.name("state")
    twin.row.append(f"double {state} = 0;")  # No value is negative.
    twin.compute(f"{state} = {step.format(state, twin.value)}")
    return 0


def along_lines(program: Program, twin: Twin, reduction: str, step: str, result: str) -> int:
    results = program.declare("lines", "[Rows] f64")
    program.statement("[i in Rows] {}", f"{results}[i] = {reduction}[j in Columns]({program.at()})")
    program.store(f"{program.at()} / (1 + {results}[i])")
    state, kept = twin.name("state"), twin.name("lines")
    twin.group.append(f"double {kept}[{GROUP}];")
    twin.row.append(f"double {state} = 0;")
    twin.cell.append(f"{state} = {step.format(state=state, x=twin.value)};")
    twin.keep_in_cache(f"{kept}[i - first] = {result.format(state=state)};")
    twin.compute(f"{twin.value} / (1 + {kept}[i - first])")
    return 0


def line(program: Program, twin: Twin, draw: random.Random, columns: int) -> int:
    reduction, step = draw.choice([("sum", "{state} + {x}"), ("max", "std::max({state}, {x})")])
    return along_lines(program, twin, reduction, step, "{state}")


def declared(program: Program, twin: Twin, draw: random.Random, columns: int) -> int:
    return along_lines(program, twin, "root_mean_square", "{state} + {x} * {x}", "std::sqrt({state} / m)")


def key(program: Program, twin: Twin, draw: random.Random, columns: int) -> int:
    """The keys are sorted, so only a group at either end of a process's rows can be shared."""
    totals = program.declare("totals", "[Groups] f64")
    program.statement("[Groups] {}", f"{totals} = sum[i in Rows, j in Columns per group[i]]({program.at()})")
    program.store(f"{program.at()} * m / (1 + {totals}[{program.subscript('group[i]')}])")
    total = twin.name("total")
    twin.group.append(f"double {total} = 0;")
    twin.cell.append(f"{total} += {twin.value};")
    twin.keep_in_cache()
    twin.compute(f"{twin.value} * m / (1 + {total})")
    return 2 * NUMBER_BYTES


def look_up(program: Program, twin: Twin, draw: random.Random, columns: int) -> int:
    links = draw.choice([1, LINKS])
    if links == 1:
        program.store(program.at(program.subscript("link[i, 0]")))
    else:
        program.store(f"sum[k in 0..{links}]({program.at('link[i, k]')})")
    grid = twin.keep_in_memory()
    twin.compute(" + ".join(f"{grid}[link[i * {LINKS} + {k}] * m + j]" for k in range(links)))
    return REACH * columns * NUMBER_BYTES


def short_sum(program: Program, twin: Twin, draw: random.Random, columns: int) -> int:
    size = program.number(BLOCK)
    place, start = program.subscript(f"j % {size}"), program.subscript(f"j - j % {size}")
    program.store(f"sum[k in 0..{size}](basis[{place}, k] * {program.at(column=f'{start} + k')})")
    row, sums = twin.keep_in_cache(), twin.name("sums")
    terms = " + ".join(f"basis[a][{k}] * {row}[b + {k}]" for k in range(BLOCK))
    twin.row.append(f"double {sums}[m];")
    twin.row.append(f"for (long b = 0; b < m; b += {BLOCK}) for (int a = 0; a < {BLOCK}; ++a) {sums}[b + a] = {terms};")
    twin.value = f"{sums}[j]"
    return 0


def recurrence(program: Program, twin: Twin, draw: random.Random, columns: int) -> int:
    grid, one = program.declare("grid", "[Rows, Columns] f64 border 0"), program.number(1)
    before = program.at(column=program.subscript(f"j - {one}"), grid=grid)
    program.statement("for j in 0..m { [i in Rows] {} }", f"{program.at(grid=grid)} = {program.at()} + 0.5 * {before}")
    program.grid = grid
    state = twin.name("state")
    twin.row.append(f"double {state} = 0;")
    twin.compute(f"{state} = {twin.value} + 0.5 * {state}")
    return 0


def wavefront(program: Program, twin: Twin, draw: random.Random, columns: int) -> int:
    """A recurrence in both dimensions, a diagonal at a time. The twin's is on one thread."""
    grid, one = program.declare("grid", "dense [Rows, Columns] f64 border 0"), program.number(1)
    i, j = program.subscript(f"{one} * k"), program.subscript(f"{one} * (d - k)")
    earlier = f"{program.at(f'{i} - {one}', j, grid)}, {program.at(i, f'{j} - {one}', grid)}"
    program.statement(
        "for d in 0..n + m - 1 { [k in max(0, d - m + 1)..min(n, d + 1)] {} }",
        f"{program.at(i, j, grid)} = {program.at(i, j)} + 0.5 * max({earlier})",
    )
    program.grid = grid
    kept = twin.keep_in_memory()
    twin.passes.append(
        f"for (long i = 0; i < n; ++i) {{ double left = 0; for (long j = 0; j < m; ++j) "
        f"left = {kept}[i * m + j] += 0.5 * std::max(i ? {kept}[(i - 1) * m + j] : 0, left); }}"
    )
    return columns * NUMBER_BYTES


Task = Callable[[Program, Twin, random.Random, int], int]
TASKS: list[Task] = [scan, line, key, look_up, short_sum, recurrence, wavefront, declared]


@dataclass
class Composition:
    name: str
    program: str
    twin: str
    passes: int  # Over memory, in a trip of the twin.
    needed_bytes: int  # By one process on a trip.


def compose(seed: int, spelling: str, columns: int) -> Composition:
    """Any run of as many seeds as there are tasks has every task."""
    draw = random.Random(seed)
    tasks = [TASKS[seed % len(TASKS)], *draw.choices(TASKS, k=draw.randint(1, 2))]
    draw.shuffle(tasks)
    program, twin = Program(spelling), Twin()
    program.store(f"{program.at()} + 0.001 * t")
    twin.compute(f"{twin.value} + 0.001 * t")
    needed = sum(task(program, twin, draw, columns) for task in tasks)
    twin.finish()
    return Composition(", ".join(task.__name__ for task in tasks), program.text(), twin.text(), len(twin.passes), needed)
