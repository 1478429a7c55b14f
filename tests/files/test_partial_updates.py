"""Writing back what was read: refused if a part would be lost, and not otherwise."""

import shutil
import sys

import h5py
import netCDF4
import numpy as np
import pytest
import segyio

from support import ROOT, TESSEL


def run(tessel, text, status=0):
    return tessel("run", tessel.write(text), "-n", 2, status=status)


@pytest.mark.parametrize("before", [
    'input phases: [0..?] int from "t.csv:phase"\nprint size(phases)',
    'input a: [0..?] (phase: int, time: f64) from "t.csv"\nwrite a to "t.csv"',
], ids=["a column was read", "it was updated"])
def test_rows_that_a_filter_left_out_stay(tessel, before):
    table = tessel.write("phase,time\n1,2.5\n2,4.5\n", "t.csv")
    run(tessel, before + '\ninput p: [0..?] (phase: int, time: f64) from "t.csv:phase=1"\nwrite p to "t.csv"', None)
    assert "4.5" in table.read_text()


@pytest.mark.parametrize("source", ['[0..?] f64 from "a.bin:float64,skip=8"', '[0..2] f64 from "a.bin:float64" at 1'])
def test_so_does_the_rest_of_a_raw_file(tessel, tmp_path, source):
    np.arange(6.0).tofile(tmp_path / "a.bin")
    assert "would be lost" in run(tessel, f'input t: {source}\nwrite t to "a.bin:float64"', 1).stderr
    assert np.fromfile(tmp_path / "a.bin").size == 6


def test_and_an_inner_field(tessel, tmp_path):
    with h5py.File(tmp_path / "n.h5", "w") as file:
        file["t"] = np.ones(2, [("x", "f8"), ("p", [("lat", "f8"), ("lon", "f8")])])
    assert "would be lost" in run(tessel, 'input t: [0..?] (x: f64, p: (lat: f64)) from "n.h5"\nwrite t to "n.h5"', 1).stderr


def test_one_column_keeps_its_remarks(tessel):
    table = tessel.write("1 # noisy\n2\n3\n", "t.csv")
    run(tessel, 'input t: [0..?] f64 from "t.csv"\nwrite t + 1 to "t.csv"')
    assert table.read_text() == "2 # noisy\n3\n4\n"


@pytest.mark.parametrize("name", ["n.npy", "n.h5"])
def test_and_a_field_that_a_tuple_would_replace_unread(tessel, tmp_path, name):
    records = np.ones(2, [("x", "f8"), ("y", "f8")])
    np.save(tmp_path / "n.npy", records)
    with h5py.File(tmp_path / "n.h5", "w") as file:
        file["t"] = records
    place = name + ":t" * name.endswith("h5")
    run(tessel, f'input t: [0..?] (x: f64) from "{place}"\nlet pair = (t.x, t.x)\nwrite pair to "{place}"', 1)


@pytest.mark.parametrize("align, element", [(False, "(i32, f64)"), (True, "(x: i32, y: f64)")])
def test_all_of_some_records_may_be_written_back(tessel, tmp_path, align, element):
    np.save(tmp_path / "a.npy", np.array([(1, 2), (3, 4)], np.dtype([("x", "i4"), ("y", "f8")], align=align)))
    run(tessel, f'input t: [0..?] {element} from "a.npy"\nwrite t to "a.npy"')
    assert np.load(tmp_path / "a.npy").tolist() == [(1, 2), (3, 4)]


def test_a_table_with_an_empty_last_row_may_gain_a_column(tessel):
    table = tessel.write("x,y\n1,2.5\n3,4\n,\n", "t.csv")
    run(tessel, 'input t: [0..?] (x: int, y: f64) from "t.csv"\nlet u = (x = t.x, y = t.y, z = t.y)\nwrite u to "t.csv"')
    assert table.read_text().startswith("x,y,z\n")


