"""Lines below a header that are still taken for the wrong thing. A refusal would do too."""

import pytest


@pytest.mark.parametrize("line, values", [
    pytest.param("unit,,K,A", "[5 6]\n", marks=pytest.mark.xfail(strict=True, reason="journal/bugs/units_of_one_capital_become_a_row.md")),
    pytest.param("C0,(LOST),(LOST),(LOST)", "[nan   5   6]\n", marks=pytest.mark.xfail(
        strict=True, reason="journal/bugs/first_row_with_a_bracketed_remark_is_dropped.md"))])
def test_it_is_read_rightly_or_refused(tessel, line, values):
    tessel.write(f"core,cracks,heat,current\n{line}\nC1,5,280,1\nC2,6,281,2\n", "cores.csv")
    done = tessel("run", tessel.write('input c: [0..?] f64 from "cores.csv:cracks"\nprint c'), "--interpret", status=None)
    assert done.stdout == values or "line 2" in done.stderr
