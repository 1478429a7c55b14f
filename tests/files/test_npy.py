""".npy files, against NumPy."""

import numpy as np
import pytest
from copying import DTYPES, assert_reads_as, copy, random_array, read, refusal


@pytest.fixture
def saved(tmp_path):
    def save(array):
        np.save(tmp_path / "x.npy", array)
        return tmp_path / "x.npy"
    return save


@pytest.mark.parametrize("byte_order", "<>")
@pytest.mark.parametrize("code", "? i1 i2 i4 i8 u1 u2 u4 u8 f2 f4 f8 g c8 c16 G".split())
def test_every_numeric_type(saved, byte_order, code):
    array = random_array((5, 7), np.dtype(code).newbyteorder(byte_order))
    if array.dtype.kind in "ifc":
        array -= 50
    assert_reads_as(saved(array), array.real.astype("f8"))


@pytest.mark.parametrize("order", "CF")
@pytest.mark.parametrize("shape", [(), (0,), (1,), (3, 0), (11,), (5, 1, 7), (4, 3, 2, 5), (3, 70001), (700, 90, 3)])
def test_either_order(saved, order, shape):
    array = np.array(random_array(shape), order=order)
    assert_reads_as(saved(array), array)


@pytest.mark.parametrize("order", "CF")
def test_a_dimension_for_each_factor(saved, order):
    array = random_array((2, 3, 4, 5, 6))
    assert_reads_as(saved(np.array(array.reshape(6, 120), order=order)), array, factors=(2, 3))


@pytest.mark.parametrize("element", DTYPES)
def test_written_bytes_are_numpys(saved, tmp_path, element):
    array = random_array((4, 5), DTYPES[element])
    copy(saved(array), tmp_path / "y.npy", [None, None], element)
    assert (tmp_path / "y.npy").read_bytes() == (tmp_path / "x.npy").read_bytes()


def test_every_half_precision_value(saved):
    array = np.arange(1 << 16, dtype="u2").view("f2")
    np.testing.assert_array_equal(read(saved(array), array.shape, "f32"), array.astype("f4"))


@pytest.mark.parametrize("value, element", [
    (0.1, "f32"), (1e300, "f32"), (2.5, "int"), (np.nan, "int"), (2.0**63, "int"), (2**31, "i32"),
    (2**53 + 1, "f64"), (np.uint64(2**63), "int"), (1 + 1j, "f64"), (0.1j, "c64"), (2, "bool")])
def test_a_conversion_that_loses_anything_is_refused(saved, value, element):
    array = np.zeros(9, np.asarray(value).dtype)
    array[7] = value
    assert "holds exactly" in refusal(saved(array), [9], element)


@pytest.mark.parametrize("order", "<>")
@pytest.mark.parametrize("dtype", ["i2", "i4", "i8", "f4", "f8"])
def test_each_conversion_takes_exactly_the_values_that_fit(saved, dtype, order):
    def holds(kind, value):
        return np.iinfo(kind).min <= value <= np.iinfo(kind).max if kind[0] == "i" else int(np.array(value, kind)) == value

    edges = [value for value in (-2**15, 2**24 + 1, -2**31, 2**31, 2**53 + 1, -2**63, 2**63 - 1) if holds(dtype, value)]
    for element, kind in ("i32", "i4"), ("int", "i8"), ("f32", "f4"), ("f64", "f8"):
        good = [value for value in edges if holds(kind, value)]
        assert read(saved(np.array(good, order + dtype)), [len(good)], element).tolist() == good
        for bad in set(edges) - set(good):
            assert "holds exactly" in refusal(saved(np.array([0, bad], order + dtype)), [2], element)


def test_extreme_values_that_fit_are_kept(saved):
    array = np.array([np.inf, -np.inf, np.nan, 2.0**-149, -0.0])
    assert read(saved(array), [5], "f32").tobytes() == array.astype("f4").tobytes()
    array = np.array([-2**31, 2**31 - 1])
    assert_reads_as(saved(array), array, "i32")


@pytest.mark.parametrize("element, bits", [("f64", "u8"), ("f32", "u4"), ("c128", "u8")])
def test_nans_are_written_canonically(saved, element, bits):
    array = np.full(6, np.iinfo(bits).max - 5, bits).view(DTYPES[element])
    found = read(saved(array), array.shape, element).view(bits)
    assert (found == np.array(np.nan, bits.replace("u", "f")).view(bits)).all()


