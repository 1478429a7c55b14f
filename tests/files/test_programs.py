"""Files as whole programs use them, on several processes."""
import os
import signal

import h5py
import numpy as np
import pytest
import segyio
import scipy.io
import scipy.sparse as sp
import segyio

from support import SANITIZED, events_in, files_in


def save_hdf5(path, array):
    with h5py.File(path, "w") as file:
        file.create_dataset("a", data=array, compression="gzip")


def load_hdf5(path):
    with h5py.File(path) as file:
        return file["b"][:]


FORMATS = {
    "npy": (lambda path, array: np.save(path, np.asfortranarray(array)), np.load),
    "npz": (lambda path, array: sp.save_npz(path, sp.csc_matrix(array)), lambda path: sp.load_npz(path).toarray()),
    "mtx": (lambda path, array: scipy.io.mmwrite(path, sp.coo_matrix(array)), lambda path: scipy.io.mmread(path).toarray()),
    "h5": (save_hdf5, load_hdf5),
    "sgy": (segyio.tools.from_array, lambda path: segyio.tools.cube(path).squeeze()),
}


@pytest.mark.parametrize("density", [0.05, 1])
@pytest.mark.parametrize("ending", FORMATS)
def test_each_format_in_and_out(tessel, ending, density):
    save, load = FORMATS[ending]
    array = np.round(100 * sp.random(90, 70, density, random_state=1).toarray()).astype("f4")
    save(f"{tessel.directory}/a.{ending}", array)
    program = tessel.write("region R = [0..?, 0..?]\ninput a: [R] f64\noutput b = 2 * a")
    for layout in (["--interpret"], ["-n", 3, "--tiles", 14]):
        tessel("run", program, *layout, "--bind", f"b=b.{ending}")
        np.testing.assert_array_equal(load(f"{tessel.directory}/b.{ending}"), 2 * array)
        os.remove(f"{tessel.directory}/b.{ending}")


@pytest.mark.parametrize("damage, message", [
    (lambda path: path.unlink(), "is missing"),
    (lambda path: path.write_bytes(path.read_bytes()[:-8]), "truncated"),
    (lambda path: np.save(path, np.ones(99)), "expected the shape (100,), but found (99,)")])
def test_a_bad_input_gets_one_message(tessel, damage, message):
    np.save(tessel.directory / "a.npy", np.ones(100))
    damage(tessel.directory / "a.npy")
    said = tessel("run", tessel.write("input a: [0..100] f64\noutput b = a"), "-n", 5, status=1).stderr
    assert said.count(message) == 1 and f"{tessel.directory}/a." in said
    assert not (tessel.directory / "b.npy").exists()


@pytest.mark.parametrize("options, message", [
    (["--bind", "y=y.npy"], "no input or output `y`; it has x"),
    (["--bind", "x=x.xlsx"], "ends in one of .npy"),
    (["--output", "program.tsl/out"], "Not a directory")])
def test_a_bad_output_is_refused_before_the_work_is_done(tessel, options, message):
    done = tessel("run", tessel.write('var x: [0..3] f64\nprint "working"\noutput x'), *options, status=1)
    assert message in done.stderr and not done.stdout


def test_records_and_small_arrays(tessel):
    picks = np.array([(i % 2, 0.5 * i, "name") for i in range(9)], [("used", "?"), ("time", "f4"), ("station", "U4")])
    np.save(tessel.directory / "picks.npy", picks)
    np.save(tessel.directory / "places.npy", np.arange(27).reshape(9, 3))
    program = tessel.write("""record Pick { used: bool, time: f64 }
        region R = [0..?]
        input picks: [R] Pick
        input places: [R] f64[3]
        fn last(v: f64[3]) -> f64 = v[2]
        [R where picks.used] picks = Pick(true, picks.time + last(places))
        output moved = picks, same = places""")
    for layout in (["--interpret"], ["-n", 4]):
        tessel("run", program, *layout)
        assert np.load(tessel.directory / "moved.npy").tolist() == [(i % 2, 0.5 * i + i % 2 * (3 * i + 2)) for i in range(9)]
        assert (np.load(tessel.directory / "same.npy") == np.arange(27).reshape(9, 3)).all()


