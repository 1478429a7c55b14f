"""Thousands of seeded tables, as people, pandas and R write them. Each gives its known values. Only one that was made
ambiguous is refused, by its line; and then the option that the refusal names gives the values."""
import random
from dataclasses import dataclass, field

import numpy as np
import pytest
from copying import read, refusal

pandas = pytest.importorskip("pandas")

UNITS = {"depth": "km", "Mw": "", "travel_time": "s", "vp": "km/s", "lat": "deg", "t": "s", "residual": "ms"}
TEXTS = {"station": ["MB01", "BFO", "ANMO", "KX07"], "scale": ["Mw", "mb", "depth"], "place": ["San Jose", "Rock, big", "Nara; north", "Oslo"],
         "date": ["2020-01-05", "2021/03/04", "05.01.2020"], "origin": ["2020-01-05T12:00:01", "2020-01-05 12:00:01.5"]}
TITLES = ["Marrow Basin survey", "Picks of 2024", "Exported 2024-01-05 12:00", "Sorted by {}", "Table 3: {} and more", "Model of {}, revised"]
LEGENDS = ["{number} {name}", "{number}: {name}", "{number}. {name}", "column {number} = {name}", "({number}) {name}", "{name}: see the notes"]


@dataclass
class Table:
    columns: dict
    wanted: list
    lines: list = field(default_factory=list)
    doubts: list = field(default_factory=list)  # The line of each, and the option that settles it.


def numbers(rng, count, gaps):
    """None has three decimals, which could be thousands."""
    return [np.nan if rng.random() < gaps else rng.randrange(-4000, 4000) / 4 for _ in range(count)]


def random_table(rng):
    count = rng.choice([1, 2, 3, 8, 70])
    reals = rng.sample(sorted(UNITS), rng.randint(2, 4))
    columns = {name: numbers(rng, count, gaps=rng.choice([0, 0.3, 1]) * (name != reals[0])) for name in reals}
    columns |= {name: rng.choices(TEXTS[name], k=count) for name in rng.sample(sorted(TEXTS), rng.randint(0, 3))}
    if rng.random() < 0.2:
        columns["t*"] = numbers(rng, count, 0)
    order = rng.sample(list(columns), len(columns))
    return Table({name: columns[name] for name in order}, rng.sample(reals, rng.randint(1, len(reals))))


def add_gap(table, rng):
    """A sample without any value. Returns its row."""
    row = rng.randint(0, len(table.columns[table.wanted[0]]))
    for values in table.columns.values():
        values.insert(row, np.nan)
    return row


def by_pandas(table, rng):
    has_index, missing = rng.random() < 0.5, rng.choice(["", "", "NaN", "NA"])
    if not TEXTS.keys() & table.columns.keys() and rng.random() < 0.5:
        row = add_gap(table, rng)
        table.doubts += [(row + 2, "empty_rows=nan")] * (not has_index and not missing)
    separator = rng.choice(",;\t|")
    table.lines = pandas.DataFrame(table.columns).to_csv(
        sep=separator, index=has_index, na_rep=missing, decimal=rng.choice(".," if separator == ";" else ".")).splitlines()


def by_r(table, rng):
    """As write.table, write.csv and write.csv2 are documented to."""
    separator, row_names = rng.choice(" ,;\t"), rng.choice(["none", "under an empty name", "under no name"])
    missing = "NA" if separator == " " else rng.choice(["NA", ""])

    def cell(value):
        if isinstance(value, str):
            return f'"{value}"'
        return missing if np.isnan(value) else f"{value:g}".replace(".", "," if separator == ";" else ".")

    names = [""] * (row_names == "under an empty name") + [name.replace("_", ".") for name in table.columns]
    rows = [[str(number)] * (row_names != "none") + list(row) for number, row in enumerate(zip(*table.columns.values()), 1)]
    table.lines = [separator.join(map(cell, row)) for row in [names, *rows]]
    too_long = (number for number, line in enumerate(table.lines[1:], 2) if not line.endswith(separator))
    table.doubts += [(next(too_long, 2), "row_names=skip")] * (row_names == "under no name")