def test_a_cube_with_its_numbers_elsewhere_may_replace_a_copy(tessel, tmp_path):
    segyio.tools.from_array(str(tmp_path / "a.sgy"), np.ones((2, 3, 2), "f4"))
    with segyio.open(tmp_path / "a.sgy", "r+") as file:
        for header in file.header:
            header.update({9: header[189], 21: header[193], 189: 0, 193: 0})
    shutil.copy(tmp_path / "a.sgy", tmp_path / "b.sgy")
    run(tessel, 'input t: [0..?, 0..?, 0..?] f32 from "a.sgy:iline=9,xline=21"\nwrite 2 * t to "b.sgy"')
    with segyio.open(tmp_path / "b.sgy", iline=9, xline=21) as file:
        assert np.all(segyio.tools.cube(file) == 2)


def test_a_written_variable_is_not_read_at_its_old_length(tessel, tmp_path):
    with netCDF4.Dataset(tmp_path / "m.nc", "w") as file:
        file.createDimension("t", None)
        for name in "ab":
            file.createVariable(name, "f8", ("t",))[:] = [1, 2, 3]
    text = 'var long: [0..5] f64\nvar short: [0..3] f64\nwrite short to "m.nc:b"\nwrite long to "m.nc:a"\n'
    assert run(tessel, text + 'input b: [0..?] f64 from "m.nc:b"\nprint size(b)').stdout == "5\n"


def test_a_window_that_a_member_read_does_not_crop_its_file(tessel, tmp_path):
    np.save(tmp_path / "a0.npy", np.arange(6.0))
    run(tessel, 'each s in 0..1 {\n  var t: [0..2] f64\n  read t from "a{s}.npy" at 1\n  write t to "a{s}.npy"\n}', None)
    assert np.load(tmp_path / "a0.npy").size == 6


def test_nor_does_one_of_a_dataset_that_stood_in_for_another_name(tessel, tmp_path):
    with h5py.File(tmp_path / "t.h5", "w") as file:
        file["speed"] = np.arange(6.0)
    assert "would be lost" in run(tessel, 'input t: [0..2] f64 from "t.h5" at 1\nwrite t to "t.h5:speed"', 1).stderr


def test_a_file_that_holds_only_the_jobs_own_values_may_be_cropped(tessel, tmp_path):
    run(tessel, 'var a: [0..6] f64\nwrite a to "a.npy"\ninput t: [0..2] f64 from "a.npy" at 1\nwrite t to "a.npy"')
    assert np.load(tmp_path / "a.npy").size == 2


def test_wider_numbers_do_not_take_the_place_of_a_raw_header(tessel, tmp_path):
    np.arange(6, dtype="i2").tofile(tmp_path / "a.bin")
    assert "would be lost" in run(tessel, 'input t: [0..?] f64 from "a.bin:int16,skip=2"\nwrite t to "a.bin:float64"', 1).stderr


def test_a_member_reads_back_a_column_by_the_name_that_it_keeps(tessel):
    tessel.write("time\n1.5\n", "t.csv")
    text = 'input t: [0..?] f64 from "t.csv:time"\neach k in 0..1 {\nwrite t + 1 to "t.csv"\ninput u: [0..?] f64 from "t.csv:time"\nprint u[0]\n}'
    assert run(tessel, text).stdout == "2.5\n"


def test_traces_that_were_read_as_grids_keep_their_headers(tessel, tmp_path):
    segyio.tools.from_array2D(str(tmp_path / "a.sgy"), traces := np.arange(12, dtype="f4").reshape(2, 6), dt=500)
    run(tessel, 'region Grid = [0..2, 0..3]\ninput t: [0..2, Grid] f32 from "a.sgy"\nwrite 2 * t to "a.sgy"')
    with segyio.open(tmp_path / "a.sgy") as file:
        assert np.array_equal(file.trace.raw[:], 2 * traces) and segyio.tools.dt(file) == 500


