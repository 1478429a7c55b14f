"""Against files that the NetCDF library itself makes and reads."""
import subprocess
import sys

import h5py
import netCDF4
import numpy as np
import pytest
from copying import assert_reads_as, copy, random_array, read, refusal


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
            assert_reads_as(f"{path}:heat,stored", file["heat"][:], "i32")


def test_the_library_reads_what_is_written(tmp_path):
    array = random_array((5, 6))
    np.save(tmp_path / "x.npy", array)
    for path in tmp_path / "new.nc", write(tmp_path / "old.nc", array, "f4"):
        copy(tmp_path / "x.npy", f"{path}:model", [5, 6])
        with netCDF4.Dataset(path) as file:
            np.testing.assert_array_equal(file["model"][:], array)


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
    assert_reads_as(f"{path}:heat,stored", np.array([[1, -100, -2, 7, 50]], dtype).view("u" + dtype[1]), "i32")


def test_a_dimension_is_not_read_as_zeros(tmp_path):
    path = write(tmp_path / "x.nc", random_array((5, 6)), "f4")
    assert "dimension that has no values" in refusal(f"{path}:place", [6])


@pytest.mark.parametrize("dtype", ["i1", "u1", "i2", "u2", "i4", "u4", "i8", "u8", "f4", "f8"])
@pytest.mark.parametrize("fill", [None, False, 3])
def test_the_same_values_are_missing_as_for_the_library(tmp_path, dtype, fill):
    cases = [{}, dict(valid_range=np.float32([2, 4])), dict(valid_min=0, valid_max=3), dict(missing_value=[1, 2])]
    with netCDF4.Dataset(tmp_path / "x.nc", "w") as file:
        file.createDimension("n", 6)
        for number, attributes in enumerate(cases):
            variable = file.createVariable(f"v{number}", dtype, ["n"], fill_value=fill)
            variable[:5] = range(1, 6)
            if fill != 3:
                variable[5] = netCDF4.default_fillvals[dtype]
            variable.setncatts(attributes)
    with netCDF4.Dataset(tmp_path / "x.nc") as file:
        for name in file.variables:
            np.testing.assert_array_equal(read(f"{tmp_path}/x.nc:{name}", [6]), file[name][:].astype("f8").filled(np.nan), name)


def test_large_integers_are_never_rounded(tmp_path):
    path = write(tmp_path / "x.nc", np.array([[2**60 + 1, 5]]), "i8", fill_value=-1)
    assert "1152921504606846977" in refusal(path, [1, 2])
    assert_reads_as(path, np.array([[2**60 + 1, 5]]), "int")
    path = write(tmp_path / "x.nc", np.array([[2**60 + 1, 2**60]]), "i8", fill_value=2**60 + 1)
    assert_reads_as(path, np.array([[np.nan, 2**60]]))


@pytest.mark.parametrize("element", [["int", 2], {"#0": "int", "#1": "int"}], ids=str)
def test_integers_inside_an_element_are_read_as_any_others(tmp_path, element):
    path = write(tmp_path / "x.nc", np.array([[110, 120]]), "i2", dict(scale_factor=10.0, add_offset=100.0))
    assert read(path, [1], element).view("i8").ravel().tolist() == [110, 120]
    assert read(f"{path}:heat,stored", [1], element).view("i8").ravel().tolist() == [1, 2]


def test_a_variable_is_as_long_as_its_unlimited_dimension(tmp_path):
    path = write(tmp_path / "x.nc", random_array((2, 3)), "f4")
    with netCDF4.Dataset(path, "a") as file:
        file.createVariable("longer", "f8", ["time"])[:7] = 1
        file.createVariable("unfilled", "f8", ["time"], fill_value=False)[:1] = 1
    with netCDF4.Dataset(path) as file:
        for name in "heat", "time", "longer":
            assert_reads_as(f"{path}:{name}", file[name][:].astype("f8").filled(np.nan))
    assert "only (1,) written" in refusal(f"{path}:unfilled", [7])


def test_a_coordinate_variable_may_have_further_unlimited_dimensions(tmp_path):
    path = tmp_path / "x.nc"
    with netCDF4.Dataset(path, "w") as file:
        for name in "abc":
            file.createDimension(name, None)
        file.createGroup("g").createDimension("d", None)
        written = {}
        for name, dimensions, shape in ("a", "ab", (2, 5)), ("n", "b", (3,)), ("b", "bc", (1, 2)), ("g/d", "dc", (1, 4)), ("g/m", "ac", (1, 1)):
            written[name] = random_array(shape)
            file.createVariable(name, "f8", list(dimensions))[tuple(map(slice, shape))] = written[name]
    with netCDF4.Dataset(path) as file:
        for name, values in written.items():
            expected = np.full(file[name].shape, np.nan)
            expected[tuple(map(slice, values.shape))] = values
            assert_reads_as(f"{path}:{name}", expected)