def by_hand(table, rng):
    separator = rng.choice([",", ", ", ";", "\t", " | ", " ", "    "])
    by_spaces = separator.startswith("  ") or separator == " "
    missing, point = rng.choice(["NaN", "NA", "N/A"] + [""] * 3 * (not by_spaces)), rng.choice("." if "," in separator else "..,")
    spelling = rng.choice([str, str.upper, str.capitalize, lambda name: name.replace("_", "_" if by_spaces else " ")])
    units, end = rng.choice(["", " ({})", "[{}]", "line"]), "" if by_spaces else rng.choice(["", "", separator])

    def cell(value):
        if isinstance(value, str):
            return f'"{value}"' if (separator.strip() or " ") in value else value
        return missing if np.isnan(value) else rng.choice([f"{value:g}", f"{value:.2f}", f"{value:.6E}"]).replace(".", point)

    mark = rng.choice(["", "", "# ", "#", "% "])
    lines = [rng.choice(["", "# "]) + title.format(table.wanted[0]) for title in rng.sample(TITLES, rng.randint(0, 2))]
    if rng.random() < 0.4:
        legend = rng.choice(LEGENDS)
        lines += ["# " + legend.format(number=number, name=name) for number, name in enumerate(table.columns, 1)]
    lines += [""] * rng.randint(0, 1)
    lines.append(mark + separator.join(spelling(name) + (units.format(UNITS[name]) if "{" in units and UNITS.get(name) else "")
                                       for name in table.columns) + end)
    if units == "line" and any(len(UNITS.get(name, "")) > 1 for name in table.columns):
        lines.append(mark + separator.join(UNITS.get(name) or "-" * by_spaces for name in table.columns) + end)
    for row in zip(*table.columns.values()):
        lines.append(separator.join(map(cell, row)) + end)
        if rng.random() < 0.1:
            lines.append(rng.choice(["", "# checked", f"# {table.wanted[0]} is doubtful here", "# " + lines[-1]]))
    table.lines = lines


def check(folder, table, rng, shape, element, expected):
    ending = rng.choice(["\n", "\r\n", "\r"])
    (folder / "a.csv").write_bytes((rng.choice(["", "\ufeff"]) + ending.join(table.lines) + ending * rng.randint(0, 2)).encode())
    options = []
    for line, option in table.doubts:
        message = refusal(f"{folder}/a.csv:{','.join(options)}", shape, element)
        assert f"line {line} " in message and option in message
        options.append(option)
    found = read(f"{folder}/a.csv:{','.join(options)}", shape, element)
    np.testing.assert_array_equal(found.view(float).reshape(len(found), -1), expected, strict=True)


def each_seed(batch, trial):
    for seed in range(250 * batch, 250 * batch + 250):
        rng = random.Random(seed)
        table = random_table(rng)
        try:
            trial(table, rng)
        except AssertionError as error:
            raise AssertionError(f"seed {seed}, {table.wanted} of\n" + "\n".join(table.lines[:20])) from error


@pytest.mark.parametrize("writer, batch", [(writer, batch) for writer, batches in [(by_hand, 6), (by_pandas, 2), (by_r, 2)] for batch in range(batches)])
def test_columns_by_their_names(tmp_path, writer, batch):
    def trial(table, rng):
        writer(table, rng)
        check(tmp_path, table, rng, [None], dict.fromkeys(table.wanted, "f64"), np.array([table.columns[name] for name in table.wanted]).T)

    each_seed(batch, trial)


@pytest.mark.parametrize("batch", range(2))
def test_grids_of_plain_numbers(tmp_path, batch):
    def trial(table, rng):
        width, separator, header = rng.randint(1, 5), rng.choice(",;\t| "), rng.choice(["none", "names", "numbers"])
        grid = np.array([numbers(rng, width, 0) for _ in range(rng.randint(1, 60))])
        frame = pandas.DataFrame(grid, columns=sorted(UNITS)[:width] if header == "names" else None)
        table.lines = [title.format("vp") for title in rng.sample(TITLES, rng.randint(0, 2))] + [""] * rng.randint(0, 1)
        table.doubts += [(len(table.lines) + 1, "header=numbers")] * (header == "numbers")
        table.lines += frame.to_csv(sep=separator, index=False, header=header != "none").splitlines()
        check(tmp_path, table, rng, [None, None], "f64", grid)

    each_seed(batch, trial)
