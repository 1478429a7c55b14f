"""Tables with two readings, of which the wrong one is taken. A refusal would do too."""

import pytest

OPEN = {
    "pandas_row_numbers_below_capital_names_become_a_column": (" Vp Vs\n4 5.5 3\n7 6.5 4\n", '[0..?, 0..?] f64 from "t.txt"', "19\n"),
    "tsv_with_an_empty_first_column_drops_rows_with_a_hash": ("line\tshot\tt\n\t#1\t2\n\t#2\t3\n", '[0..?] f64 from "t.txt:t"', "5\n"),
    "german_thousands_beside_ordinals_are_decimals": ("no\tt\tx\n1.\t0,5\t980\n2.\t0,75\t1.250\n", '[0..?] f64 from "t.txt:x"', "2230\n"),
}


@pytest.mark.parametrize("bug", [pytest.param(bug, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason=bug)) for bug in OPEN])
def test_it_is_read_rightly_or_refused(tessel, bug):
    text, source, total = OPEN[bug]
    tessel.write(text, "t.txt")
    done = tessel("run", tessel.write(f"input t: {source}\nprint sum(t)"), "--interpret", status=None)
    assert done.stdout == total or "to the path" in done.stderr
