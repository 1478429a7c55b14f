"""Statements over sparse arrays, against NumPy on the dense arrays that they mean."""

import numpy as np
import pytest
import scipy.sparse as sparse

from support import SANITIZED, events_in, files_in

DECLARATIONS = """
region Rows = [0..41]
region Columns = [0..67]
region Few = [0..15]
input A, B: ANNOTATION [Rows, Columns] f64 border 0
input C: ANNOTATION [Columns, Rows] f64
input w: [Rows] f64
input P: [Columns, Few] f64
var M: [Rows, Columns] f64
var Square: [Rows, Rows] f64
var Tall: [Rows, Few] f64
var by_row: [Rows] f64
var by_column: [Columns] f64

// Sees every zero, in order; the second also sees where it is.
reduction digest(x: f64) {
  state { hash, scale: int }
  identity { hash = 0; scale = 1 }
  accumulate { hash = hash * 31 + int(x) + 1; scale *= 31 }
  combine(right) { hash = hash * right.scale + right.hash; scale *= right.scale }
  finalize { return f64(hash % 1000003) }
}
reduction weigh(x: f64) commutative {
  state { total: f64 }
  accumulate { total += (x + 1) * index }
  combine(right) { total += right.total }
  finalize { return total }
}
"""


def digest(values):
    hashed = 0
    for value in np.ravel(values):
        hashed = (hashed * 31 + int(value) + 1 + 2**63) % 2**64 - 2**63
    return hashed % 1000003


