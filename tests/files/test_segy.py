"""SEG-Y files, against segyio."""

import numpy as np
import pytest
import segyio
from copying import assert_reads_as, copy, random_array, read, refusal


@pytest.mark.parametrize("format, dtype", [(1, "f4"), (2, "i4"), (3, "i2"), (5, "f4"), (8, "i1")])
def test_a_cube_or_its_traces(tmp_path, format, dtype):
    cube = (random_array((4, 5, 32)) - 50).astype(dtype)
    segyio.tools.from_array(str(tmp_path / "x.sgy"), cube, format=format)
    assert_reads_as(tmp_path / "x.sgy", cube, "f32")
    assert_reads_as(tmp_path / "x.sgy", cube.reshape(20, 32), "f64")
    assert read(tmp_path / "x.sgy", [None] * 3).shape == cube.shape


@pytest.mark.parametrize("endian", ["big", "little"])
def test_crossline_sorting_and_either_byte_order(tmp_path, endian):
    spec = segyio.spec()
    spec.ilines, spec.xlines, spec.samples = [1, 2, 3], [7, 8], range(10)
    spec.sorting, spec.format, spec.endian = segyio.TraceSortingFormat.CROSSLINE_SORTING, 1, endian
    with segyio.create(tmp_path / "x.sgy", spec) as file:
        for trace in range(6):
            file.header[trace] = {segyio.su.iline: 1 + trace % 3, segyio.su.xline: 7 + trace // 3}
            file.trace[trace] = np.random.default_rng(trace).normal(size=10).astype("f4")
    with segyio.open(tmp_path / "x.sgy", endian=endian) as file:
        assert_reads_as(tmp_path / "x.sgy", segyio.tools.cube(file), "f32")


@pytest.mark.parametrize("by", ["boxes", "entries"])
@pytest.mark.parametrize("shape", [(9,), (6, 9), (3, 4, 9), (3, 4, 2, 9)])
def test_segyio_reads_what_is_written(tmp_path, shape, by):
    array = np.random.default_rng(3).normal(size=shape)
    np.save(tmp_path / "x.npy", array)
    copy(tmp_path / "x.npy", tmp_path / "y.segy", shape, by=by)
    cube = segyio.tools.cube(str(tmp_path / "y.segy"))
    np.testing.assert_array_equal(cube.squeeze(), array.astype("f4"))
    assert_reads_as(tmp_path / "y.segy", array.astype("f4"), "f32")


def test_what_is_wrong_is_said(tmp_path):
    path = tmp_path / "x.sgy"
    segyio.tools.from_array(str(path), random_array((2, 3, 8), "f4"))
    assert "expected the shape (3, 2, 8), but found (2, 3, 8)" in refusal(path, [3, 2, 8])
    assert "SEG-Y holds real numbers" in refusal(path, [6, 8], "c64", target=tmp_path / "y.sgy")
    for length in (-4, 100):
        path.write_bytes(path.read_bytes()[:length])
        assert "truncated" in refusal(path, [6, 8])
    assert [path.name for path in tmp_path.iterdir()] == ["x.sgy"]


def test_ibm_floats_need_not_be_normalised_nor_fit_float32(tmp_path):
    def make(*samples):
        segyio.tools.from_array(str(tmp_path / "x.sgy"), np.zeros((1, len(samples)), "f4"))
        (tmp_path / "x.sgy").write_bytes((tmp_path / "x.sgy").read_bytes()[:3840] + np.array(samples, ">u4").tobytes())
        return tmp_path / "x.sgy"

    for element in "f32", "f64":
        assert_reads_as(make(0x40000000, 0x42010000, 0x46000001, 0xC276A000), np.array([0, 1, 1, -118.625]), element)
    assert_reads_as(make(0x7F100000, 0x00100000), np.array([16.0**62, 16.0**-65]))
    assert "float32 holds exactly" in refusal(tmp_path / "x.sgy", [2], "f32")
    assert_reads_as(make(0x00100000, 0x41100000), np.array([0, 1]), "f32")


@pytest.mark.parametrize("endian", ["big", "little"])
def test_every_trace_header_by_both_its_names(tmp_path, endian):
    fields = {str(field): int(field) for field in segyio.TraceField.enums()}
    sizes = dict(zip(fields, np.diff([*fields.values(), 241])))
    spec = segyio.spec()
    spec.samples, spec.tracecount, spec.format, spec.endian = range(1100), 3, 5, endian
    with segyio.create(tmp_path / "x.sgy", spec) as file:
        file.trace = np.zeros((3, 1100), "f4")
    values = {name: (np.array([1, 2, 3]) + 100 * byte) * (1 if "SAMPLE" in name else -1 if sizes[name] == 2 else -1000) for name, byte in fields.items()}
    with open(tmp_path / "x.sgy", "r+b") as file:
        for trace in range(3):
            file.seek(3600 + trace * (240 + 4400))
            file.write(b"".join(int(values[name][trace]).to_bytes(sizes[name], endian, signed=True) for name in fields))
    for name, byte in fields.items():
        short = next(word for word, place in vars(segyio.su.words).items() if place == byte)
        short = "stas" if short == "stat" else short  # segyio misspells it.
        for spelling in name, short:
            np.testing.assert_array_equal(read(f"{tmp_path}/x.sgy:{spelling}", [None], "int"), values[name], spelling)
    assert "such as sx or SourceX, but found `source_x`" in refusal(f"{tmp_path}/x.sgy:source_x", [3])


def by_hand(path, lengths, fields={}, lines=None, own_counts=None, before=b"", after=b"", places=((189, 4), (193, 4)), extra=None):
    """Trace t has `lengths[t]` samples, all t. `fields` are the binary header's, by their first byte and width."""
    def header(size, values):
        block = bytearray(size)
        for (byte, width), value in values.items():
            block[byte - 1:byte - 1 + width] = value.to_bytes(width, "big", signed=True)
        return block

    contents = header(3600, {(3221, 2): lengths[0], (3225, 2): 5, (3501, 1): 2} | fields) + before
    for t, length in enumerate(lengths):
        inline, crossline = lines[t] if lines else (1, t)
        contents += header(240, {(115, 2): (own_counts or lengths)[t], places[0]: inline, places[1]: crossline})
        contents += (extra[t] if extra else b"") + np.full(length, t, ">f4").tobytes()
    path.write_bytes(contents + after)
    return path


@pytest.mark.parametrize("layout", [
    dict(fields={(3529, 4): 1}, after=bytes(3200)), dict(fields={(3529, 4): -1, (3513, 8): 10}, after=bytes(6400)),
    dict(fields={(3221, 2): 0}), dict(fields={(3221, 2): 40, (3269, 4): 100}), dict(fields={(3521, 8): 4240}, before=bytes(640)),
    dict(fields={(3501, 1): 1, (3507, 4): 9, (3529, 4): 9}), dict(own_counts=[0] * 10), dict(own_counts=[1500] * 10)], ids=lambda layout: str(layout)[:50])
def test_the_headers_say_where_the_traces_are(tmp_path, layout):
    assert_reads_as(by_hand(tmp_path / "x.sgy", [100] * 10, **layout), np.arange(10.0).repeat(100).reshape(10, 100))


@pytest.mark.parametrize("lengths, fields, message", [
    ([100] * 10, {(3507, 4): 1}, "truncated or its traces differ"), ([100] * 10, {(3513, 8): 11}, "the 11 traces"),
    ([100, 90, 110, 100], {}, "but found one of"), ([260] * 5, {(3221, 2): 100}, "but found one of 260")])
def test_a_layout_is_never_guessed(tmp_path, lengths, fields, message):
    assert message in refusal(by_hand(tmp_path / "x.sgy", lengths, fields), [None, None])


@pytest.mark.parametrize("choice, places", [("iline=9,xline=21", [(9, 4), (21, 4)]), ("xline=nhs,iline=221", [(221, 4), (33, 2)])])
@pytest.mark.parametrize("step", [1, -1], ids=["by inline", "by crossline"])
def test_line_numbers_at_named_bytes(tmp_path, choice, places, step):
    lines = [(7 + t // 4, 20 - 2 * (t % 4))[::step] for t in range(12)]
    path = by_hand(tmp_path / "x.sgy", [5] * 12, lines=lines, places=places)
    cube = np.arange(12.0).repeat(5).reshape(3, 4, 5)
    if places[0][0] == 9:
        with segyio.open(path, iline=9, xline=21) as file:
            cube = segyio.tools.cube(file)
    assert_reads_as(f"{path}:{choice}", cube)
    assert_reads_as(f"{path}:ns,{choice}", np.full((3, 4), 5))
    lines[9] = lines[8]
    assert "traces of a cube" in refusal(f"{by_hand(path, [5] * 12, lines=lines, places=places)}:{choice}", [3, 4, 5])
    assert "a byte from 1 to 237" in refusal(f"{path}:iline=238", [3, 4, 5])


def test_extra_trace_headers_are_passed_over(tmp_path):
    def extension(count):
        return bytes(156) + count.to_bytes(2, "big") + bytes(74) + b"SEG00001" + b"\xff" * 240 * (count - 1)

    def file_with(counts):
        return by_hand(tmp_path / "x.sgy", [5] * 4, {(3507, 4): 2}, [divmod(t, 2) for t in range(4)], extra=[*map(extension, counts)])

    assert_reads_as(file_with([2] * 4), np.arange(4.0).repeat(5).reshape(2, 2, 5))
    assert "trace 1 differs" in refusal(file_with([2, 1, 3, 2]), [4, 5])


@pytest.mark.parametrize("shifts", [[0] * 4 + [1] * 4 + [2] * 4, [0] * 4 + [4] * 4 + [8] * 4, [0] * 9 + [1, -1, 0], [0] * 11 + [5]], ids=str)
def test_an_irregular_survey_is_no_cube(tmp_path, shifts):
    path = by_hand(tmp_path / "x.sgy", [5] * 12, lines=[(1 + t // 4, 1 + t % 4 + shifts[t]) for t in range(12)])
    assert "expected the traces of a cube" in refusal(path, [None] * 3)
    assert read(path, [None] * 2).shape == (12, 5)


def test_a_dimension_for_each_region(tmp_path):
    array = random_array((3, 4, 5))
    np.save(tmp_path / "x.npy", array.reshape(3, 20))
    copy(tmp_path / "x.npy", tmp_path / "x.sgy", [3, 20])
    assert_reads_as(tmp_path / "x.sgy", array, factors=(1, 2))


def test_a_sample_is_not_rounded_to_infinity(tmp_path):
    np.save(tmp_path / "x.npy", [1e300])
    assert "too large" in refusal(tmp_path / "x.npy", [1], target=tmp_path / "x.sgy")


@pytest.mark.parametrize("places", [[(1, 1), (1, 1), (1, 2), (1, 3), (1, 3), (1, 2)], [(1, 1), (1, 1), (2, 1), (3, 1), (3, 1), (2, 1)]])
def test_a_single_line_whose_gathers_are_mixed_is_no_cube(tmp_path, places):
    segyio.tools.from_array(str(tmp_path / "x.sgy"), random_array((6, 4), "f4"))
    with segyio.open(tmp_path / "x.sgy", "r+", ignore_geometry=True) as file:
        for trace, (inline, crossline) in enumerate(places):
            file.header[trace] = {segyio.su.iline: inline, segyio.su.xline: crossline, segyio.su.offset: trace % 2}
    assert "expected the traces of a cube" in refusal(tmp_path / "x.sgy", [None] * 4, "f32")