def survey(path, format, storage):
    with netCDF4.Dataset(path, "w", format=format) as file:
        for name, length in ("time", None), ("depth", 4), ("bare", 2):
            file.createDimension(name, length)
        for name, dtype, dimensions in [("time", "f4", ["time"]), ("depth", "f4", ["depth"]), ("speed", "f8", ["depth"]), ("other", "f8", ["bare", "depth"]),
                                        ("heat", "i2", ["time", "depth"]), ("flow", "f8", ["time", "depth"])]:
            variable = file.createVariable(name, dtype, dimensions, fill_value=-9, **storage)
            variable.setncatts(dict(units=name, scale_factor=0.5, add_offset=1.0, valid_max=np.array(100, dtype)))
            variable[:] = np.full([len(file.dimensions[dimension]) or 3 for dimension in dimensions], 2.0)
    return path


def contents(path):
    """In a process of its own, since a ruined file crashes the library."""
    code = """import netCDF4, sys
file = netCDF4.Dataset(sys.argv[1])
print(({name: (len(d), d.isunlimited()) for name, d in file.dimensions.items()},
       {name: (v.dimensions, getattr(v, "units", ""), v[:].tolist()) for name, v in file.variables.items()}))"""
    return eval(subprocess.run([sys.executable, "-c", code, path], capture_output=True, check=True).stdout)


@pytest.mark.parametrize("format, storage", [("NETCDF4", {}), ("NETCDF4_CLASSIC", dict(zlib=True))], ids=str)
@pytest.mark.parametrize("name, shape", [("time", [3]), ("depth", [4]), ("bare", [2]), ("speed", [4]), ("heat", [3, 4]), ("flow", [3, 4])], ids=str)
def test_writing_a_variable_changes_only_its_values(tmp_path, format, storage, name, shape):
    path = survey(tmp_path / "y.nc", format, storage)
    dimensions, variables = contents(path)
    array = random_array(shape) + 1000.1
    array.flat[0], array.flat[1] = -9, np.nan if name != "bare" else 0
    np.save(tmp_path / "x.npy", array)
    variables[name] = (*variables.get(name, (("bare",), ""))[:2], np.ma.masked_invalid(array).tolist())
    for _ in range(2):
        copy(tmp_path / "x.npy", f"{path}:{name}", shape, by="entries")
        assert contents(path) == (dimensions, variables)
        assert_reads_as(f"{path}:{name}", array)
    with netCDF4.Dataset(path, "a") as file:
        file["flow"][4] = 5
    assert contents(path)[1]["heat"][2][3:] == [[None] * 4] * 2


def test_a_variable_may_only_grow_along_an_unlimited_dimension(tmp_path):
    path = survey(tmp_path / "y.nc", "NETCDF4", {})
    before = path.read_bytes()
    for name, shape in ("depth", [5]), ("flow", [2, 4]), ("flow", [3, 5]), ("speed", [2, 2]):
        np.save(tmp_path / "x.npy", np.ones(shape))
        assert "has dimensions of the shape" in refusal(tmp_path / "x.npy", shape, target=f"{path}:{name}")
    np.save(tmp_path / "x.npy", np.ones((5, 4)))
    assert "its values or its stored numbers" in refusal(tmp_path / "x.npy", [5, 4], "i32", target=f"{path}:heat")
    assert "anything but real numbers" in refusal(tmp_path / "x.npy", [5, 4], "c64", target=f"{path}:heat")
    assert path.read_bytes() == before
    copy(tmp_path / "x.npy", f"{path}:flow", [5, 4])
    dimensions, variables = contents(path)
    assert dimensions["time"] == (5, True) and variables["flow"][2] == [[1] * 4] * 5


@pytest.mark.parametrize("dtype, element", [("f8", "f64"), ("f4", "f64"), ("i2", "int")])
def test_a_scalar_variable_stays_one(tmp_path, dtype, element):
    path = survey(tmp_path / "y.nc", "NETCDF4", {})
    with netCDF4.Dataset(path, "a") as file:
        file.createDimension("shot", 1)
        file.createVariable("misfit", dtype).units = "s"
    dimensions, variables = contents(path)
    for value in 4, 5:
        np.save(tmp_path / "x.npy", [value])
        copy(tmp_path / "x.npy", f"{path}:misfit", [1], element)
        assert contents(path) == (dimensions, {**variables, "misfit": ((), "s", value)})
        assert_reads_as(f"{path}:misfit", np.array([value]), element)


