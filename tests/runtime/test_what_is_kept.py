"""What a statement or a member has planned is used again only where it still suits."""

import numpy as np
import pytest


def numbers(result):
    return [float(word) for word in result.stdout.split()]


@pytest.mark.parametrize("array, distance", [("m", "lag"), ("own", "far")])
def test_members_shift_by_a_variable_in_a_loop_that_runs_again(tessel, array, distance):
    program = tessel.write(f"""
        param lag = 10
        region Grid = [0..40, 0..100]
        var m: [Grid] f64 border 0
        [c in Grid] m = random(1, c)
        iterate pass in 0..4 {{
          let far = 20 - 5 * pass
          var g: [Grid] f64
          each s in 0..3 {{
            var own: [Grid] f64 border wrap = m * (s + 1)
            let scale = mean(own)
            [Grid] g += scale * {array}@(0, -{distance})
          }}
          m += 0.1 * g
          print sum(g * m)
        }}""")
    np.testing.assert_allclose(numbers(tessel("run", program, "-n", 1)), numbers(tessel("run", program, "--interpret")), rtol=1e-12)


def test_a_sparse_array_gets_a_halo_for_its_new_layout(tessel):
    program = tessel.write("""
        region Cells = [0..24000]
        var A: sparse [Cells, Cells] f64
        var spikes: sparse [Cells] f64 border 0
        var x, y: [Cells] f64
        for pass in 0..3 {
          spikes = 0
          [k in 0..12000] spikes[2 * k + pass % 2] = 1 + k % 3
          A = 0
          [i in Cells, d in 0..45 where d == 0 or i < 3000 * min(pass, 1)] A[i, (i + d) % 24000] = 1
          x = 2
          iterate t in 0..2 {
            [i in Cells] y = sum[j in Cells](A[i, j] * x[j])
            [Cells] x = y + 3 * spikes@1 + spikes@-1
          }
          print sum(x)
        }""")
    assert tessel("run", program, "-n", 3).stdout == tessel("run", program, "-n", 1).stdout


def test_a_members_bits_do_not_show_which_matrices_came_before(tessel):
    program = tessel.write("""
        param first = 0
        region Rays = [0..20000]
        region Cells = [0..900]
        each s in first..6 {
          var A: sparse [Rays, Cells] f64
          [i in Rays, k in 0..1 + s] A[i, random_int(s, (i, k), 900)] = random_normal(s, (i, k))
          var x: [Cells] f64 = 1
          var y: [Rays] f64
          iterate t in 0..3 {
            [i in Rays] y = sum[c in Cells](A[i, c] * x[c])
            let total = sum(y)
            [c in Cells] x = sum[i in Rays](A[i, c] * y[i]) / total
          }
          write x to "x{s}.npy"
        }""")
    for first in 0, 5:
        tessel("run", program, "-n", 1, "--set", f"first={first}", "--output", first)
    assert (tessel.directory / "0/x5.npy").read_bytes() == (tessel.directory / "5/x5.npy").read_bytes()