# A statement, the array that it sets, and that array's values.
CASES = {
    "scaled": ("[i in Rows, j in Columns] M = A * w[i]", "M", "A * w[:, None]"),
    "divided": ("[i in Rows, j in Columns] M = A / (abs(w[i]) + 1)", "M", "A / (abs(w[:, None]) + 1)"),
    "divided by zeros": ("[i in Rows, j in Columns] M = B + A / w[i]", "M", "B + A / w[:, None]"),
    "divided by a NaN": ("let s = sqrt(min(w)); M = A / s", "M", "A * np.nan"),
    "divided with care": (
        "[i in Rows, j in Columns] M = if w[i] == 0 then 0 else A / w[i]",
        "M",
        "np.where(w[:, None] == 0, 0, A / w[:, None])",
    ),
    "divided sums": (
        "[j in Columns] by_column = sum[i in Rows](abs(A[i, j]) / (abs(w[i]) + 1))",
        "by_column",
        "(1 / (abs(w) + 1)) @ abs(A)",
    ),
    "sum": ("M = A - 2 * B", "M", "A - 2 * B"),
    "product": ("M = A * B", "M", "A * B"),
    "shifted": ("M = A@(1, -2) + abs(B)", "M", "np.pad(A, [(0, 1), (2, 0)])[1:, :-2] + abs(B)"),
    "transposed": ("[i in Rows, j in Columns] M = C[j, i] + A", "M", "C.T + A"),
    "masked": ("M = 7; [nonzero(A)] M = B", "M", "np.where(A != 0, B, 7)"),
    "thresholded": ("M = if A > 3 then A else 0", "M", "np.where(A > 3, A, 0)"),
    "in part": ("M = A; [i in 5..9, j in Columns] M = B", "M", "np.r_[A[:5], B[5:9], A[9:]]"),
    "matrices": ("[i in Rows, k in Rows] Square = sum[j in Columns](A[i, j] * C[j, k])", "Square", "A @ C"),
    "vectors": ("[i in Rows, k in Few] Tall = sum[j in Columns](A[i, j] * P[j, k])", "Tall", "A @ P"),
    "computed operator": (
        "[i in Rows, j in Columns] M = A * w[i]\n[j in Columns] by_column = sum[i in Rows](M[i, j] * w[i])",
        "by_column",
        "(w * w) @ A",
    ),
    "squares": ("[i in Rows] by_row = sum[j in Columns](A[i, j] * A[i, j])", "by_row", "(A * A).sum(1)"),
    "row minima": ("[i in Rows] by_row = min[j in Columns](abs(A[i, j]))", "by_row", "abs(A).min(1)"),
    "column means": ("[j in Columns] by_column = mean[i in Rows](A[i, j] + 1)", "by_column", "A.mean(0) + 1"),
    "first largest": ("[i in Rows] by_row = max_at[j in Columns](-abs(A[i, j])).index", "by_row", "(-abs(A)).argmax(1)"),
    "least nonzero": (
        "[i in Rows] by_row = min[j in Columns where A[i, j] != 0](A[i, j])",
        "by_row",
        "np.where(A != 0, A, np.inf).min(1)",
    ),
    "ordered rows": ("[i in Rows] by_row = digest[j in Columns](A[i, j])", "by_row", "[digest(r) for r in A]"),
    "ordered columns": (
        "[j in Columns] by_column = digest[i in Rows](A[i, j] - B[i, j])",
        "by_column",
        "[digest(c) for c in (A - B).T]",
    ),
    "ordered whole": ("by_row = digest(A)", "by_row", "digest(A)"),
    "visited": ("by_row = weigh(A)", "by_row", "(A.ravel() + 1) @ np.arange(A.size)"),
    "counted": ("by_row = count(A == 0) + 1000 * count[nonzero(A)](B == 0)", "by_row",
                "(A == 0).sum() + 1000 * ((A != 0) & (B == 0)).sum()"),
    "keyed": ("[Rows] by_row = sum[(i, j) in nonzero(A) per j % 41](A)", "by_row",
              "np.bincount(np.arange(67) % 41, A.sum(0))"),
    "gathered": ("[i in Rows] by_row = A[i, (i * i) % 67]", "by_row", "A[np.arange(41), np.arange(41)**2 % 67]"),
    "vectors, transposed": ("[i in Rows, k in Few] Tall = sum[j in Columns](C[j, i] * P[j, k] / 2)", "Tall", "C.T @ P / 2"),
    "masked product": (
        "[i in Rows] by_row = sum[j in Columns where j != i](A[i, j] * P[j, 2])",
        "by_row",
        "(A * (1 - np.eye(41, 67))) @ P[:, 2]",
    ),
    "quotients in a loop": (
        "for k in 0..2 { [j in Columns] by_column = sum[i in Rows](A[i, j] * w[i] / 2^w[i] / (k + P[j, 0]^2)) }",
        "by_column",
        "(w / 2**w) @ A / (1 + P[:, 0]**2)",
    ),
    "quotients by rows": (
        "for k in 0..2 { [j in Columns] by_column = sum[i in Rows](A[i, j] * w[i] / 2^w[i] / (k + 1)) }",
        "by_column",
        "(w / 2**w) @ A / 2",
    ),
    "min-plus": (
        "[j in Columns] by_column = min[i in Rows where A[i, j] != 0](A[i, j] + w[i])",
        "by_column",
        "np.where(A != 0, A + w[:, None], np.inf).min(0)",
    ),
    "sampled product": (
        "[i in Rows, k in Few] Tall = w[i] + k\n[(i, j) in nonzero(A)] M = A - sum[k in Few](Tall[i, k] * P[j, k])",
        "M",
        "(A != 0) * (A - (w[:, None] + np.arange(15)) @ P.T)",
    ),
    "rows scaled by their sums": (
        "[i in Rows, j in Columns] M = A * sum[k in Columns](B[i, k])",
        "M",
        "A * B.sum(1)[:, None]",
    ),
    "rows divided by their sums": (
        "[i in Rows, j in Columns] M = A / (1 + sum[k in Columns](abs(A[i, k])))",
        "M",
        "A / (1 + abs(A).sum(1)[:, None])",
    ),
    "a function that keeps zeros": ("[i in Rows, j in Columns] M = max(abs(A) - abs(w[i]), 0) + log(1 + B^2)", "M",
                                    "np.maximum(abs(A) - abs(w[:, None]), 0) + np.log(1 + B**2)"),
    "one that does not": ("[i in Rows, j in Columns] M = max(A - w[i], 0)", "M", "np.maximum(A - w[:, None], 0)"),
    "with a diagonal": ("[i in Rows, j in Columns] M = if i != j then -A else w[i]", "M", "np.where(np.eye(41, 67), w[:, None], -A)"),
    "divided on both sides": (
        "by_row = 1 + w^2; by_column = 2; [i in Rows, j in Columns] M = A / sqrt(by_row[i] * by_column[j])",
        "M",
        "A / np.sqrt(2 + 2 * w[:, None]**2)",
    ),
    "and by some zeros": ("[i in Rows, j in Columns] M = A / (w[i] * P[j, 0])", "M", "A / np.outer(w, P[:, 0])"),
    "one row": ("by_row = sum[j in Columns](A[7, j] * P[j, 1])", "by_row", "A[7] @ P[:, 1]"),
    "triangles": (
        "by_row = sum[i in Rows, j in Columns, k in Rows](A[i, j] * C[j, k] * B[i, k])",
        "by_row",
        "((A @ C) * B[:, :41]).sum()",
    ),
    "masked matrices": (
        "[i in Rows, j in Columns] M = A * sum[k in Rows](B[i, k] * C[j, k])",
        "M",
        "A * (B[:, :41] @ C.T)",
    ),
    "paths": ("[i in Rows] by_row = sum[j in Columns, k in Rows](A[i, j] * C[j, k] * w[k])", "by_row", "A @ C @ w"),
    "shrinking": (
        "M = A\niterate k in 0..4 { M = if M > k then M - 1 else 0; [i in Rows] by_row += sum[j in Columns](M[i, j]) }",
        "by_row",
        "sum(np.where(A > 2 * k, A - k - 1, 0) for k in range(4)).sum(1)",
    ),
    "changing": ("M = A\niterate k in 0..5 { M = M + f64(k) * B - A }", "M", "10 * B - 4 * A"),
}
# What `explain` says of those that are not plain queries.
WAYS = {
    "gathered": "what it needs of `A`",
    "divided sums": "the product with the transpose of `A`",
    "matrices": "multiply two sparse matrices",
    "triangles": "multiply two sparse matrices",
    "masked matrices": "row by row, only where `A` is nonzero",
    "quotients by rows": "the product with the transpose of `A`",
    "paths": "the product with `C`",
}


