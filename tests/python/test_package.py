"""The Python package."""

import signal
import sys

import numpy as np
import pytest
import scipy.sparse as sp

from support import ROOT, wait_until

sys.path.insert(0, str(ROOT / "python"))
import tessel as package  # noqa: E402

SCALE = """
param factor = 1.0, label: string = "none", shift: (int, f64) = (0, 0.0), loud = false
region Rows = [0..?]
region Columns = [0..?]
input A: [Rows, Columns] f64
var B: [Rows, Columns] f64
[Rows, Columns] B = factor * A
print "{label} {shift.0} {loud}"
output B
"""


@pytest.mark.parametrize("make", [np.asarray, np.asfortranarray, list, sp.csc_matrix, sp.lil_matrix])
def test_arrays_and_matrices_go_in_and_come_out(make):
    matrix = sp.random(20, 30, 0.1, random_state=1).toarray()
    params = {"factor": np.float32(2), "label": "a, \"b\"", "shift": (np.int64(3), 0.5), "loud": True}
    result = package.run(SCALE, {"A": make(matrix)}, params, processes=3)
    np.testing.assert_array_equal(result["B"], 2 * matrix)
    assert result.printed == 'a, "b" 3 true\n' and result.figures["total_s"] > 0


def test_a_file_of_a_program_and_of_an_input_and_a_sparse_output(tmp_path):
    (tmp_path / "scale.tsl").write_text(SCALE)
    sp.save_npz(tmp_path / "kept.npz", sp.eye(5, 6, format="csr"))
    result = package.run(tmp_path / "scale.tsl", {"A": tmp_path / "kept.npz"}, sparse=["B"], tiles=4)
    assert result["B"].format == "csr" and (result["B"] != sp.eye(5, 6)).nnz == 0


def test_a_job_keeps_its_inputs_so_that_the_same_call_can_resume_it(tmp_path):
    options = dict(job=tmp_path / "job", processes=2, simulate_machines=2)
    for _ in range(2):
        assert package.run(SCALE, {"A": sp.eye(3)}, **options)["B"].sum() == 3
    with pytest.raises(package.Mistake, match="`A` differs"):
        package.run(SCALE, {"A": 2 * sp.eye(3)}, **options)


def test_a_mistake_carries_its_diagnostic():
    with pytest.raises(package.Mistake) as caught:
        package.check("let depth = 1\nprint \"{detph}\"")
    assert caught.value.line == 2 and "^^^^^" in caught.value.diagnostic and "depth" in str(caught.value)
    with pytest.raises(package.Mistake, match="expected 2 dimensions"):
        package.run(SCALE, {"A": np.ones(3)})
    with pytest.raises(package.Mistake, match="too deep") as caught:
        package.run('print "so far"\nassert false, "too deep"', interpret=True)
    assert caught.value.printed == "so far\n"


@pytest.mark.parametrize("misspelt", [dict(params={"factr": 2}), dict(inputs={"A": [[1.0]], "C": [1]})])
def test_a_misspelt_name_is_not_ignored(misspelt):
    with pytest.raises(package.Mistake, match="factr|`C`"):
        package.run(SCALE, **{"inputs": {"A": [[1.0]]}, **misspelt})


def test_interrupting_python_alone_ends_the_job(tessel):
    program = 'var x: [0..9] f64\nprint "going"\niterate while sum(x) >= 0 { x += 1 }'
    python = tessel.start_other(sys.executable, "-uc", f"import tessel; tessel.run({program!r}, processes=2, echo=True)",
                                env={"PYTHONPATH": str(ROOT / "python")})
    wait_until(lambda: "going" in python.stdout, "the job's first line", 120)
    python.process.send_signal(signal.SIGINT)
    assert "KeyboardInterrupt" in python.wait(status=None).stderr
    assert not tessel.processes()


def test_the_cell_magic_in_ipython(tessel):
    cells = ["%load_ext tessel",
             "import numpy as np; depth, other, datum = np.arange(4.0), np.ones(4), 10",
             "%%tessel -n 2\nregion Line = [0..?]\ninput depth,\n  other: [Line] f64\nparam unit = max(1, 0), datum = 0.0\n"
             'print "deepest {max(depth):.0f}"\noutput height = datum - unit * depth * other',
             "print('heights', height)",
             "%%tessel\nlet a = 1\nlet b = c"]
    done = tessel.start_other(sys.executable, "-m", "IPython", "--quick", "--colors=NoColor", "-c",
                              f"for cell in {cells!r}: get_ipython().run_cell(cell)",
                              env={"PYTHONPATH": str(ROOT / "python"), "IPYTHONDIR": str(tessel.directory)}).wait()
    assert "deepest 3\nheights [10.  9.  8.  7.]\n" in done.stdout
    assert "3 | let b = c" in done.stdout and "Traceback" not in done.stdout


def test_a_wrong_name_of_an_output_or_of_the_process_count_is_explained():
    with pytest.raises(KeyError, match="no output `A`; it has B"):
        package.run(SCALE, {"A": [[1.0]]})["A"]
    with pytest.raises(TypeError, match="processes"):
        package.run(SCALE, {"A": [[1.0]]}, n=2)


def test_masked_elements_become_nan():
    x = np.ma.masked_equal([1, 2, 3], 2)
    y = package.run("input x: [0..?] f64; output y = x", inputs={"x": x}, interpret=True)["y"]
    np.testing.assert_array_equal(y, [1, np.nan, 3])


def test_an_array_given_as_an_option_is_sent_to_inputs():
    with pytest.raises(TypeError, match="inputs="):
        package.run("input x: [0..?] f64", x=np.ones(3))


def test_an_exception_starts_with_the_error():
    with pytest.raises(package.Mistake, match="^error"):
        package.run("input x: [0..?] f64", inputs={"x": np.ones((3, 3))})


@pytest.mark.parametrize("value", [None, b"cg"])
def test_a_parameter_is_not_set_to_the_name_of_what_is_no_value(value):
    with pytest.raises(package.Mistake, match="the parameter `method` was given"):
        package.run('param method = "cg"\nprint method', params={"method": value})
