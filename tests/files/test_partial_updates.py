"""Writing back what was read: refused if a part would be lost, and not otherwise."""

import shutil

import h5py
import netCDF4
import numpy as np
import pytest
import segyio


def is_open(name):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=f"journal/bugs/{name}.md")


def run(tessel, text, status=0):
    return tessel("run", tessel.write(text), "-n", 2, status=status)


@pytest.mark.parametrize("before", [
    'input phases: [0..?] int from "t.csv:phase"\nprint size(phases)',
    pytest.param('input a: [0..?] (phase: int, time: f64) from "t.csv"\nwrite a to "t.csv"',
                 marks=is_open("second_reading_lets_a_row_filter_erase_rows")),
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


@pytest.mark.parametrize("name", ["n.npy", pytest.param("n.h5", marks=is_open("tuple_update_erases_an_unread_field"))])
def test_and_a_field_that_a_tuple_would_replace_unread(tessel, tmp_path, name):
    records = np.ones(2, [("x", "f8"), ("y", "f8")])
    np.save(tmp_path / "n.npy", records)
    with h5py.File(tmp_path / "n.h5", "w") as file:
        file["t"] = records
    place = name + ":t" * name.endswith("h5")
    run(tessel, f'input t: [0..?] (x: f64) from "{place}"\nlet pair = (t.x, t.x)\nwrite pair to "{place}"', 1)


@is_open("whole_update_of_aligned_records_is_refused")
@pytest.mark.parametrize("align, element", [(False, "(i32, f64)"), (True, "(x: i32, y: f64)")])
def test_all_of_some_records_may_be_written_back(tessel, tmp_path, align, element):
    np.save(tmp_path / "a.npy", np.array([(1, 2), (3, 4)], np.dtype([("x", "i4"), ("y", "f8")], align=align)))
    run(tessel, f'input t: [0..?] {element} from "a.npy"\nwrite t to "a.npy"')
    assert np.load(tmp_path / "a.npy").tolist() == [(1, 2), (3, 4)]


@is_open("table_with_an_empty_row_cannot_gain_a_column")
def test_a_table_with_an_empty_last_row_may_gain_a_column(tessel):
    table = tessel.write("x,y\n1,2.5\n3,4\n,\n", "t.csv")
    run(tessel, 'input t: [0..?] (x: int, y: f64) from "t.csv"\nlet u = (x = t.x, y = t.y, z = t.y)\nwrite u to "t.csv"')
    assert table.read_text().startswith("x,y,z\n")


@is_open("cube_with_iline_option_cannot_take_a_copys_geometry")
def test_a_cube_with_its_numbers_elsewhere_may_replace_a_copy(tessel, tmp_path):
    segyio.tools.from_array(str(tmp_path / "a.sgy"), np.ones((2, 3, 2), "f4"))
    with segyio.open(tmp_path / "a.sgy", "r+") as file:
        for header in file.header:
            header.update({9: header[189], 21: header[193], 189: 0, 193: 0})
    shutil.copy(tmp_path / "a.sgy", tmp_path / "b.sgy")
    run(tessel, 'input t: [0..?, 0..?, 0..?] f32 from "a.sgy:iline=9,xline=21"\nwrite 2 * t to "b.sgy"')
    with segyio.open(tmp_path / "b.sgy", iline=9, xline=21) as file:
        assert np.all(segyio.tools.cube(file) == 2)


@is_open("written_netcdf_variable_is_read_at_its_old_length")
def test_a_written_variable_is_not_read_at_its_old_length(tessel, tmp_path):
    with netCDF4.Dataset(tmp_path / "m.nc", "w") as file:
        file.createDimension("t", None)
        for name in "ab":
            file.createVariable(name, "f8", ("t",))[:] = [1, 2, 3]
    text = 'var long: [0..5] f64\nvar short: [0..3] f64\nwrite short to "m.nc:b"\nwrite long to "m.nc:a"\n'
    assert run(tessel, text + 'input b: [0..?] f64 from "m.nc:b"\nprint size(b)', None).stdout in ("", "5\n")


@is_open("members_window_crops_its_file")
def test_a_window_that_a_member_read_does_not_crop_its_file(tessel, tmp_path):
    np.save(tmp_path / "a0.npy", np.arange(6.0))
    run(tessel, 'each s in 0..1 {\n  var t: [0..2] f64\n  read t from "a{s}.npy" at 1\n  write t to "a{s}.npy"\n}', None)
    assert np.load(tmp_path / "a0.npy").size == 6