def make_inputs(directory, density):
    random = np.random.default_rng(3)
    values = {"w": random.integers(-4, 5, 41) * 1.0, "P": random.integers(-4, 5, (67, 15)) * 1.0}
    for name, array in values.items():
        np.save(directory / name, array)
    for name, shape in ("A", (41, 67)), ("B", (41, 67)), ("C", (67, 41)):
        values[name] = random.integers(-9, 10, shape) * (random.random(shape) < density) * 1.0
        values[name][7] = density * 100 // 1 > 0  # One row is full.
    sparse.save_npz(directory / "A.npz", sparse.csr_matrix(values["A"]))
    sparse.save_npz(directory / "B.npz", sparse.coo_matrix(values["B"]))
    np.save(directory / "C", values["C"])
    return values


@pytest.mark.parametrize("annotation", ["", "sparse"])
@pytest.mark.parametrize("case", CASES)
def test_meaning(tessel, case, annotation):
    statement, name, meaning = CASES[case]
    # Adding 0 hides the signs of zeros, for which many of these would visit every index.
    program = tessel.write(DECLARATIONS.replace("ANNOTATION", annotation) + f"{statement}\noutput {name} = {name} + 0")
    way = WAYS.get(case, "visiting where")
    assert way in tessel("explain", program).stdout
    for density, layouts in (0.02, [(1, 1), (3, 3), (2, 50)]), (0, [(3, 3)]), (0.6, [(2, 2)]):
        values = make_inputs(tessel.directory, density)
        with np.errstate(all="ignore"):
            expected = eval(meaning, {"np": np, "digest": digest, **values})
        for processes, tiles in layouts:
            tessel("run", program, "-n", processes, "--tiles", tiles, "--output", "out")
            found = np.load(tessel.directory / "out" / f"{name}.npy")
            np.testing.assert_allclose(found, np.broadcast_to(expected, found.shape), rtol=1e-13)


