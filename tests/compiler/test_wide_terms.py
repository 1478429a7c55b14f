"""A few f64 terms that are added to an f32 array, as sources are to a wavefield."""

PROGRAM = """var u: [0..40, 0..50] f32 = -0.0
u[7, 3] = 1
iterate t in 0..2 {
  [r in 0..9] u[5 + r div 3, 3] += [1 + 2.0^-30, -1, 0, 5, -5, 0, 2.0^-24, 2.0^-50, 0][r]
  [r in 0..4] u[r div 2, 49] -= 0.1 * r
}
print f64(u[5, 3]) * 2.0^30, 1 / u[6, 3], (f64(u[7, 3]) - 1) * 2.0^23, u[1, 49], 1 / u[9, 9]"""


def test_they_cost_no_pass_and_are_rounded_once(tessel):
    program = tessel.write(PROGRAM)
    assert tessel("explain", program).stdout.count("add at their subscripts") == 2
    for way in [["--interpret"], ["-n", 1], ["-n", 2, "--tiles", 7]]:
        assert tessel("run", program, *way).stdout == "2 -inf 2 -1 -inf\n"
