"""Storage never changes meaning: NaNs, infinities and signs of zeros are NumPy's, or there is an error with a cure."""

import numpy as np
import pytest
import scipy.sparse as sparse

MAP = """
region Map = [0..10, 0..10]
input weight: [Map] f64
var vs, u: [Map] f64
vs = if weight > 0 then 3.5 else nan
u = 1 + 0 * weight
u = 0
let s = -weight
print sum(weight * vs), sum(u * vs), count(is_nan(weight * vs)), 1 / s[9, 9]
"""


@pytest.mark.parametrize("ending", ["npy", "npz"])
@pytest.mark.parametrize("nonzeros", [33, 34])
def test_neither_counts_nor_formats_change_an_answer(tessel, nonzeros, ending):
    weight = (np.arange(100) < nonzeros).reshape(10, 10) * 1.0
    if ending == "npy":
        np.save(tessel.directory / "weight", weight)
    else:
        sparse.save_npz(tessel.directory / "weight", sparse.csr_matrix(weight))
    for way in ["--interpret"], ["-n", 3]:
        assert tessel("run", tessel.write(MAP), *way).stdout == f"nan nan {100 - nonzeros} -inf\n"


def test_nor_does_the_size_of_a_formula(tessel):
    program = tessel.write("""
param n: int
var taper, data: [0..n] f64
[i in 0..n] taper = if i < 100 then 1 else 0
[i in 0..n] data = if i < 100 then 3.5 else nan
print sum(taper * data), count(is_nan(taper * data))
""")
    for n in 65535, 65536:
        assert tessel("run", program, "--set", f"n={n}").stdout == f"nan {n - 100}\n"


def test_negative_zeros_pass_through_files(tessel):
    matrix = np.eye(40) * -1.0
    np.save(tessel.directory / "A", matrix)
    program = """
region Line = [0..40]
input A: [Line, Line] f64
var B: [Line, Line] f64
var y: [Line] f64
[i in Line] { y = sum[j in Line](A[i, j] * j); B[i, i] = -0.0 * i }
output copy = A, B, y
"""
    tessel("run", tessel.write(program), "-n", 2, "--output", "out")
    assert np.signbit(np.load(tessel.directory / "out/copy.npy")).all()
    assert (np.signbit(np.load(tessel.directory / "out/B.npy")) == np.eye(40)).all()


LOOP = """
param when: int
param value, weight: f64
region Line = [0..2000]
input A: ANNOTATION [Line, Line] f64
var x, w: [Line] f64 = 1
var y, z: [Line] f64
iterate k in 0..3 {
  if k == when { x[7] = value; x[1500] = value; w = weight }
  [i in Line] y = sum[j in Line](A[i, j] * x[j])
  [j in Line] z = sum[i in Line](TERM)
}
output y, z
"""


def run_loop(tessel, when, value, *options, weight=1, annotation="", term="A[i, j] * x[i]", scale=1, status=0):
    matrix = sparse.random(2000, 2000, 0.003, "lil", random_state=1)
    matrix[3, [7, 1500]] = 1  # This row and this column meet both, so they are infinite.
    matrix[[7, 1500], 4] = 1
    sparse.save_npz(tessel.directory / "A", matrix.tocsr() * scale)
    program = tessel.write(LOOP.replace("ANNOTATION", annotation).replace("TERM", term))
    settings = [f"--set={name}={given}" for name, given in dict(when=when, value=value, weight=weight).items()]
    return matrix, tessel("run", program, *settings, "--output", "out", *options, status=status)


@pytest.mark.parametrize("value", ["inf", "nan"])
@pytest.mark.parametrize("when, options", [(0, ["-n", 3]), (0, ["-n", 2, "--tiles", 9]), (2, ["-n", 1])])
def test_a_product_spreads_nan_through_zeros_that_are_not_stored(tessel, when, options, value):
    matrix, _ = run_loop(tessel, when, value, *options)
    x = np.ones(2000)
    x[[7, 1500]] = float(value)
    with np.errstate(all="ignore"):
        for name, terms in ("y", matrix.toarray() * x), ("z", matrix.toarray().T * x):
            np.testing.assert_allclose(np.load(tessel.directory / "out" / f"{name}.npy"), terms.sum(1))