def test_a_job_that_goes_on_from_its_checkpoint_knows_what_it_left_out(tessel, tmp_path):
    np.save(tmp_path / "a.npy", np.arange(6.0))
    program = tessel.write('tunable steps = 2\ninput t: [0..2] f64 from "a.npy" at 1\n'
                           'iterate k in 0..steps {\nt += 1\nif k == 3 { write t to "a.npy" }\n}')
    command = "run", program, "--simulate-machines", 2, "--job", "job"
    tessel(*command)
    assert "would be lost" in tessel(*command, "--set", "steps=5", status=1).stderr


@pytest.mark.parametrize("name", ["a.sgy", "a.mtx", "a.npz"])
def test_a_window_crops_no_earlier_output(tessel, name):
    tessel("run", tessel.write(f'var a: [0..4, 0..4] f32 = 1\nwrite a to "{name}"'), "--interpret")
    assert "would be lost" in run(tessel, f'input a: [0..2, 0..4] f32 from "{name}" at (1, 0)\nwrite a to "{name}"', 1).stderr


def test_a_resident_job_forgets_what_it_left_out_only_with_the_file(tessel):
    caller = tessel.write("""import numpy, os, tessel
numpy.save("a.npy", numpy.ones(6))
program = 'var t: [0..2] f64\\nfn get() { read t from "a.npy" at 0 }\\nfn put() { write t to "a.npy" }'
with tessel.Job(program, processes=2) as job:
    job.get()
    numpy.save("a.npy", numpy.ones(2))
    job.get()
    job.put()
    numpy.save("a.npy", numpy.ones(5))
    job.get()
    os.remove("a.npy")
    job.put()
    print("replaced", flush=True)
    numpy.save("a.npy", numpy.ones(7))
    job.get()
    os.utime("a.npy", (1e9, 1e9))
    job.put()""", "caller.py")
    done = tessel.start_other(sys.executable, "-B", caller, env={"PYTHONPATH": str(ROOT / "python"), "TESSEL": str(TESSEL)}).wait(status=1)
    assert done.stdout == "replaced\n" and "would be lost" in done.stderr


def test_trace_headers_that_were_read_need_not_be_written_back(tessel, tmp_path):
    segyio.tools.from_array2D(str(tmp_path / "a.sgy"), np.ones((2, 3), "f4"))
    text = 'input h: [0..?] (sx: int, gx: int) from "a.sgy:headers"\ninput t: [0..?, 0..?] f32 from "a.sgy"\nwrite 2 * t to "a.sgy"'
    tessel("run", tessel.write(text), "--interpret")
    assert np.all(segyio.tools.cube(str(tmp_path / "a.sgy")) == 2)


@pytest.mark.parametrize("way", [["--interpret"], ["-n", 2]], ids=str)
def test_a_window_that_was_read_through_an_external_link_does_not_crop_its_dataset(tessel, tmp_path, way):
    with h5py.File(tmp_path / "line.h5", "w") as line, h5py.File(tmp_path / "all.h5", "w") as survey:
        line["speed"], survey["line7"] = np.arange(6.0), h5py.ExternalLink("line.h5", "/speed")
    program = tessel.write('input t: [0..2] f64 from "all.h5:line7" at 1\nwrite t to "line.h5:speed"')
    assert "would be lost" in tessel("run", program, *way, status=1).stderr


def test_two_readings_of_half_the_rows_are_not_one_of_all(tessel):
    tessel.write("phase,time\n1,2.5\n2,4.5\n", "t.csv")
    text = 'input a: [0..1] f64 from "t.csv:time,phase=1"\ninput b: [0..1] int from "t.csv:phase,phase=1"\nvar t: [0..2] (phase: int, time: f64)\nwrite t to "t.csv"'
    assert "would be lost" in tessel("run", tessel.write(text), "--interpret", status=1).stderr


