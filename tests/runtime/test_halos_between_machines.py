"""Between machines a long halo leaves while its sweep still runs, and short ones are joined. Neither changes a bit."""

import json

import pytest

PROGRAM = """
param n: int
region Grid = [0..n, 0..2 * n, 0..n]
region Inner = [1..n - 2, 3..2 * n, 0..n - 1]
var a, b: dense [Grid] f64 border 0
var c: dense [Grid] f64 border wrap
[i in Grid] a = random(1, flatten(i, Grid))
c = a
iterate k in 0..10 {
  [Grid] a = (a@(2,0,0) + a@(-2,0,0) + a@(0,2,0) + a@(0,-2,0) + a@(0,0,1)) / 5
  print sum[Grid](a * c)
  [Grid] b = a@(1,0,0) - a@(0,1,0) + b / 2
  [Grid] c += b@(2,0,0) + b@(0,2,0) - b@(0,-2,0)
  print sum[Grid](c * c@(-1,-2,0))
  [Inner] b += c@(0,2,0) / 8
  print sum[Grid](b * b@(0,-2,0))
  [Grid] a -= b / 16
}
"""


@pytest.mark.parametrize("n, processes, machines", [(96, 3, 3), (68, 8, 8), (12, 40, 5)], ids=["long", "middling", "short"])
def test_the_answer_is_that_of_one_machine(tessel, n, processes, machines):
    def run(*where):
        job = tessel.directory / f"job-{len(where)}"
        words = ["--set", f"n={n}", "-n", processes, "--tiles", processes + 1, "--checkpoint", "off", "--profile", "--job", job]
        printed = tessel("run", tessel.write(PROGRAM), *words, *where).stdout
        return printed, sum(step["messages"] for step in json.loads((job / "summary.json").read_text())["steps"] if step["kind"] != "round")

    (near, straight), (far, cut_or_passed_on) = run(), run("--simulate-machines", machines)
    assert far == near
    assert cut_or_passed_on > straight


@pytest.mark.parametrize("store", ["[(i, j, l) in Grid where i >= k] a[i - k, j, l]", "[(i, j, l) in grow(Grid, (k, 0, 0)) where i >= 0 and i < 128] a"])
def test_a_masked_store_may_begin_outside_its_array(tessel, store):
    program = tessel.write(f"""
param k = 50
region Grid = [0..128, 0..200, 0..200]
var a, b: dense [Grid] f64 border 0
iterate t in 0..2 {{
  {store} = t + i + j + l
  [Grid] b += a@(0,1,0) + a@(0,-1,0) + a@(1,0,0) + a@(0,0,1)
  print sum(b)
}}
""")
    words = ["run", program, "-n", 2, "--checkpoint", "off"]
    assert tessel(*words, "--simulate-machines", 2).stdout == tessel(*words).stdout
