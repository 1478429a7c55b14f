"""A NaN that reaches a large product after its loop's first iteration."""

PROGRAM = """region R = [0..2000]
var A: [R, R] f64
[i in R] { A[i, i] = 1; A[i, 0] = 1 }
var x, y: [R] f64 = 1
iterate k in 0..3 {
  [j in R] x = if j == 0 and k == 2 then inf else 1
  [i in R] y = sum[j in R](A[i, j] * x[j])
}
print min(y)
"""


def test_one_in_a_full_column_meets_no_zero(tessel):
    assert tessel("run", tessel.write(PROGRAM), "-n", 2).stdout == "inf\n"


def test_one_in_a_column_that_lacks_an_entry_stops_the_job(tessel):
    program = tessel.write(PROGRAM.replace("A[i, 0] = 1", "A[i, int(i == 1500)] = 1"))
    assert "would spread through the zeros" in tessel("run", program, "-n", 2, status=1).stderr
