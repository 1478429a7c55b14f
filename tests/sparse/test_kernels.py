"""The operator's kernels serve any types, reductions, masks and scalings, and several vectors at once."""

import numpy as np
import pytest
import scipy.sparse as sparse

from support import files_in

DECLARATIONS = """
param members = 11
region Rows = [0..300]
region Columns = [0..5000]
region Three = [0..3]
region Members = [0..members]
input A: [Rows, Columns] f64
input x: [Columns] f64
input w: [Rows] f64
var Narrow: [Rows, Columns] f32 = A
var Whole: [Rows, Columns] int = int(A)
var Complex: [Rows, Columns] c128 = complex(A, 2 * A)
var X3: [Columns, Three] f64
var XM: [Members, Columns] f64
[j in Columns, s in Three] X3 = x[j] + s
[s in Members, j in Columns] XM = x[j] * s
var y: [Rows] f64
var z: [Columns] f64
var Y3: [Rows, Three] f64
var YM: [Members, Rows] f64
var ZM: [Members, Columns] f64
reduction latest(start: f64, delay: f64) commutative {
  state { time: f64 }
  identity { time = -inf }
  accumulate { time = max(time, start + delay) }
  combine(right) { time = max(time, right.time) }
}
"""

CASES = {
    "mixed precision": ("[j in Columns] z = sum[i in Rows](Narrow[i, j] * w[i])", "z", "w @ A"),
    "single precision": ("[i in Rows] y = sum[j in Columns](Narrow[i, j] * f32(x[j]))", "y", "A @ x"),
    "integers": ("[i in Rows] y = sum[j in Columns](Whole[i, j] * int(x[j]))", "y", "A @ x"),
    "complex": ("[i in Rows] y = imag(sum[j in Columns](Complex[i, j] * complex(x[j], 1)))", "y", "A @ (2 * x + 1)"),
    "conjugate": ("[j in Columns] z = imag(sum[i in Rows](conj(Complex[i, j]) * w[i]))", "z", "-2 * w @ A"),
    "three vectors": ("[i in Rows, s in Three] Y3 = sum[j in Columns](A[i, j] * X3[j, s])", "Y3", "A @ (x[:, None] + np.arange(3))"),
    "small vectors": (
        "[i in Rows] y = sum[j in Columns](A[i, j] * [x[j], 2, -x[j]])[2]", "y", "-A @ x"),
    "booleans": ("[i in Rows] y = f64(any[j in Columns](A[i, j] > 8 and x[j] > 3))", "y", "((A > 8) & (x > 3)).any(1) * 1.0"),
    "members": ("[s in Members, i in Rows] YM = sum[j in Columns](A[i, j] * XM[s, j])", "YM", "np.outer(np.arange(11), A @ x)"),
    "members, transposed and scaled": (
        "[s in Members, j in Columns] ZM = sum[i in Rows](XM[s, j] * abs(A[i, j]) * (w[i] + s))",
        "ZM",
        "np.outer(np.arange(11), x) * ((w + np.arange(11)[:, None]) @ abs(A))",
    ),
    "declared": (
        "[j in Columns] z = latest[i in Rows where A[i, j] != 0](w[i], A[i, j])",
        "z",
        "np.where(A != 0, A + w[:, None], -np.inf).max(0)",
    ),
    "masked and scaled": (
        "[i in Rows] y = sum[j in Columns where x[j] > 0 and j != i](A[i, j] * x[j] / (w[i]^2 + 1 + trip))",
        "y",
        "(A * (1 - np.eye(300, 5000))) @ (x * (x > 0)) / (w**2 + 2)",
    ),
    "with gaps": ("[i in Rows] y = mean[j in Columns](A[i, j] + 1)", "y", "A.mean(1) + 1"),
    "residual": (
        "[i in Rows] y = w - sum[j in Columns](A[i, j] * x[j])\n[j in Columns] z = sum[i in Rows](A[i, j] * y[i])",
        "z + sum(y)",
        "(w - A @ x) @ A + (w - A @ x).sum()",
    ),
}