def test_bits_depend_only_on_the_tiles(tessel):
    make_inputs(tessel.directory, 0.03)
    program = tessel.write(DECLARATIONS.replace("ANNOTATION", "") + """
        [i in Rows, j in Columns] M = A * sin(w[i]) + B / 3
        [i in Rows, k in Rows] Square = sum[j in Columns](M[i, j] * C[j, k])
        [j in Columns] by_column = variance[i in Rows](M[i, j]) + norm(Square)
        output Square, by_column""")
    for number, options in enumerate([("-n", 1), ("-n", 5), ("-n", 2, "--no-fusion")]):
        tessel("run", program, "--tiles", 12, "--output", f"out{number}", *options)
    assert files_in(tessel.directory / "out0") == files_in(tessel.directory / "out1")
    assert files_in(tessel.directory / "out0") == files_in(tessel.directory / "out2")


@pytest.mark.parametrize("annotation", ["", "sparse"])
def test_twenty_billion_cells_take_the_memory_of_their_nonzeros(tessel, annotation):
    program = tessel.write("""
        region Grid = [0..2000, 0..2500, 0..4000]
        region Sources = [0..1000]
        var field, moved: ANNOTATION [Grid] f64 border 0
        [s in Sources] field[2 * s, 7 * s % 2500, 5] = s + 1
        [s in Sources] field[0, 0, s % 10] += 1
        moved = field@(0, 0, 1) + 2 * field
        let both = moved * field
        print sum(moved), max(both), count(field == 0), min_at(-field).index, mean(field) * size(Grid)
    """.replace("ANNOTATION", annotation))
    printed = tessel("run", program, "-n", 3, "--events", "events").stdout.split()
    where = (1998 * 2500 + 7 * 999 % 2500) * 4000 + 5
    assert list(map(float, printed)) == pytest.approx(
        [3 * 501500 - 100, 2e6, 2e10 - 1009, where, 501500], rel=1e-12)
    assert SANITIZED or events_in(tessel.directory / "events")[-1]["peak_memory_bytes"] < 100e6


@pytest.mark.parametrize("annotation", ["", "sparse"])
def test_a_formula_of_nearly_all_zeros_takes_the_memory_of_its_nonzeros(tessel, annotation):
    program = tessel.write("""
        region Grid = [0..500, 0..500, 0..1000]
        var wire: ANNOTATION [Grid] f64 border 0
        [(i, j, k) in Grid] wire = if i == j and k < 2 then 1.0 + i else 0
        print sum(wire), max(wire * wire@(0, 0, 1))
    """.replace("ANNOTATION", annotation))
    printed = tessel("run", program, "-n", 3, "--events", "events").stdout.split()
    assert list(map(float, printed)) == [500 * 501, 500**2]
    assert SANITIZED or events_in(tessel.directory / "events")[-1]["peak_memory_bytes"] < 100e6


def test_a_vast_matrix_stays_sparse_when_it_is_divided(tessel):
    n = 1_000_000
    matrix = sparse.coo_matrix(([2.0, 6.0, 8.0], ([0, 5, n - 1], [7, 7, 3])), (n, n))
    sparse.save_npz(tessel.directory / "A.npz", matrix)
    program = """
        region Line = [0..?]
        input A: [Line, Line] f64
        var w, y: [Line] f64
        var B: [Line, Line] f64
        [i in Line] w = sum[j in Line](abs(A[i, j]))
        [i in Line, j in Line] B = if w[i] > 0 then A / w[i] else 0
        let C = A / max(A)
        [i in Line] y = sum[j in Line](A[i, j] * w[i] / (w[j] + 2))
        print sum(B), sum(C), sum(y)
    """
    assert tessel("run", tessel.write(program), "-n", 3).stdout == "3 2 52\n"


