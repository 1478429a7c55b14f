"""A sparse array means what its dense declaration says, whatever a program does with it."""

import numpy as np
import pytest
import scipy.sparse as sparse



def run(tessel, text, matrix, *options):
    sparse.save_npz(tessel.directory / "A.npz", matrix)
    tessel("run", tessel.write(text), "--input", ".", "--output", "out", *options)
    return lambda name: np.load(tessel.directory / "out" / f"{name}.npy")


@pytest.mark.parametrize("processes", [1, 3])
@pytest.mark.parametrize("element", ["f32", "f64"])
def test_an_operator_can_be_read_shifted_changed_and_written(tessel, processes, element):
    matrix = sparse.random(30, 50, 0.1, "csr", element.replace("f", "float"), random_state=1)
    program = f"""
        region Rows = [0..30]
        region Columns = [0..50]
        input A: [Rows, Columns] {element} border 0
        var shifted: [Rows, Columns] {element}
        var x: [Columns] {element} = 1
        var before, after: [Rows] {element}
        [i in Rows] before = sum[j in Columns](A[i, j] * x[j])
        [Rows, Columns] shifted = A@(1, -2)
        [j in Columns] A[4, j] = 2
        [i in Rows] after = sum[j in Columns](A[i, j] * x[j])
        output before, after, shifted, changed = A
    """
    load = run(tessel, program, matrix, "-n", processes)
    dense = matrix.toarray()
    np.testing.assert_allclose(load("before"), dense.sum(1), rtol=1e-5)
    assert (load("shifted") == np.pad(dense, [(0, 1), (2, 0)])[1:, :-2]).all()
    dense[4] = 2
    np.testing.assert_allclose(load("after"), dense.sum(1), rtol=1e-5)
    assert (load("changed") == dense).all()


def test_a_computed_operator_is_prepared_again_when_it_changes(tessel):
    program = """
        region Line = [0..40]
        input A: [Line, Line] f64
        var B: [Line, Line] f64
        var x: [Line] f64 = 1
        iterate k in 0..4 {
          if k % 2 == 0 { [i in Line, j in Line] B = A[j, i] + f64(k) }
          [i in Line] x = sum[j in Line](B[i, j] * x[j])
        }
        output x
    """
    matrix = sparse.random(40, 40, 0.2, "csr", random_state=2)
    x = np.ones(40)
    for shift in (0, 0, 2, 2):
        x = (matrix.toarray().T + shift) @ x
    np.testing.assert_allclose(run(tessel, program, matrix, "-n", 3)("x"), x, rtol=1e-12)


def test_parts_of_a_vast_array_are_read_and_all_of_it_is_written(tessel):
    program = """
        region Rows = [0..3000000]
        region Columns = [0..2000000]
        input A: [Rows, Columns] f64
        var row: [Columns] f64
        [j in Columns] row = A[2999990, j]
        var corner: [0..1] f64 = A[17, 5] + A[17, 6]
        write A to "copy.npz"
        output row, corner
    """
    matrix = sparse.coo_matrix(([1.0, 2, 3], ([2999990, 2999990, 17], [0, 1999999, 5])), (3000000, 2000000))
    load = run(tessel, program, matrix, "-n", 3)
    assert (load("row") == matrix.getrow(2999990).toarray()[0]).all()
    assert load("corner") == [3]
    assert (sparse.load_npz(tessel.directory / "out" / "copy.npz") != matrix).nnz == 0


@pytest.mark.parametrize("loop", ["put(h, t)", "u = 0.9 * u + h"])
def test_a_few_entries_do_not_make_sparse_what_a_loop_fills(tessel, loop):
    program = tessel.write(f"""
        region Line = [0..500]
        var h, u: [Line, Line] f64
        fn put(inout m: [Line, Line] f64, t: int) {{ [p in Line] m[t, p] = p + t }}
        [t in Line] h[t, t] = 1
        u = 1
        for t in 0..100 {{ {loop} }}
        print sum(h), sum(u)""")
    assert "visiting where" not in tessel("explain", program).stdout


@pytest.mark.parametrize("processes", [1, 3])
def test_reading_block_by_block_gives_the_bits_of_a_dense_copy(tessel, processes):
    """Which of the two runs depends on whether an earlier statement left a copy; a restart drops it."""
    program = tessel.write("""
        param copies = false
        region Map = [0..30, 0..70000]
        var a: sparse [Map] f64
        var whole: dense [Map] f64
        var rows: [0..30] f64
        var columns: [0..70000] f64
        [e in 0..3000] a[e % 30, e * e % 70000] = 1 / f64(e + 1)
        if copies { whole = a + 1 }
        [i in 0..30] rows = sum[j in 0..70000](sqrt(a[i, j] + i + j))
        [j in 0..70000] columns = sum[i in 0..30](sqrt(a[i, j] + i + j))
        var total: [0..1] f64 = sum[(i, j) in Map](sqrt(a + i + j)) + whole[0, 0] * 0
        output rows, columns, total""")
    results = []
    for copies in ("false", "true"):
        tessel("run", program, "-n", processes, "--set", f"copies={copies}", "--output", copies)
        results.append([path.read_bytes() for path in sorted((tessel.directory / copies).glob("*.npy"))])
    assert len(results[0]) == 3 and results[0] == results[1]
