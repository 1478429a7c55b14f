"""An array of integers gets a NetCDF variable's values. The stored numbers must be asked for."""
import netCDF4
import numpy as np
import pytest
from copying import assert_reads_as, refusal

FORMATS = ["NETCDF3_64BIT_DATA", "NETCDF4"]


def save(path, format, dtype, stored, fill_value=None, **attributes):
    with netCDF4.Dataset(path, "w", format=format) as file:
        file.createDimension("n", len(stored))
        file.createVariable("v", dtype, ["n"], fill_value=fill_value)[:] = stored
        file["v"].setncatts(attributes)
    return path


@pytest.mark.parametrize("format", FORMATS)
@pytest.mark.parametrize("dtype", ["i2", "i8", "f4"])
def test_scale_and_offset_are_applied(tmp_path, format, dtype):
    path = save(tmp_path / "a.nc", format, dtype, [100, 201], scale_factor=2.0, add_offset=1000.0)
    assert_reads_as(path, np.array([1200, 1402]), "int")
    assert_reads_as(f"{path}:v,stored", np.array([100, 201]), "int")
    assert "array of integers" in refusal(f"{path}:v,stored", [2])
    assert "100.5" in refusal(save(path, format, dtype, [100, 201], scale_factor=0.5), [2], "i32")


@pytest.mark.parametrize("format", FORMATS)
@pytest.mark.parametrize("dtype, element", [("i1", "bool"), ("i4", "i32"), ("i8", "int")])
@pytest.mark.parametrize("mark", [dict(fill_value=0), dict(missing_value=0), dict(valid_min=1)], ids=str)
def test_a_missing_value_is_no_integer(tmp_path, format, dtype, element, mark):
    path = save(tmp_path / "a.nc", format, dtype, [1, 0], **mark)
    assert "one that is missing" in refusal(path, [2], element)
    assert_reads_as(f"{path}:v,stored", np.array([1, 0]), element)


@pytest.mark.parametrize("format", FORMATS)
def test_what_is_not_a_time_is_missing(tmp_path, format):
    assert_reads_as(save(tmp_path / "a.nc", format, "i8", [5, -2**63], units="seconds since 2020-01-01"), np.array([5, np.nan]))


def test_a_job_with_checkpoints_gets_the_stored_numbers_too(tessel):
    save(tessel.directory / "a.nc", "NETCDF4", "i2", [100, 201], scale_factor=2.0)
    program = tessel.write('input a: [0..?] int from "a.nc:v"\ninput b: [0..?] int from "a.nc:v,stored"\nprint sum(a), sum(b)')
    assert tessel("run", program, "-n", 2, "--simulate-machines", 2).stdout == "602 301\n"