def test_a_vast_matrix_is_built_and_its_diagonal_used_without_an_annotation(tessel):
    program = tessel.write("""
        region Line = [0..1000000]
        var A: [Line, Line] f64
        [i in Line] A[i, i] = 2
        [i in 1..1000000] A[i, i - 1] = -1
        [i in 0..2000000] A[i div 2, i div 2] += 1
        var x, diagonal: [Line] f64
        [i in Line] diagonal = A[i, i]
        iterate k in 0..2 { [i in Line] x = (4 - sum[j in Line where j != i](A[i, j] * x[j])) / diagonal }
        print sum(x)
    """)
    assert tessel("run", program, "-n", 3).stdout == "1249999.75\n"
    explained = tessel("explain", program, "--input", ".", "-n", 2).stdout
    assert "`A` is sparse, since it is computed from few entries: 1999999 of" in explained
    assert "nonzeros live" in explained


VAST = {
    "[i in Line, j in Line] M = A[j, i] + A": 32,
    "[i in Line, j in Line] M = A + f64(i == j)": 1_000_016,
    "[i in Line, j in Line] M = A / sqrt(x[i] * x[j])": 8,
    "M = if A >= 6 then 1 else 0": 2,
    "M = clamp(A, -3, 3)": 8,
    "M = 0; [(i, j) in nonzero(A)] M[j, i div 2] = A": 16,
    "[(i, j) in nonzero(A)] M[i div 8, j div 8] += A": 16,
    "[i in Line, j in Line] M = sum[k in Line](A[i, k] * A[j, k])": 128,
}


@pytest.mark.parametrize("statement", VAST)
def test_a_vast_result_stays_sparse(tessel, statement):
    n = 1_000_000
    sparse.save_npz(tessel.directory / "A.npz", sparse.coo_matrix(([2.0, 6.0, 8.0], ([0, 5, n - 1], [7, 7, 3])), (n, n)))
    program = f"""
        region Line = [0..?]
        input A: [Line, Line] f64
        var M: [Line, Line] f64
        var x: [Line] f64 = 2
        {statement}
        print sum(M), sum(x)
    """
    assert tessel("run", tessel.write(program), "-n", 3).stdout == f"{VAST[statement]} 2000000\n"


def test_explain_says_why_a_statement_visits_every_index(tessel):
    make_inputs(tessel.directory, 0.02)
    program = tessel.write(DECLARATIONS.replace("ANNOTATION", "") + "M = A + 1\nprint max(M)")
    explained = tessel("explain", program, "--input", ".").stdout
    assert "`M` is dense, since its latest statement visited every index" in explained
    assert "visits every index, since `M` is stored densely" in explained


def test_a_traversal_sends_only_the_elements_that_it_needs_and_plans_once(tessel):
    n = 400_000
    rows = np.arange(n)
    sparse.save_npz(tessel.directory / "A.npz", sparse.coo_matrix((np.ones(n), (rows, (rows % 100) * 4000)), (n, n)))
    program = tessel.write("""
        param trips: int
        region Line = [0..?]
        input A: [Line, Line] f64
        var B: [Line, Line] f64 = A
        var x: [Line] f64 = 1
        iterate k in 0..trips {
          [i in Line, j in Line] B = B * x[j]
          [i in Line] x = min[j in Line where B[i, j] != 0](B[i, j] * x[j])
        }
        print sum(x)
    """)

    def sent(trips):
        tessel("run", program, "-n", 4, "--set", f"trips={trips}", "--events", f"events{trips}")
        return events_in(tessel.directory / f"events{trips}")[-1]["sent_bytes"]

    assert sent(22) - sent(2) < 20 * 16_000  # One copy of x is 3,200,000.