def test_a_nan_that_comes_later_is_an_error_with_a_cure(tessel):
    message = run_loop(tessel, 2, "nan", "-n", 3, status=1)[1].stderr
    assert "would spread through the zeros of `A`" in message and "Declare it `sparse`" in message
    matrix, _ = run_loop(tessel, 2, "nan", "-n", 3, annotation="sparse")
    assert (np.isnan(np.load(tessel.directory / "out/y.npy")) == matrix[:, [7, 1500]].toarray().any(1)).all()


@pytest.mark.parametrize("factor, scale", [(1e200, 1e-200), (1e-200, 1e200)])
def test_three_factors_are_multiplied_as_written(tessel, factor, scale):
    matrix, _ = run_loop(tessel, 1, factor, "-n", 2, weight=factor, term="A[i, j] * w[i] * x[i]", scale=scale)
    x = np.ones(2000)
    x[[7, 1500]] = factor
    np.testing.assert_allclose(np.load(tessel.directory / "out/z.npy"), (matrix.toarray().T * scale * factor * x).sum(1), rtol=1e-13)


def test_a_vast_array_whose_zeros_meet_a_nan_is_an_error_with_a_cure(tessel):
    program = """
region Line = [0..1000000]
var A, B: ANNOTATION [Line, Line] f64
var x: [Line] f64 = nan
[i in Line] A[i, i] = 2
[i in Line, j in Line] B = A * x[j]
print count(is_nan(B))
"""
    message = tessel("run", tessel.write(program.replace("ANNOTATION", "")), status=1).stderr
    assert "its zeros must be visited" in message and "`sparse`" in message
    assert tessel("run", tessel.write(program.replace("ANNOTATION", "sparse"))).stdout == "1000000\n"


def test_a_gram_matrix_over_a_grid_stays_sparse(tessel):
    program = """
region Rays = [0..1000000]
region Grid = [0..600, 0..600, 0..600]
var A: [Rays, Grid] f64
var N: [Rays, Rays] f64
[e in 0..3000] A[e div 3, unflatten(7 * e, Grid)] = 1
[a in Rays, b in Rays] N = sum[c in Grid](A[a, c] * A[b, c])
print count(N != 0), sum(N)
"""
    assert tessel("run", tessel.write(program), "-n", 2).stdout == "1000 3000\n"


def test_adding_zero_leaves_a_negative_zero_in_a_vector_from_a_file_of_entries(tessel):
    tessel.write("%%MatrixMarket matrix coordinate real general\n120 1 1\n5 1 2.0\n", "v.mtx")
    program = tessel.write("""
input v: [0..120] f64
[n in 0..3] v[7 * n * n] = -0.0
[n in 0..3] v[7 * n * n] += 0.0
print 1 / v[7], sum(v)
""")
    for options in ["--interpret"], ["-n", 1], ["-n", 3]:
        assert tessel("run", program, "--input", ".", *options).stdout == "-inf 2\n"


def test_adding_to_a_vast_vector_from_a_file_of_entries_leaves_it_sparse(tessel):
    tessel.write("%%MatrixMarket matrix coordinate complex general\n1000000000000 1 1\n5 1 2.0 1.0\n", "v.mtx")
    program = tessel.write("""
input v: [0..1000000000000] c128
[n in 0..3] v[7 * n * n] = complex(-0.0, 1.0)
[n in 0..3] v[7 * n * n] += complex(0.0, 1.0)
print 1 / real(v[7]), imag(v[7])
""")
    assert tessel("run", program, "--input", ".", "-n", 3).stdout == "-inf 2\n"