def make_inputs(directory, shape):
    random = np.random.default_rng(5)
    dense = random.integers(-9, 10, (300, 5000)) * 1.0
    if shape == "few":  # They live with their columns, and a heavy one is shared out.
        dense[:, 1:] *= random.random((300, 4999)) < 0.002
    else:  # They live in clusters of rows.
        dense *= abs(np.arange(5000) - 16 * np.arange(300)[:, None]) < 400
    if shape == "in pairs":  # The runs are too short to be stored as such.
        dense *= random.random(dense.shape) < 0.7
    sparse.save_npz(directory / "A.npz", sparse.csr_matrix(dense))
    values = {"x": random.integers(-4, 5, 5000) * 1.0, "w": random.integers(-4, 5, 300) * 1.0}
    for name, array in values.items():
        np.save(directory / name, array)
    return {"A": dense, **values}


@pytest.mark.parametrize("case", CASES)
def test_meaning(tessel, case):
    statement, result, meaning = CASES[case]
    program = tessel.write(f"{DECLARATIONS}for trip in 0..2 {{\n{statement}\n}}\noutput result = {result} + 0")
    explained = tessel("explain", program).stdout
    assert "the product with" in explained and ("in one reading" in explained) == (case == "residual")
    for shape in "few", "many", "in pairs":
        expected = eval(meaning, {"np": np, **make_inputs(tessel.directory, shape)})
        for name, options in dict(one=["-n", 1], two=["-n", 2, "--tiles", 5], five=["-n", 5]).items():
            tessel("run", program, "--output", name, *options)
            np.testing.assert_allclose(np.load(tessel.directory / name / "result.npy"), expected, rtol=1e-12, atol=1e-9)
        assert files_in(tessel.directory / "two") == files_in(tessel.directory / "five")


def test_a_nan_spreads_only_in_its_own_vector(tessel):
    make_inputs(tessel.directory, "few")
    program = tessel.write(DECLARATIONS + """X3[77, 1] = nan
for trip in 0..2 { [i in Rows, s in Three] Y3 = sum[j in Columns](A[i, j] * X3[j, s]) }
output Y3""")
    tessel("run", program, "-n", 3, "--output", "out")
    assert (np.isnan(np.load(tessel.directory / "out/Y3.npy")) == [False, True, False]).all()


def test_long_single_precision_sums_are_rounded_once(tessel):
    program = tessel.write("""
region Rows = [0..2]
region Columns = [0..4000000]
var A: sparse [Rows, Columns] f32
var x: [Columns] f32 = 1
var y: [Rows] f32
[j in Columns] A[1, j] = 0.1
[j in Columns] A[0, 0] += 0.1
[i in Rows] y = sum[j in Columns](A[i, j] * x[j])
print y
""")
    assert tessel("run", program, "-n", 2).stdout == "[400000 400000]\n"


def test_two_products_share_a_reading_and_keep_their_bits(tessel):
    program = tessel.write(DECLARATIONS + """
var v: [Rows] f64
z = 1
for trip in 0..3 {
  [i in Rows] y = sum[j in Columns](A[i, j] * sin(x[j]))
  [i in Rows] v = sum[j in Columns](A[i, j] * z[j])
  z = cos(z + x * sum(y * v))
}
output y, v""")
    assert tessel("explain", program).stdout.count("start the exchange for the product") == 1
    for shape in "few", "many":
        values = make_inputs(tessel.directory, shape)
        tessel("run", program, "-n", 3, "--output", "paired")
        tessel("run", program, "-n", 3, "--output", "apart", "--no-fusion")
        assert files_in(tessel.directory / "paired") == files_in(tessel.directory / "apart")
        np.testing.assert_allclose(np.load(tessel.directory / "paired/y.npy"), values["A"] @ np.sin(values["x"]), atol=1e-9)