# Each trip reads what an earlier trip wrote, and soon overwrites it. Any stale read changes the answer.
READS_BACK = """
param name: string, trips = 1000
region R = [0..1000]
var x, y: [R] int
[i in R] x = i
write x to "{name}"
iterate k in 0..trips {
  read y from "{name}"
  [R] x = (31 * x + y + k) % 1000003
  if k % 2 == 1 { write x to "{name}" }
}
output x
"""


@pytest.mark.parametrize("name", ["scratch.npy", "scratch.h5:a"])
def test_a_file_that_the_job_wrote_is_read_as_it_was_after_a_recovery(tessel, name):
    if SANITIZED and ".h5" in name:
        pytest.skip("it starts 1,500 processes for HDF5, and a sanitized one is slow to start")
    run = ["run", tessel.write(READS_BACK), "--set", f"name={name}"]
    tessel(*run, "--interpret", "--output", "expected")
    job = tessel.start(*run, "-n", 4, "--simulate-machines", 2, "--job", "job", "--output", "found", "--events", "events")
    for iteration in (20, 130):
        job.wait_for_event(tessel.directory / "events", "saved", lambda event: event["iteration"] >= iteration)
        os.kill(tessel.status("job")["machines"][0]["workers"][0]["pid"], signal.SIGKILL)
    job.wait()
    assert len(events_in(tessel.directory / "events", "resumed")) == 2
    assert sorted(os.listdir(tessel.directory / "found")) == [name.split(":")[0], "x.npy"]
    assert files_in(tessel.directory / "found") == files_in(tessel.directory / "expected")


PRODUCT = """
region Rays = [0..?]
region Cells = [0..?]
input G: [Rays, Cells] f64
input d: [Rays] f64
print d
"""


@pytest.mark.parametrize("how", [["-np", 2], ["--interpret"]], ids=str)
def test_a_wrong_shape_names_the_input_that_gave_the_size(tessel, tmp_path, how):
    np.save(tmp_path / "G.npy", np.ones((20, 50)))
    np.save(tmp_path / "d.npy", np.ones(50))
    said = tessel("run", tessel.write(PRODUCT), *how, status=1).stderr
    assert "but found (50,). The size 20 is the number of rows of `G`; is `G` transposed?" in said


@pytest.mark.parametrize("shape", [(4, 1), (1, 4)])
@pytest.mark.parametrize("ending", ["npy", "h5"])
def test_one_row_or_column_is_a_vector(tessel, tmp_path, shape, ending):
    np.save(tmp_path / "d.npy", np.arange(4.0).reshape(shape))
    with h5py.File(tmp_path / "d.h5", "w") as file:
        file["d"] = np.load(tmp_path / "d.npy")
    program = tessel.write("input d: [0..?] f64\nprint d")
    assert tessel("run", program, "-n", 3, "--bind", f"d=d.{ending}").stdout == "[0 1 2 3]\n"


@pytest.mark.parametrize("how", [["-n", 2], ["--interpret"]], ids=str)
def test_a_missing_dataset_is_not_filled_from_another(tessel, tmp_path, how):
    for name in "model.h5", "vs.h5":
        with h5py.File(tmp_path / name, "w") as file:
            file["vp"] = np.full(3, 6000.0)
    np.savez(tmp_path / "model.npz", vp=np.ones(3))
    for ending in "h5", "npz":
        program = tessel.write(f'input vp, vs: [0..3] f64 from "model.{ending}"\nprint vp, vs')
        assert "expected an array called vs, but found vp" in tessel("run", program, *how, status=1).stderr
    program = tessel.write("input vp, vs: [0..3] f64\nprint sum(vp + vs)")
    tessel("run", program, *how, "--bind", "vp=model.h5", "--bind", "vs=model.h5", status=1)
    assert "vs.h5:vp" in tessel("run", program, *how, "--bind", "vp=model.h5", status=1).stderr
    with h5py.File(tmp_path / "vs.h5", "a") as file:
        file.move("vp", "speed")
    assert tessel("run", program, *how, "--bind", "vp=model.h5").stdout == "36000\n"  # vs.h5 is named for vs.


