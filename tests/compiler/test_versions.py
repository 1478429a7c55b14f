"""A statement that has two versions means the same in both, whichever neighbours they have taken in."""

import pytest


@pytest.mark.parametrize("statement", ["[Grid] out = scan sum[(k, l) in Grid]({})", "[k in Line] line = sum[l in Line]({})"])
def test_both_versions_of_a_reduction_deliver_its_result(tessel, statement):
    program = tessel.write(f"""param n = 5
region Line = [0..n]
region Grid = [Line, Line]
var next, weight, out: [Grid] int
var line: [Line] int
[(i, j) in Grid] {{ next = (2 * i + j) % n; weight = 10 * i + j }}
{statement.format("weight[next[l % n, k], k]")}
print sum(out), sum(line)""")
    meant = tessel("run", program, "--interpret").stdout
    for tiles in 2, 16:  # On so many, the tables do not fit.
        assert tessel("run", program, "-n", 2, "--tiles", tiles, env={"TESSEL_LOW_THRESHOLDS": "1"}).stdout == meant
