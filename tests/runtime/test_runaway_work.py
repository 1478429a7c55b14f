"""Programs whose cost could grow out of all proportion."""

import numpy as np
import pytest
import scipy.sparse

from support import SANITIZED


def test_rays_that_never_arrive_on_the_values_that_stand_in_for_missing_ones(tessel):
    program = tessel.write("""region Grid = [0..400, 0..400]
        var time: [Grid] f64 border clamp
        [(i, j) in Grid] time = hypot(i - 7.0, j - 7.0)
        fn steps_from(x0, z0: f64) -> int {
          var (x, z, steps) = (x0, z0, 0)
          while hypot(x - 7, z - 7) > 2 {
            let (i, j) = (int(x), int(z))
            (x, z, steps) = (x - (time[i + 1, j] - time[i - 1, j]) / 2, z - (time[i, j + 1] - time[i, j - 1]) / 2, steps + 1)
          }
          return steps
        }
        print sum[r in 0..60000](steps_from(399 * random(1, r), 399 * random(2, r)))""")
    assert tessel("run", program, "-n", 8).stdout == tessel("run", program, "-n", 1).stdout


def test_a_chain_of_regions_is_explained(tessel):
    layers = "".join(f"region L{k} = (0, 0, {1 + k % 3}) of L{k - 1}\n" for k in range(1, 16))
    program = tessel.write(f"param n = 9\nregion L0 = [0..n, 0..n, 0..3]\n{layers}var v: [0..n, 0..n, 0..60] f64\n[L15] v = 8\nprint sum(v)")
    assert "over L15" in tessel("explain", program, prefix=[] if SANITIZED else ["prlimit", f"--as={3 << 30}"]).stdout


def test_a_long_product_of_sparse_factors_compiles(tessel):
    for name, entries in ("u", 400), ("v", 1):
        scipy.sparse.save_npz(tessel.directory / name, scipy.sparse.diags(1.0 * (np.arange(400) < entries), format="csr"))
    factors = " * ".join(f"(u - {k} * v)" for k in range(1, 41))
    assert tessel("run", tessel.write(f"region R = [0..?, 0..?]\ninput u, v: [R] f64\nprint sum({factors})"), "-n", 2).stdout == "399\n"


@pytest.mark.parametrize("period", [3, 5])
def test_the_zeros_under_an_odd_period_are_counted_and_not_visited(tessel, period):
    program = tessel.write(f"""param n = 1200, m = 12 * 10^11
        var A: sparse [0..n, 0..m] f64
        [e in 0..1000] A[e, e * e * 1009] = 1
        var zeros: [0..{period}] int
        [0..{period}] zeros = count[i in 0..n, j in 0..m per (i + j) % {period}](A[i, j] == 0)
        output zeros""")
    tessel("run", program, "-n", 2)
    stored = np.bincount([(e + e * e * 1009) % period for e in range(1000)], minlength=period)
    assert np.array_equal(np.load(tessel.directory / "zeros.npy"), 1200 * 12 * 10**11 // period - stored)
