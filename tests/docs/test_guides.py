"""Follows the guides as a reader would.

A listing of a program is saved under the name in its first line. A `console` listing is typed
into one shell, and must show the lines that follow its commands, in order, where `...` is anything.
Only a command that is shown complaining may fail.
"""
import re
import sys

import numpy as np
import pytest

from support import ROOT, TESSEL


def type_in(tessel, listing):
    steps = re.findall(r"^\$ (.*)\n((?:(?!\$ ).*\n)*)", listing, re.MULTILINE)
    script = ["exec 2>&1"]
    for command, shown in steps:
        may_fail = shown.startswith("error")
        script += [command, "[ $? != 0 ] || exit 1" if may_fail else "[ $? = 0 ] || exit 1"]
    path = f"{tessel.directory}/bin:{tessel.environment['PATH']}"
    found = tessel.start_other("bash", "-c", "\n".join(script), env={"PATH": path, "PYTHONPATH": str(ROOT / "python"),
                                                                   "PKG_CONFIG_PATH": str(TESSEL.parents[1] / "lib/pkgconfig")}).wait().stdout
    lines = iter(found.splitlines())
    for shown in "".join(shown for _, shown in steps).splitlines():
        pattern = ".*".join(map(re.escape, shown.split("...")))
        assert shown == "..." or any(re.fullmatch(pattern, line) for line in lines), f"expected {shown!r} in:\n{found}"


@pytest.mark.parametrize("guide", ["../README", "tutorial", "coming-from", "files", "formats", "operating", "python", "calling",
                                   "calling-out", "exporting", "steering", "first-inversion", "catalogues"])
def test_the_examples_do_what_the_guide_says(tessel, guide):
    (tessel.directory / "bin").mkdir()
    (tessel.directory / "bin/tessel").symlink_to(TESSEL)
    tessel.write(f'#!/bin/sh\nexec {sys.executable} "$@"\n', "bin/python3").chmod(0o755)
    listings = re.findall(r"^```(\w+)\n(.*?)^```", (ROOT / f"docs/{guide}.md").read_text(), re.MULTILINE | re.DOTALL)
    assert any(kind == "console" for kind, _ in listings)
    for kind, text in listings:
        if kind == "console":
            type_in(tessel, text)
        elif kind in ("tessel", "python", "c", "fortran"):
            tessel.write(text, text.split()[1])


def test_each_line_of_the_numpy_table_means_the_same_in_both(tessel):
    table = (ROOT / "docs/coming-from.md").read_text().split("| NumPy | Tessel |")[1].split("\n\n")[0]
    rows = re.findall(r"^\| `(.*)` \| `(.*)` \|$", table, re.MULTILINE)
    assert len(rows) == table.count("\n") - 1
    random = np.random.default_rng(0)
    start = {name: random.integers(-9, 9, shape) * 1.0 for name, shape in dict(a=(5, 7), b=(5, 7), x=7, y=5).items()}
    start["key"] = random.integers(0, 5, 7)
    for name, array in start.items():
        np.save(tessel.directory / name, array)
    for numpy_way, tessel_way in rows:
        expected = {name: array.copy() for name, array in start.items()}
        exec(numpy_way, {"np": np}, expected)
        program = tessel.write(f"""region Rows = [0..5]; region Columns = [0..7]; region Grid = [Rows, Columns]
            input a, b: [Grid] f64; input x: [Columns] f64; input y: [Rows] f64; input key: [Columns] int
            {tessel_way}
            output b, x, y""")
        tessel("run", program, "--interpret", "--output", "out")
        for name in "bxy":
            np.testing.assert_allclose(np.load(tessel.directory / f"out/{name}.npy"), expected[name], err_msg=tessel_way)


def anchors_of(page):
    headings = re.findall(r"^#+ (.*)", re.sub(r"```.*?```", "", page.read_text(), flags=re.DOTALL), re.MULTILINE)
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


def test_links_between_documents_lead_somewhere():
    for page in [*ROOT.glob("*.md"), *ROOT.glob("docs/*.md"), *ROOT.glob("src/**/*.md"), *ROOT.glob("journal/release-*.md"), ROOT / "journal/README.md"]:
        prose = re.sub(r"```.*?```|`[^`]*`", "", page.read_text(), flags=re.DOTALL)
        for file, anchor in re.findall(r"\]\(([\w./-]+\.\w+)?(?:#([\w-]*))?\)", prose):
            target = page.parent / file if file else page
            assert target.exists(), f"{page.name} links to {file}"
            assert not anchor or anchor in anchors_of(target), f"{page.name} links to {file}#{anchor}"
