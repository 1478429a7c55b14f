"""NetCDF-3, against files that the NetCDF library makes and reads."""
import gzip

import netCDF4
import numpy as np
import pytest
from copying import assert_reads_as, random_array, read, refusal

FORMATS = ["NETCDF3_CLASSIC", "NETCDF3_64BIT_OFFSET", "NETCDF3_64BIT_DATA"]


def save(path, format, dtypes, records):
    """A variable of each type, whose slices have odd sizes and whose last row is never written."""
    with netCDF4.Dataset(path, "w", format=format) as file:
        file.title = "odd"
        for name, length in ("time", None if records else 4), ("y", 3), ("x", 5):
            file.createDimension(name, length)
        file.createVariable("x", "f4", ["x"])[:] = range(5)
        for dtype in dtypes:
            variable = file.createVariable(dtype, dtype, ["time", "y", "x"])
            variable[:3] = random_array((3, 3, 5))
            variable[3, :2] = 7
    return path


@pytest.mark.parametrize("format", FORMATS)
@pytest.mark.parametrize("records", [False, True])
def test_every_type_is_read_as_the_library_reads_it(tmp_path, format, records):
    dtypes = ["i1", "i2", "i4", "f4", "f8"] + ["u1", "u2", "u4", "i8", "u8"] * (format == FORMATS[2])
    path = save(tmp_path / "a.nc", format, dtypes, records)
    with netCDF4.Dataset(path) as file:
        for name, variable in file.variables.items():
            assert_reads_as(f"{path}:{name}", variable[:].astype("f8").filled(np.nan))
        assert_reads_as(f"{path}:i2,stored", file["i2"][:].data, "i32")


def test_a_lone_variable_with_records_has_no_padding_and_needs_no_name(tmp_path):
    path = save(tmp_path / "a.nc", FORMATS[0], ["i1"], records=True)
    with netCDF4.Dataset(path) as file:
        expected = file["i1"][:].astype("f8").filled(np.nan)
    whole = path.read_bytes()
    assert_reads_as(path, expected)
    path.write_bytes(whole[:4] + b"\xff" * 4 + whole[8:].removesuffix(b"\0"))  # A stream states no count.
    assert_reads_as(path, expected)
    (tmp_path / "a.nc.gz").write_bytes(gzip.compress(whole))
    assert_reads_as(tmp_path / "a.nc.gz", expected)


def test_packed_values_and_scalars(tmp_path):
    with netCDF4.Dataset(tmp_path / "a.grd", "w", format=FORMATS[0]) as file:
        file.createDimension("n", 4)
        vs = file.createVariable("vs", "i2", ["n"], fill_value=-9)
        vs.setncatts(dict(scale_factor=np.float32(0.01), add_offset=np.float32(4), valid_max=np.int16(100)))
        vs[:] = np.ma.masked_equal([3.5, 4.27, 0, 9], 0)
        file.createVariable("radius", "f8")[...] = 6371
        file.createVariable("label", "S1", ["n"])
    with netCDF4.Dataset(tmp_path / "a.grd") as file:
        assert_reads_as(f"{tmp_path}/a.grd:vs", file["vs"][:].filled(np.nan), "f32")
    assert read(f"{tmp_path}/a.grd:radius", [1]) == [6371]
    assert "found text" in refusal(f"{tmp_path}/a.grd:label", [4])
    assert "label, radius, vs" in refusal(tmp_path / "a.grd", [4])


@pytest.mark.parametrize("records", [False, True])
def test_a_file_that_is_cut_short_is_refused(tmp_path, records):
    path = save(tmp_path / "a.nc", FORMATS[1], ["f4"], records)
    whole = path.read_bytes()
    for length in [*range(4, 200, 7), len(whole) - 1]:
        path.write_bytes(whole[:length])
        assert "truncated" in refusal(path, [4, 3, 5])


@pytest.mark.parametrize("rest", ['print 1\nwrite v to "a.nc:w"', 'for k in 0..2 { write v to "a.nc:w{k}" }\nprint 1'])
def test_a_write_to_it_is_refused_before_the_work(tessel, tmp_path, rest):
    with netCDF4.Dataset(tmp_path / "a.nc", "w", format=FORMATS[0]) as file:
        file.createDimension("n", 4)
        file.createVariable("v", "f8", ["n"])[:] = 1
    result = tessel("run", tessel.write('input v: [0..4] f64 from "a.nc"\n' + rest), status=1)
    assert "nccopy" in result.stderr and result.stdout == ""


def test_a_name_that_was_shortened_in_place(tmp_path):
    path = save(tmp_path / "a.nc", FORMATS[0], ["f4", "f8"], False)
    path.write_bytes(path.read_bytes().replace(b"\2f8\0\0", b"\3f8\0\0"))
    with netCDF4.Dataset(path) as file:
        assert_reads_as(f"{path}:f8", file["f8"][:].filled(np.nan))


@pytest.mark.parametrize("records", [False, True])
def test_variables_that_overlap_are_refused(tmp_path, records):
    path = save(tmp_path / "a.nc", FORMATS[0], ["i4"], records)
    whole = path.read_bytes()
    begin = len(whole) - 4 * 3 * 5 * 4
    path.write_bytes(whole.replace(begin.to_bytes(4, "big"), (begin - 4).to_bytes(4, "big"), 1))
    assert "overlap" in refusal(f"{path}:i4", [4, 3, 5])