def test_a_virtual_dataset_without_its_source_is_not_read_as_zeros(tessel, tmp_path):
    layout = h5py.VirtualLayout((3,), "f8")
    layout[:] = h5py.VirtualSource("part.h5", "x", (3,))
    with h5py.File(tmp_path / "a.h5", "w") as file:
        file.create_virtual_dataset("a", layout)
    assert "expected part.h5:x" in tessel("run", tessel.write("input a: [0..3] f64\nprint a"), status=1).stderr


@pytest.mark.parametrize("how", [["-n", 3], ["--interpret"]], ids=str)
def test_trace_headers_fill_records_and_cubes(tessel, tmp_path, how):
    segyio.tools.from_array(str(tmp_path / "a.sgy"), np.ones((2, 3, 5), "f4"), dt=2000)
    program = tessel.write("""record Header { iline: int, CROSSLINE_3D: i32, dt: f64 }
        input headers: [0..?] Header from "a.sgy:headers"
        input lines: [0..?, 0..?] int from "a.sgy:xline"
        print headers[5], shape(lines), lines[1, 1]""")
    assert tessel("run", program, *how).stdout == "Header{iline = 2, CROSSLINE_3D = 3, dt = 2000} (2, 3) 2\n"


@pytest.mark.parametrize("element, path, problem", [
    ("f64", "x.bin", "NumPy's name for its type"), ("f64", "x.bin:float32", "expected an array of float32"),
    ("f64", "x.bin:float64,fortran", "row-major"), ("f64", "x.npz:x", "only an HDF5 file"),
    ("c64", "x.sgy", "SEG-Y holds real numbers"), ("f64[2]", "x.mtx", "a sparse matrix holds numbers")])
@pytest.mark.parametrize("is_bound", [False, True])
def test_a_format_that_cannot_hold_an_output_is_refused_before_the_work(tessel, element, path, problem, is_bound):
    program = tessel.write(f'var x: [0..2, 0..3] {element}\nprint "weeks of work"\n' + ("output x" if is_bound else f'write x to "{path}"'))
    result = tessel("run", program, *["--bind", f"x={path}"] * is_bound, status=1)
    assert problem in result.stderr and result.stdout == ""


def test_a_job_that_saves_may_bind_an_input_to_a_file_that_it_writes_first(tessel):
    program = tessel.write("var first: [0..4] f64 = 2\noutput first\ninput second: [0..4] f64\nprint sum(second)")
    assert tessel("run", program, "-n", 2, "--simulate-machines", 2, "--bind", "input:second=first.npy").stdout == "8\n"


@pytest.mark.parametrize("how", [["--interpret"], ["-n", 3]])
def test_a_vector_of_cells_is_read_for_a_grid(tessel, tmp_path, how):
    program = tessel.write("region Grid = [0..3, 0..4]\ninput model: [Grid] f64\noutput same = model")
    np.save(tmp_path / "model.npy", np.arange(12.0))
    tessel("run", program, *how)
    assert np.array_equal(np.load(tmp_path / "same.npy"), np.arange(12.0).reshape(3, 4))
    product = tessel.write("input model: [0..3, 0..4] f64\nvar y: [0..3] f64\n[i in 0..3] y = sum[j in 0..4](model[i, j] * j)\nprint y", "product.tsl")
    assert tessel("run", product, *how).stdout == "[14 38 62]\n"
    np.save(tmp_path / "model.npy", np.arange(11.0))
    assert "(3, 4) or (12,), but found (11,)" in tessel("run", program, *how, status=1).stderr