def test_integers_keep_their_mark_for_missing_values(tmp_path):
    path = write(tmp_path / "x.nc", np.ma.masked_equal([[1, 2]], 2), "i2", fill_value=-9)
    copy(f"{path}:heat,stored", f"{path}:heat", [1, 2], "int")
    assert contents(path)[1]["heat"][2] == [[1, None]]


@pytest.mark.parametrize("dtype, element", [("i1", "i32"), ("u1", "int"), ("i2", "i32"), ("u2", "i32"), ("i4", "i32"), ("i4", "int"), ("u4", "int")])
@pytest.mark.parametrize("attributes", [{}, dict(missing_value=3)], ids=str)
def test_integers_keep_the_default_mark_of_their_old_type(tmp_path, dtype, element, attributes):
    path = write(tmp_path / "x.nc", np.array([[1, netCDF4.default_fillvals[dtype], 3]]), dtype, attributes)
    expected = [[1, None, None if attributes else 3]]
    for _ in range(2):
        copy(f"{path}:heat,stored", f"{path}:heat", [1, 3], element)
        with netCDF4.Dataset(path) as file:
            assert file["heat"][:].tolist() == expected
        assert_reads_as(path, np.array(expected, float))


@pytest.mark.parametrize("dtype, value, attributes, fill", [("u1", 255, {}, False), ("i2", 32769, dict(_Unsigned="true"), None)], ids=str)
def test_a_value_does_not_become_a_mark(tmp_path, dtype, value, attributes, fill):
    path = write(tmp_path / "x.nc", np.array([[1, value]]), dtype, attributes, fill_value=fill)
    copy(path, f"{path}:heat", [1, 2], "int")
    assert contents(path)[1]["heat"][2] == [[1, value]]


@pytest.mark.parametrize("name", ["depth", "line/depth"])
@pytest.mark.parametrize("length", [2, 3])
def test_a_variable_may_have_the_name_of_a_dimension_that_is_not_its_own(tmp_path, name, length):
    with netCDF4.Dataset(tmp_path / "x.nc", "w") as file:
        group = file.createGroup("line") if "/" in name else file
        group.createDimension("depth", 3)
        group.createDimension("station", length)
        group.createVariable("depth", "f8", ["station"])[:] = np.arange(length)
    assert_reads_as(f"{tmp_path}/x.nc:{name}", np.arange(float(length)))
    np.save(tmp_path / "new.npy", np.full(length, 7.0))
    copy(tmp_path / "new.npy", f"{tmp_path}/x.nc:{name}", [length])
    with netCDF4.Dataset(tmp_path / "x.nc") as file:
        assert file[name].dimensions == ("station",) and file[name][:].tolist() == [7] * length


@pytest.mark.filterwarnings("ignore::UserWarning")
@pytest.mark.parametrize("field", ["Pick[2]", "c64[2]", "f32[2][3]", "(int, (int, f64)[2])"])
def test_a_record_that_the_library_cannot_read_does_not_keep_it_from_the_rest(tessel, tmp_path, field):
    write(tmp_path / "y.nc", random_array((5, 6)), "f4")
    source = f'record Pick {{ shot: i32, at: f64 }}\nrecord Gather {{ part: {field}, gain: f64 }}\nvar x: [0..4] Gather\nwrite x to "y.nc"'
    tessel("run", tessel.write(source + '\nread x from "y.nc"'), "--interpret")
    with netCDF4.Dataset(tmp_path / "y.nc") as file:
        assert file["heat"][:].shape == (5, 6)


@pytest.mark.parametrize("is_new", [True, False])
@pytest.mark.parametrize("name", ["Model", "0", "group/model"])
@pytest.mark.parametrize("element, dtype", [("bool", "?"), ("c64", "c8"), ("c128", "c16"), ("Pick", [("at", "f8", 3), ("gain", "c16"), ("shot", "i8")])])
def test_the_library_sees_what_is_not_a_real_number(tessel, tmp_path, is_new, name, element, dtype):
    array = np.ones(4, dtype)
    np.save(tmp_path / "x.npy", array)
    if not is_new:
        write(tmp_path / "y.nc", random_array((5, 6)), "f4")
    head = "record Pick { at: f64[3], gain: c128, shot: int }\n"
    for _ in range(2):
        tessel("run", tessel.write(f'{head}input x: [0..4] {element}\nwrite x to "y.nc:{name}"'), "--interpret")
    with netCDF4.Dataset(tmp_path / "y.nc", "r" if is_new else "a") as file:
        assert file[name][:].tobytes() == array.tobytes()
        assert is_new or file["heat"].shape == (5, 6)
    tessel("run", tessel.write(f'{head}input x: [0..4] {element} from "y.nc:{name}"\noutput y = x'), "--interpret")
    assert (np.load(tmp_path / "y.npy") == array).all()


