"""Seeded tables whose titles, legends and names are drawn from the same words, so that they are easily confused.

None is ever misread. One is refused only if its writer gave it a second reading, and then by a line's number; an option settles it."""
import random
import re

import numpy as np
import pytest
from copying import _beside, _run

pandas = pytest.importorskip("pandas")

NAMES = "depth vp vs t time lat lon Mw amp err x y z n m s g in out by bx per at to from no max min mean count total sum name".split()
WORDS = NAMES + "Marrow Basin survey model picks final revised sorted upper crust the of and for with is 2020 3 0.5 v2 km (km) dt=0.01 Note: - =".split()
TEXTS = [["MB01", "BFO", "KX07"], ["P", "S", "Pn"], ["Mw", "mb", "depth", "time"], ["2020-01-05", "2021/03/04"], ["Oslo", "Nara", "Reno"]]
LEGENDS = ["{k} {name}", "col{k} {name}", "${k} {name}", "{k}: {name}", "{k}) {name}", "Column {k} {name}", "{name} km", "{name}, km", "{k},{name}"]


def outcome(path, options, shape, element):
    done = _run(f"{path}:{','.join(options)}", _beside(path), shape, element, (), "boxes", 2)
    assert done.returncode in (0, 1), done
    if done.returncode:
        return done.stderr
    found = np.load(_beside(path))
    return found.view(float).reshape(len(found), -1)


def check(path, lines, shape, element, expected, true_options):
    """After a refusal, adds those of the true options that it advises, or else all. A table that has none must be read at once."""
    path.write_text("\n".join(lines) + "\n")
    options, told = [], f"{element} of\n" + "\n".join(lines[:20])
    while isinstance(found := outcome(path, options, shape, element), str):
        advised = [option for option in true_options if option not in options and re.search(rf"[:,]{option}\b", found.split(": ", 1)[1])]
        assert options != true_options and re.search(r"line \d", found), found + told
        options = [option for option in true_options if option in options + advised or not advised]
    np.testing.assert_array_equal(found, expected, told, strict=True)


def numbers(rng, count, gaps=0):
    return [np.nan if rng.random() < gaps else rng.randrange(-4000, 4000) / 4 for _ in range(count)]


def named_table(rng):
    separator, count, mark = rng.choice([",", ", ", ";", "\t", " | ", " ", " ", "   "]), rng.choice([1, 2, 3, 9, 60]), rng.choice(["", "", "# ", "%"])
    names = rng.sample(NAMES, rng.randint(2, 5))
    wanted = rng.sample(names, rng.randint(1, 2))
    columns = {name: numbers(rng, count, 0.2 * (name != wanted[0])) if name in wanted or rng.random() < 0.6 else rng.choices(rng.choice(TEXTS), k=count)
               for name in names}
    by_spaces = separator.startswith(" ") and not separator.strip()
    missing = rng.choice(["NA", "nan"] + [""] * 2 * (not by_spaces))

    # Such a header may itself pass for a sentence, or for a line of a legend of units. Then no title has its names.
    reads_as_sentence = (not separator.strip() and {"in", "by", "per"} & set(names[1:-1])) or names[-1] in ("m", "s", "g")
    words = [word for word in WORDS if word not in wanted] if reads_as_sentence else WORDS + wanted * 8

    def phrase():
        return " ".join(rng.choices(words, k=rng.randint(1, 6)))

    titles = [rng.choice(["", "# "]) + rng.choice([str, str.capitalize])(phrase()) for _ in range(rng.randint(0, 3))]
    legend = rng.choice(LEGENDS)
    above = titles + [f"# {legend.format(k=k, name=name)}" for k, name in enumerate(names, 1)] * (rng.random() < 0.3) + [""] * rng.randint(0, 1)
    rules = [mark + rng.choice(["-" * 30, separator.join("-----" for _ in names)])] * (rng.random() < 0.2)
    remarks = ["# " + phrase()] * (rng.random() < 0.3)
    top = [*above, mark + separator.join(names), *rules, *remarks]
    rows = [separator.join(str(cell).replace("nan", missing) for cell in row) for row in zip(*columns.values())]
    copies = rng.choice([1, 1, 1, 2])  # As `cat` joins files.

    # Between spaces or tabs any words may be cells, so a phrase of the rows' width may be a header or a row.
    widths = [len([word for word in line.lstrip("# ").split() if word != "(km)"]) + extra for line in titles + remarks for extra in range(line.count("(km)") + 1)]
    has_twin = not separator.strip() and (len(names) in widths or any(len(row.split()) < len(names) for row in rows))
    options = [f"header=line{len(above) + 1}", "comments=skip"] * bool(has_twin or reads_as_sentence)
    lines = top + rows + ([mark + separator.join(names)] if options else top) * (copies - 1) + rows * (copies - 1)
    return lines, [None], dict.fromkeys(wanted, "f64"), np.array([columns[name] * copies for name in wanted]).T, options


def grid(rng):
    """As pandas's to_csv, or R's write.table and write.csv, give a matrix."""
    width, separator, by_r = rng.randint(2, 5), rng.choice(",;\t| "), rng.random() < 0.4
    values = np.array([numbers(rng, 1) + numbers(rng, width - 2, 0.2) + numbers(rng, 1) for _ in range(rng.choice([2, 3, 9, 60]))])
    header, index = rng.choice(["none", "names", "names"] + ["numbers"] * (not by_r)), rng.random() < 0.5
    index = index and header != "none" and (by_r or separator != " ")
    names = rng.sample(NAMES, width) if header == "names" else None
    frame = pandas.DataFrame(values, columns=names)
    lines = frame.to_csv(sep=separator, index=index and not by_r, header=header != "none" and not by_r, na_rep="NA" * (by_r or not separator.strip())).splitlines()
    if by_r:
        corner = [""] * (index and rng.random() < 0.5)
        lines = [separator.join(f'"{name}"' for name in corner + names or [])] if names else []
        lines += [f'"{k}"{separator}' * index + row for k, row in enumerate(frame.to_csv(sep=separator, index=False, header=False, na_rep="NA").splitlines(), 1)]
    titles = rng.sample(["Marrow Basin", "Survey 2020", "2020 Marrow survey", "Grid of vp, revised", "Exported 2024-01-05 12:00", "=" * 20, "# 3 by 4", ""], rng.randint(0, 3))
    return titles + lines, [None, None], "f64", values, ["header=numbers"] * (header == "numbers") + ["row_names=skip"] * index


@pytest.mark.parametrize("writer, batch", [(writer, batch) for writer, batches in [(named_table, 8), (grid, 3)] for batch in range(batches)])
def test_each_gives_its_values_or_is_in_doubt(tmp_path, writer, batch):
    for seed in range(250 * batch, 250 * batch + 250):
        check(tmp_path / "a.csv", *writer(random.Random(seed)))
