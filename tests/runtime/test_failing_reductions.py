"""A step of a reduction that could fail costs no extra message, and is reported if it does."""

import json

import pytest

PROGRAM = """
param bad_combine = -1, bad_finalize = -1, steps = 1
reduction picky(x: int) {
  state { total, other: int }
  identity { total = 0 }
  accumulate { total += x }
  combine(right) { total += right.total; other = 1 div (total - bad_combine) }
  finalize { return total + 0 * (1 div (total - bad_finalize)) }
}
var a: [0..60] int
[0..60] a = 1
iterate k in 0..steps { let total = REDUCTION(a + k - k); [0..60] a = total div 60 }
print "{sum(a)}"
"""


@pytest.mark.parametrize("layout", ["-n 6", "-n 2 --tiles 6", "-n 6 --simulate-machines 3"])
@pytest.mark.parametrize("setting, line", [("bad_combine=20", 7), ("bad_combine=60", 7), ("bad_finalize=60", 8)])
def test_a_failure_is_reported_once_before_any_effect(tessel, layout, setting, line):
    program = tessel.write(PROGRAM.replace("REDUCTION", "picky"))
    result = tessel("run", program, *layout.split(), "--set", setting, status=1)
    assert result.stdout == "" and result.stderr.count(f"program.tsl:{line}") == 1


def test_it_sends_no_more_messages_than_a_sum(tessel):
    def messages(reduction):
        program = tessel.write(PROGRAM.replace("REDUCTION", reduction))
        tessel("run", program, "-n", 4, "--simulate-machines", 4, "--set", "steps=100", "--profile", "--job", reduction)
        summary = json.loads((tessel.directory / reduction / "summary.json").read_text())
        return sum(step["messages"] for step in summary["steps"] if step["kind"] == "round")

    assert 0 < messages("picky") == messages("sum")