def test_records_are_matched_by_name(saved):
    stored = np.dtype([("label", "U3"), ("w", ">f4", (2,)), ("id", "i2"), ("at", [("x", "f8")])], align=True)
    array = np.zeros((3, 4), stored)
    array["w"], array["id"], array["at"]["x"] = random_array((3, 4, 2)), random_array((3, 4)), 0.1
    found = read(saved(array), [3, 4], {"id": "i32", "at": {"x": "f64"}, "w": ["f64", 2]})
    assert found.dtype == [("id", "i4"), ("at", [("x", "f8")]), ("w", "f8", (2,))]
    for field in found.dtype.names:
        np.testing.assert_array_equal(found[field], array[field])
    assert "expected records with the fields (depth)" in refusal(saved(array), [3, 4], {"depth": "f64"})


def test_a_field_with_a_title_is_known_by_its_name(saved):
    path = saved(np.array([(1, 2)], [(("Easting", "x"), "f8"), (("Northing", "y"), "f8")]))
    assert read(path, [1], {"y": "f64", "x": "f64"}).tolist() == [(2, 1)]
    assert "found records with the fields (x, y)" in refusal(path, [1])


def test_small_arrays_and_tuples_come_from_further_dimensions(saved):
    array = np.asfortranarray(random_array((6, 3)))
    np.testing.assert_array_equal(read(saved(array), [None], ["f32", 3]), array)
    found = read(saved(array), [None], {"#0": "int", "#1": "int", "#2": "int"})
    assert found.tolist() == [tuple(row) for row in array]


def test_what_is_wrong_is_said(saved, tmp_path):
    assert "expected a file, but found none" in refusal(tmp_path / "none.npy", [3])
    path = saved(random_array((6, 20)))
    assert "expected the shape (6, 4, 4) or (6, 16), but found (6, 20)" in refusal(path, [6, 4, 4], factors=(1, 2))
    assert "expected 1 dimension, but found the shape (6, 20)" in refusal(path, [None])
    assert "cannot give the size" in refusal(path, [6, 4, None], factors=(1, 2))
    whole = path.read_bytes()
    path.write_bytes(whole[:-1])
    assert "truncated: expected 960 bytes of data for the shape (6, 20), but found only 959" in refusal(path, [6, 20])
    for length in (0, 7, 60):
        path.write_bytes(whole[:length])
        assert "truncated" in refusal(path, [6, 20])
    path.write_text("1,2,3,4,5,6,7,8,9")
    assert "expected a .npy file" in refusal(path, [9])
    assert "expected numbers" in refusal(saved(np.array(["a", "b"])), [2])
    assert "expected numbers" in refusal(saved(np.array([None, 1])), [2])


@pytest.mark.parametrize("save", [np.savez, np.savez_compressed])
def test_dense_arrays_in_an_archive(tmp_path, save):
    array = np.asfortranarray(random_array((40, 900)))
    save(tmp_path / "both.npz", first=np.ones(3), second=array)
    assert_reads_as(f"{tmp_path}/both.npz:second", array)
    assert "found first, second" in refusal(tmp_path / "both.npz", [3])


@pytest.mark.parametrize("element", [{"m": [["f64", 2], 2]}, {"m": [["f64", 3], 1]}, {"#0": [["f64", 2], 3], "#1": "int"}, {"#0": ["f64", 6], "#1": "int"}], ids=str)
def test_a_field_of_another_shape_is_refused(tmp_path, element):
    np.save(tmp_path / "x.npy", np.zeros(1, [("m", "f8", (2, 3)), ("id", "i8")]))
    assert "expected records with the fields" in refusal(tmp_path / "x.npy", [1], element)
    assert read(tmp_path / "x.npy", [1], {"m": [["f64", 3], 2]}).shape == (1,)


def test_a_record_inside_a_tuple_is_matched_by_names(tmp_path):
    np.save(tmp_path / "x.npy", np.array([((1, 2), 3)], [("place", [("y", "f8"), ("x", "f8")]), ("id", "i8")]))
    assert read(tmp_path / "x.npy", [1], {"#0": {"x": "f64", "y": "f64"}, "#1": "int"}).tolist() == [((2, 1), 3)]


def test_a_fields_name_may_have_any_quotes(tessel, tmp_path):
    np.save(tmp_path / "t.npy", old := np.ones(2, [("""lat 5'30" N""", "f8"), ("t'", "f8"), ('6"\\', "f8")]))
    tessel("run", tessel.write('input t: [0..?] (f64, f64, f64)\nwrite t to "t.npy"'), "--interpret")
    assert np.load(tmp_path / "t.npy").dtype == old.dtype