def with_attributes(path, values, dtype, attributes):
    """Of any type, which NetCDF's own library would partly forbid."""
    write(path, np.array([values]), dtype)
    with h5py.File(path, "a") as file:
        file["heat"].attrs.update(attributes)
    return path


@pytest.mark.parametrize("dtype, values, attributes, missing", [
    *[("f4", [3, -999.9], {name: -999.9}, [1]) for name in ("missing_value", "_FillValue")],
    ("f8", [3, -999.9, float(np.float32(-999.9))], dict(missing_value=np.float32(-999.9)), [1, 2]),
    ("f4", [3, -999.9, 1], dict(missing_value=[1, -999.9, 1e300]), [1, 2]),
    ("f4", [3, -999.9], dict(missing_value="-999.9"), [1]),
    ("f4", [3, 0], dict(missing_value="none"), []),
    ("f4", [0.1, 0.3, 0.4, 0], dict(valid_range=[0.1, 0.3]), [2, 3]),
    ("f8", [0.1, 0.7, 0.8, 0], dict(valid_range=np.float32([0.1, 0.7])), [2, 3]),
    ("f4", [1, 200], dict(valid_range="0, 100"), [1]),
    ("i2", [1, 2, 3, 4], dict(valid_range=[1.5, 3.5]), [0, 3]),
    ("u1", [0, 3, 4], dict(valid_min=-1, valid_max=3), [2]),
    ("i2", [1, 2], dict(valid_max=1e10, missing_value=[1e20, 7.5, 2]), [1]),
    ("i2", [1, -1], dict(_Unsigned="true", missing_value=65535), [1]),
    ("i2", [0, 21, 40, 50], dict(scale_factor=0.5, valid_range=[10.5, 20]), [0, 3]),
], ids=str)
def test_marks_and_ranges_of_another_type_are_obeyed(tmp_path, dtype, values, attributes, missing):
    expected = np.array([values], dtype).astype(float) * attributes.get("scale_factor", 1)
    expected[0, missing] = np.nan
    assert_reads_as(with_attributes(tmp_path / "x.nc", values, dtype, attributes), expected)


@pytest.mark.parametrize("dtype, value, attributes", [
    ("i2", -999, dict(missing_value=-999.9)), ("i2", -1000, dict(_FillValue=-999.9)), ("i1", -1, dict(missing_value=255)),
    ("u2", 65527, dict(missing_value=-9)), ("i2", -9999, dict(missing_value=-999.9, scale_factor=0.1)),
    ("i1", -3, dict(valid_range=np.int16([0, 255]))), ("f4", 1, dict(valid_range=[1, 2, 3])), ("f4", 1, dict(missing_value="9 km")),
], ids=str)
def test_a_mark_in_doubt_is_named(tmp_path, dtype, value, attributes):
    assert next(iter(attributes)) in refusal(with_attributes(tmp_path / "x.nc", [3, value], dtype, attributes), [1, 2])


@pytest.mark.parametrize("name", ["x.h5", "x.npy", "x.sgy", "x.dat", "x.grd", "x"])
@pytest.mark.parametrize("lacks", [[], ["_NCProperties"], ["_NCProperties", "_Netcdf4Dimid", "_Netcdf4Coordinates"]], ids=len)
def test_netcdf_is_unpacked_under_any_name(tmp_path, name, lacks):
    values = np.ma.masked_equal([[3.5, 4.25, 0]], 0)
    path = write(tmp_path / name, values, "i2", dict(scale_factor=0.125, add_offset=4.0), fill_value=-9)
    with h5py.File(path, "a") as file:
        for holder in file, *file.values():
            for mark in set(lacks) & set(holder.attrs):
                del holder.attrs[mark]
    assert_reads_as(f"{path}:heat", values.filled(np.nan))
    if name == "x.h5":
        np.save(tmp_path / "new.npy", np.full((1, 3), 0.1))
        copy(tmp_path / "new.npy", f"{path}:heat", [1, 3])
        assert_reads_as(f"{path}:heat", np.full((1, 3), 0.1))


@pytest.mark.parametrize("name", ["x.h5", "x.nc"])
def test_plain_hdf5_has_no_default_mark(tmp_path, name):
    with h5py.File(tmp_path / name, "w") as file:
        file["x"] = np.uint16([1, 65535])
    assert_reads_as(tmp_path / name, np.array([1.0, 65535]))
