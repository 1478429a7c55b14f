"""Against files that the NetCDF library itself makes and reads."""
import netCDF4
import numpy as np
import pytest
from copying import assert_reads_as, copy, random_array, refusal


def write(path, values, dtype, attributes={}, format="NETCDF4", **storage):
    """The variable `heat`, over an unlimited dimension with coordinates and a fixed one without."""
    with netCDF4.Dataset(path, "w", format=format) as file:
        file.createDimension("time", None)
        file.createDimension("place", values.shape[1])
        file.createVariable("time", "f8", ["time"])[:] = np.arange(len(values))
        heat = file.createVariable("heat", dtype, ["time", "place"], **storage)
        heat.setncatts(attributes)
        heat[:] = values
    return path


@pytest.mark.parametrize("format", ["NETCDF4", "NETCDF4_CLASSIC"])
@pytest.mark.parametrize("storage", [{}, dict(zlib=True, fletcher32=True, chunksizes=(3, 4))])
def test_the_only_variable_that_is_not_a_dimension_needs_no_name(tmp_path, format, storage):
    array = random_array((5, 6), "f4")
    path = write(tmp_path / "x.nc", array, "f4", format=format, **storage)
    assert_reads_as(path, array, "f32")
    assert_reads_as(f"{path}:time", np.arange(5.0))
    assert "expected an array called cold, but found heat, place, time" in refusal(f"{path}:cold", [5, 6])


@pytest.mark.parametrize("dtype, scale, element", [("i2", np.float32, "f32"), ("i2", float, "f64"), ("f4", None, "f32")])
@pytest.mark.parametrize("fill", [-9999, None])
def test_packed_and_missing_values_are_read_as_the_library_reads_them(tmp_path, fill, dtype, scale, element):
    values = np.ma.masked_greater(270 + random_array((5, 6)) / 7, 282)
    attributes = dict(scale_factor=scale(0.01), add_offset=scale(273.15)) if scale else {}
    path = write(tmp_path / "x.nc", values, dtype, attributes, fill_value=fill)
    with netCDF4.Dataset(path) as file:
        assert_reads_as(path, file["heat"][:].filled(np.nan), element)
        file.set_auto_maskandscale(False)
        if dtype == "i2":
            assert_reads_as(path, file["heat"][:], "i32")


def test_the_library_reads_what_is_written(tmp_path):
    array = random_array((5, 6))
    np.save(tmp_path / "x.npy", array)
    for path in tmp_path / "new.nc", write(tmp_path / "old.nc", array, "f4"):
        copy(tmp_path / "x.npy", f"{path}:model", [5, 6])
        with netCDF4.Dataset(path) as file:
            np.testing.assert_array_equal(file["model"][:], array)


def test_netcdf_3_is_refused_with_the_cure(tmp_path):
    path = write(tmp_path / "x.nc", random_array((5, 6)), "f4", format="NETCDF3_CLASSIC")
    assert "nccopy -k nc4" in refusal(path, [5, 6])


@pytest.mark.parametrize("dtype", ["i1", "i2"])
@pytest.mark.parametrize("attributes", [{}, dict(scale_factor=0.5), dict(valid_max=np.int8(-3)), dict(valid_range=np.int8([2, 100]))], ids=str)
def test_unsigned_values_and_valid_ranges_are_read_as_the_library_reads_them(tmp_path, dtype, attributes):
    path = write(tmp_path / "x.nc", np.array([[1, -100, -2, 7, 50]]), dtype, fill_value=7)
    with netCDF4.Dataset(path, "a") as file:
        file["heat"].setncatts({"_Unsigned": "true"} | {name: value if name == "scale_factor" else value.astype(dtype) for name, value in attributes.items()})
    with netCDF4.Dataset(path) as file:
        file.set_auto_mask(False)
        expected = file["heat"][:].astype(float)
    expected[0, {"valid_max": [2, 3], "valid_range": [0, 1, 2, 3]}.get(next(iter(attributes), ""), [3])] = np.nan
    assert_reads_as(path, expected)
    assert_reads_as(path, np.array([[1, -100, -2, 7, 50]], dtype).view("u" + dtype[1]), "i32")


def test_a_dimension_is_not_read_as_zeros(tmp_path):
    path = write(tmp_path / "x.nc", random_array((5, 6)), "f4")
    assert "dimension that has no values" in refusal(f"{path}:place", [6])