def test_tuples_keep_names_that_no_program_could_spell(tessel, tmp_path):
    np.save(tmp_path / "a.npy", records := np.ones(2, [("t (\u00b5s)", "f8"), ("x'", "f8")]))
    for _ in range(2):
        tessel("run", tessel.write('input t: [0..?] (f64, f64) from "a.npy"\nwrite t to "a.npy"'), "--interpret")
        assert np.load(tmp_path / "a.npy").dtype == records.dtype


@pytest.mark.parametrize("old, program, new", [
    ("event,time\n1,2.5\n", 'input t: [0..?] (time: f64, event: int)\nwrite (t.time, t.event)', None),
    ("station,time\nA,2.5\n", 'input t: [0..?] f64 from "t.csv:time"\nwrite (t, t)', None),
    ("station,time\nA,2.5\n", 'input t: [0..?] f64 from "t.csv:time"\nvar m: [0..1, 0..3] f64\nwrite m', None),
    ("0,1\n1.5,2.5\n", 'input t: [0..?, 0..?] f64 from "t.csv:header=numbers"\nvar m: [0..1, 0..3] f64\nwrite m', None),
    ("event,time\n1,2.5\n", 'input t: [0..?] (event: int, time: f64)\nwrite (t.event, t.time + 1)', "event,time\n1,3.5\n"),
    ("time\n2.5\n", 'input t: [0..?] f64 from "t.csv:time"\nwrite t + 1', "time\n3.5\n"),
    ("x,y\n1,2\n", 'input t: [0..?, 0..?] f64\ninput y: [0..?] f64 from "t.csv:y"\nwrite t / y[0]', "x,y\n0.5,1\n"),
    ("k t\n1 9 # clock wrong\n2 3\n", 'input t: [0..?] (k: int, t: f64)\nwrite t[1..2]', "k t\n2 3\n# was: 1 9 # clock wrong\n"),
    ("k t # by hand\n1 9\n", 'input t: [0..?] (k: int, t: f64)\nwrite (k = t.k, t = t.t, w = t.k)', "k t w # by hand\n1 9 1\n"),
    ("# k t\n1 9\n", 'input t: [0..?] (k: int, t: f64)\nwrite (k = t.k, t = t.t, w = t.k)', "# k t w\n1 9 1\n"),
])
def test_no_name_or_remark_comes_to_stand_by_other_values(tessel, old, program, new):
    table = tessel.write(old, "t.csv")
    done = tessel("run", tessel.write(program + ' to "t.csv"'), "--interpret", status=0 if new else 1)
    assert table.read_text() == (new or old) and (new or "rite to another file" in done.stderr)


def test_a_matlab_file_that_is_named_as_hdf5_is_read_and_written_as_that(tessel, tmp_path):
    with h5py.File(tmp_path / "m.h5", "w", userblock_size=512) as file:
        file["m"] = np.arange(4.0).reshape(2, 2)
        file["m"].attrs["MATLAB_class"] = np.bytes_("double")
    with open(tmp_path / "m.h5", "r+b") as file:
        file.write(b"MATLAB 7.3 MAT-file".ljust(116) + bytes(8) + b"\0\2IM")
    tessel("run", tessel.write('input m: [0..2, 0..2] f64\nwrite m + 1 to "m.h5:m"'), "--interpret")
    with h5py.File(tmp_path / "m.h5") as file:
        assert file["m"][:].tolist() == [[1, 2], [3, 4]]


def test_the_later_arrays_of_an_npy_file_stay(tessel, tmp_path):
    with open(tmp_path / "m.npy", "wb") as file:
        np.save(file, np.ones(3))
        np.save(file, np.arange(5))
    assert "would be lost" in tessel("run", tessel.write("input m: [0..?] f64\noutput m"), "--interpret", status=1).stderr


def test_an_archive_with_the_wrong_ending_keeps_its_other_arrays(tessel, tmp_path):
    with open(tmp_path / "m.npy", "wb") as file:
        np.savez(file, m=np.ones(3), other=np.ones(2))
    assert "would be lost" in tessel("run", tessel.write("input m: [0..?] f64\noutput m"), "--interpret", status=1).stderr
