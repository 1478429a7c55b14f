"""A write keeps all else that its file held and states nothing false, or is refused and leaves the file as it was."""

import random

import h5py
import netCDF4
import numpy as np
import pytest
import scipy.io
import scipy.sparse
import segyio
from copying import copy, refusal

WAYS = pytest.mark.parametrize("way", [["--interpret"], ["-n", 2], ["--simulate-machines", 2]], ids=str)
FIELD = segyio.TraceField


def put(target, values, element="f64"):
    """Writes with the library alone, which is quick."""
    source = str(target).split(":")[0] + ".new.npy"
    np.save(source, values)
    copy(source, target, np.shape(values), element)


def refusal_of(target, values, element="f64"):
    source = str(target).split(":")[0] + ".new.npy"
    np.save(source, values)
    return refusal(source, np.shape(values), element, target=target)


def make_segy(path, values, chance):
    spec = segyio.spec()
    spec.samples, spec.tracecount = np.arange(values.shape[1]) * chance.choice([0.5, 2]), len(values)
    spec.format, spec.endian, spec.ext_headers = chance.choice([(1, "big", 0), (2, "big", 1), (5, "big", 1), (2, "little", 0), (5, "little", 0)])
    with segyio.create(str(path), spec) as file:
        for k, trace in enumerate(values):
            file.header[k] = {field: chance.randrange(9999) for field in (FIELD.SourceX, FIELD.GroupY, FIELD.offset, FIELD.DelayRecordingTime)}
            file.trace[k] = trace.astype(file.dtype)

    def look():
        with segyio.open(path, ignore_geometry=True, endian=spec.endian) as file:
            binary = {**file.bin, segyio.BinField.Format: 0}
            return file.trace.raw[:], ([dict(header) for header in file.header], binary, [bytes(text) for text in file.text])

    return look


def make_hdf5(path, values, chance):
    with h5py.File(path, "w", userblock_size=chance.choice([0, 512])) as file:
        file.create_dataset("vp", data=values.astype(chance.choice(["f8", ">f4", "i2"])), compression=chance.choice([None, "gzip"]))
        file["vp"].attrs["units"], file.attrs["survey"], file["line/vs"] = "m/s", 7, values / 2
        file["start"] = chance.choice([file["vp"], values])
        file["latest"] = h5py.SoftLink("/vp")
        file["line/first"] = h5py.SoftLink(chance.choice(["/start", "vs"]))

    def look():
        with h5py.File(path) as file:
            assert file["latest"] == file["vp"]
            return file["vp"][:], ([file[name][:].tolist() for name in ("start", "line/vs", "line/first")], dict(file["vp"].attrs), dict(file.attrs))

    return look


def make_netcdf(path, values, chance):
    with netCDF4.Dataset(path, "w", format=chance.choice(["NETCDF4", "NETCDF4", "NETCDF4_CLASSIC", "NETCDF3_CLASSIC"])) as file:
        file.createDimension("lon", values.shape[1])
        file.createDimension("lat", chance.choice([len(values), None]))
        file.createVariable("lon", "f4", ["lon"])[:] = np.arange(values.shape[1])
        for name in chance.sample(["vp", "vs"], 2):
            variable = file.createVariable(name, chance.choice(["f4", "f8", "i2"]), ["lat", "lon"], fill_value=chance.choice([None, -9]))
            variable.setncatts({"units": "m/s", **chance.choice([{}, {"scale_factor": 0.5}, {"valid_max": variable.dtype.type(99)}])})
            variable[:] = values

    def look():
        with netCDF4.Dataset(path) as file:
            return file["vp"][:].filled(-1), (file["vs"][:].tolist(), str(file["vs"]), file["lon"][:].tolist(), file["vp"].dimensions, file["vp"].units)

    return look


def make_npz(path, values, chance):
    if chance.randrange(2):
        chance.choice([np.savez, np.savez_compressed])(path, vp=values, vs=values / 2)
        return lambda: (np.load(path)["vp"], np.load(path)["vs"].tolist())
    scipy.sparse.save_npz(path, scipy.sparse.csr_matrix(values).asformat(chance.choice(["csr", "csc", "coo"])))
    return lambda: (scipy.sparse.load_npz(path).toarray(), None)


def make_npy(path, values, chance):
    np.save(path, np.asarray(values, chance.choice(["f8", ">i4"]), order=chance.choice("CF")))
    return lambda: (np.load(path), None)


def make_table(path, values, chance):
    separator = {".csv": ",", ".tsv": "\t", ".txt": " "}[path.suffix]
    header = chance.choice(["", "Speeds in m/s", separator.join("abcde"[: values.shape[1]])])
    np.savetxt(path, values, "%g", separator, header=header, comments="# " if "/" in header else "")
    return lambda: (np.loadtxt(path, delimiter=separator, skiprows=len(header[:1])), path.read_text()[: len(header)])


def make_matrix_market(path, values, chance):
    scipy.io.mmwrite(path, chance.choice([values, scipy.sparse.coo_matrix(values)]), comment="rays of May\nin km")
    return lambda: (scipy.sparse.coo_matrix(scipy.io.mmread(path)).toarray(), path.read_text().splitlines()[1:3])


MAKERS = {"mtx": make_matrix_market, "sgy": make_segy, "h5": make_hdf5, "nc": make_netcdf, "npz": make_npz, "npy": make_npy, "csv": make_table,
          "tsv": make_table, "txt": make_table}


@pytest.mark.parametrize("ending", MAKERS)
def test_its_own_library_finds_the_new_values_and_all_else_unchanged(tessel, tmp_path, ending):
    program = tessel.write('param path = ""\ninput vp: [0..?, 0..?] f64 from path\nvp = 3 * vp + 0.5\nwrite vp to path\nread vp from path\nprint sum(vp)')
    updated = 0
    for seed in range(24):
        chance, path = random.Random(seed), tmp_path / f"m{seed}.{ending}"
        values = np.random.default_rng(seed).integers(1, 49, (chance.randint(2, 4), chance.randint(2, 4))).astype(float)
        look = MAKERS[ending](path, values, chance)
        before, rest = path.read_bytes(), look()[1]
        run = tessel("run", program, "--set", f"path={path.name}", *(["-n", 2] if seed % 3 == 0 else ["--interpret"]), status=None)
        if run.returncode != 0:
            assert run.returncode == 1 and f"cannot write {path}" in run.stderr and path.read_bytes() == before, (seed, run.stderr)
            continue
        updated += 1
        assert np.array_equal(look()[0], 3 * values + 0.5) and look()[1] == rest, seed
        assert float(run.stdout) == (3 * values + 0.5).sum(), seed
    assert updated >= {"nc": 12, "npz": 6}.get(ending, 24)


@pytest.mark.parametrize("name", ["m.mat", "m.su", "m.sac", "m.mseed", "m.npy.gz", "m.csv.gz"])
def test_a_format_that_is_only_read_is_never_written_over(tmp_path, name):
    (tmp_path / name).write_text("the user's own")
    assert refusal_of(tmp_path / name, [1.0]) and (tmp_path / name).read_text() == "the user's own"


def test_a_raw_file_is_updated_unless_it_has_other_bytes(tessel, tmp_path):
    program = tessel.write('param kind = "", rest = ""\ninput v: [0..?] f64 from "m.bin:{kind}{rest}"\nwrite v + 1 to "m.bin:{kind}"')
    for seed in range(12):
        chance = random.Random(seed)
        (order, word), before, after = chance.choice([("<", ""), (">", ",big")]), chance.choice([0, 0, 3, 16]), chance.choice([0, 0, 5])
        values = np.arange(1, chance.randint(2, 9)).astype(order + "f8")
        (tmp_path / "m.bin").write_bytes(old := b"h" * before + values.tobytes() + b"t" * after)
        tessel("run", program, "--interpret", "--set", f"kind=float64{word}", "--set", f"rest=,skip={before},trailing={after}", status=min(1, before + after))
        assert (tmp_path / "m.bin").read_bytes() == (old if before + after else (values + 1).astype(values.dtype).tobytes())


@WAYS
def test_a_second_array_does_not_take_the_place_of_the_first_in_an_npz(tessel, way):
    program = tessel.write('var vp, vs: [0..3] f64\nfor k in 0..1 { write vp to "m{k}.npz"; write vp to "m{k}.npz"; write vs to "./m{k}.npz" }')
    assert "`vs` would take the place of `vp`" in tessel("run", program, *way, status=1).stderr


@pytest.mark.parametrize("text, options, why", [
    ('write a to "old.npz"', [], "holds the arrays vp, vs"),
    ('write a to "new.npz"\nwrite b to "new.npz"', [], "would take the place"),
    ("output a\noutput b", ["--bind", "a=x.npy", "--bind", "b=./x.npy"], "would take the place"),
    ("output a\noutput b", ["--bind", "a=b.npy"], "would take the place"),
    ('write a to "old.dat:float64"', [], "it is an HDF5"),
])
def test_a_write_that_would_lose_an_array_is_refused_before_the_work(tessel, tmp_path, text, options, why):
    np.savez(tmp_path / "old.npz", vp=[1], vs=[2])
    h5py.File(tmp_path / "old.dat", "w").close()
    run = tessel("run", tessel.write("var a, b: [0..3] f64\nprint 1\n" + text), *options, status=1)
    assert why in run.stderr and not run.stdout


@WAYS
@pytest.mark.parametrize("name", ["picks.csv", "numbers.csv", "picks.npy", "picks.h5"])
def test_columns_that_were_not_read_are_not_lost(tessel, tmp_path, way, name):
    (tmp_path / "picks.csv").write_text("station,time\nANMO,1.5\n")
    (tmp_path / "numbers.csv").write_text("event,time\n7,1.5\n")
    np.save(tmp_path / "picks.npy", picks := np.ones(1, [("station", "S4"), ("time", "f8")]))
    with h5py.File(tmp_path / "picks.h5", "w") as file:
        file["picks"] = picks
    before = (tmp_path / name).read_bytes()
    program = tessel.write('param path = ""\ninput picks: [0..?] (time: f64) from path\nwrite picks to path')
    assert "only some of its columns" in tessel("run", program, "--set", f"path={name}", *way, status=1).stderr
    assert (tmp_path / name).read_bytes() == before


@pytest.mark.parametrize("before, after", [
    ("time,event\n1.5,7\n", "time,event\n2.5,7\n"),
    ("2020 survey\ntime,event\n(ms),(-)\n0,1\n", "2020 survey\ntime,event\n(ms),(-)\n1,1\n"),
    ("event,time\n", "event,time\n"),
    ("Picks of May\nEvent;Time (s)\n7;1,5\n# doubtful\n8;2\n# end", "Picks of May\nEvent;Time (s)\n7;2,5\n# doubtful\n8;3\n# end\n"),
])
def test_a_table_that_was_read_whole_keeps_its_titles_and_comments(tessel, tmp_path, before, after):
    (tmp_path / "picks.csv").write_text(before)
    tessel("run", tessel.write('input picks: [0..?] (event: int, time: f64)\npicks.time += 1\nwrite picks to "picks.csv"'), "--interpret")
    assert (tmp_path / "picks.csv").read_text() == after


@pytest.mark.parametrize("way", [["--interpret"], ["-n", 2]], ids=str)
@pytest.mark.parametrize("before, reading, written, after", [
    ("x,y\n1,2\n", '[0..?] (x: f64, y: f64) from "t.csv"', "(z = t.x + 2, x = t.x, y = t.y)", "x,y,z\n1,2,3\n"),
    ("1\n\n3\n", '[0..?] f64 from "t.csv:empty_rows=nan"', "2 * t", "2\nnan\n6\n"),
    ("x;y\n1,5;2,0625\n", '[0..?, 0..?] f64 from "t.csv"', "2 * t", "x;y\n3;4,1250\n"),
    ("x,y\n1,2\n3,4\n", '[0..?] (x: f64, y: f64) from "t.csv:x=1"', "t", None),
    ("x,y,\n1,2,good\n", '[0..?] (x: f64, y: f64) from "t.csv"', "t", None),
    ("x y\n1 2 # noisy\n3 4\n", '[0..?] (x: f64, y: f64) from "t.csv"', "t", "x y\n1 2 # noisy\n3 4\n"),
    ("x;y\n1;2\n", '[0..?, 0..?] f64 from "t.csv:decimal=comma"', "t / 2", "x;y\n0,5;1\n"),
    ("x,y\n1,2\n", '[0..?, 0..?] f64 from "t.csv:decimal=comma"', "t / 2", 'x,y\n"0,5","1"\n'),
    ("1,5;2,5;3\n", '[0..?] f64 from "t.csv"', "1.5 * t", '"2,25"\n"3,75"\n"4,5"\n'),
    ("T,y\n1,2\n", '[0..?] (T: f64, y: f64) from "t.csv"', "(t = 9 * t.T, T = t.T, y = t.y)", "T,y,t\n1,2,9\n"),
    ("5\n6\n7\n", '[0..2] f64 from "t.csv" at 1', "t", None),
])
def test_a_table_is_updated_as_it_was_read(tessel, tmp_path, way, before, reading, written, after):
    (tmp_path / "t.csv").write_text(before)
    run = tessel("run", tessel.write(f'input t: {reading}\nlet u = {written}\nwrite u to "t.csv"'), *way, status=0 if after else 1)
    assert (tmp_path / "t.csv").read_text() == (after or before) and (after or "would be lost" in run.stderr)


@pytest.mark.parametrize("option", ["", ":decimal=comma"])
@pytest.mark.parametrize("text, shape", [("1,5;2,5;3\n", "0..?"), ("1,5 2,5 3\n", "0..?"), ('"1,5"\n"2,5"\n3\n', "0..?"),
                                         ('3\n"1,5" # noisy\n"2,5"\n', "0..?"), ('"1,5","2,5"\n3,0\n', "0..?, 0..?")])
def test_a_table_with_decimal_commas_reads_as_it_was_updated(tessel, tmp_path, text, shape, option):
    (tmp_path / "t.csv").write_text(text)
    program = tessel.write(f'input t: [{shape}] f64 from "t.csv{option}"\nprint sum(t)\nwrite 1.5 * t to "t.csv"')
    assert [tessel("run", program, "--interpret").stdout for _ in range(3)] == ["7\n", "10.5\n", "15.75\n"]


def test_a_part_does_not_take_the_place_of_the_whole(tessel, tmp_path):
    np.save(tmp_path / "t.npy", np.ones(9))
    assert "some of its elements" in tessel("run", tessel.write('input t: [0..2] f64 from "t.npy" at 1\nwrite t to "t.npy"'), status=1).stderr


def test_a_cube_does_not_take_the_geometry_of_a_line(tmp_path):
    segyio.tools.from_array2D(str(tmp_path / "x.sgy"), np.ones((6, 4), "f4"))
    assert "its headers describe the shape" in refusal_of(tmp_path / "x.sgy", np.ones((2, 3, 4)))


def test_a_starting_model_is_replaced_in_spite_of_output_only_on_request(tessel, tmp_path):
    np.save(tmp_path / "start.npy", [1.0])
    command = "run", tessel.write("input model: [0..1] f64\nmodel += 1\noutput model"), "--interpret"
    assert "--bind input:model" in tessel(*command, "--bind", "model=start.npy", "--output", "results", status=1).stderr
    assert np.load(tmp_path / "start.npy") == 1
    tessel(*command, "--bind", "input:model=start.npy", "--bind", "output:model=start.npy", "--output", "results")
    tessel(*command, "--bind", "model=start.npy")
    assert np.load(tmp_path / "start.npy") == 3


def intervals(path):
    with segyio.open(path, ignore_geometry=True) as file:
        return {file.bin[segyio.BinField.Interval], *file.attributes(FIELD.TRACE_SAMPLE_INTERVAL)[:]}


def test_a_new_segy_file_states_only_an_interval_that_it_was_given(tmp_path):
    path = tmp_path / "x.sgy"
    for option, shape, expected in ("", (2, 3), 0), (":dt=500", (2, 3), 500), ("", (2, 3), 500), ("", (2, 2, 3), 0):
        put(f"{path}{option}", np.ones(shape))
        assert intervals(path) == {expected}
    assert "dt=65535" in refusal_of(f"{path}:dt=0.5", np.ones((2, 3)))


@pytest.mark.parametrize("shape", [(7, 4), (6, 5), (3, 2, 4)])
def test_geometry_that_was_added_to_an_output_is_kept_or_the_write_refused(tmp_path, shape):
    put(path := tmp_path / "x.sgy", np.ones((2, 3, 4)))
    with segyio.open(path, "r+") as file:
        file.header[5] = {FIELD.GroupX: 250}
    assert "its headers describe the shape" in refusal_of(path, np.ones(shape))
    put(f"{path}:dt=250", np.full((2, 3, 4), 2.0))
    with segyio.open(path) as file:
        assert file.header[5][FIELD.GroupX] == 250 and (file.trace.raw[:] == 2).all() and intervals(path) == {250}


def variable_in(path, dtype, values, **attributes):
    with netCDF4.Dataset(path, "w") as file:
        file.createDimension("x", len(values))
        file.createVariable("v", dtype, ["x"], fill_value=attributes.pop("fill", None))[:] = values
        file["v"].setncatts(attributes)
    return f"{path}:v"


@pytest.mark.parametrize("dtype, attributes, old, new, expected", [
    ("i4", {"valid_range": [0, 90]}, [30, -9], [32, -9], [32, None]),
    ("i2", {"valid_min": 0}, [30, -9], [70000, -9], [70000, None]),
    ("i4", {"valid_max": 90}, [30, 40], [95, 40], [95, 40]),
    ("i4", {"valid_range": [0, 90]}, [30, -9], [95, -9], None),
    ("u1", {}, [1, 2], [255, 256], [255, 256]),
    ("i2", {}, [1, 2], [-32767, 2], [-32767, 2]),
    ("u1", {}, [1, 255], [255, 255], None),
])
def test_missing_integers_stay_missing_and_new_ones_are_values(tmp_path, dtype, attributes, old, new, expected):
    target = variable_in(tmp_path / "m.nc", dtype, old, **attributes)
    if expected is None:
        assert "would be missing too" in refusal_of(target, new, "i32")
        return
    for _ in range(2):
        put(target, new, "i32")
        with netCDF4.Dataset(tmp_path / "m.nc") as file:
            assert file["v"][:].tolist() == expected


def test_attributes_that_described_the_old_values_go(tmp_path):
    put(variable_in(tmp_path / "m.nc", "i1", [0, 1], units="1", actual_range=[0, 1]), [0.25, 0.5])
    with netCDF4.Dataset(tmp_path / "m.nc", "a") as file:
        assert file["v"].ncattrs() == ["units"]
        file.createVariable("mask", "i1", ["x"]).setncattr("dtype", "bool")
    put(tmp_path / "m.nc:mask", [0.25, 0.5])
    with netCDF4.Dataset(tmp_path / "m.nc") as file:
        assert file["mask"].ncattrs() == []


@WAYS
@pytest.mark.parametrize("name, loop", [("m.nc", "for"), ("m.h5", "each")])
def test_missing_integers_are_missing_when_the_job_reads_them_back(tessel, tmp_path, way, name, loop):
    variable_in(tmp_path / name, "i2", [30, -9], fill=-9)
    text = f'{loop} k in 0..1 {{ var v: [0..2] i32 = -9; v[0] = 32; write v to "{name}"; input d: [0..2] f64 from "{name}:v"; print nanmean(d) }}'
    assert tessel("run", tessel.write(text), *way).stdout == "32\n"


@pytest.mark.parametrize("lat", [3, None])
@pytest.mark.parametrize("name", ["vs", "group/vs"])
@pytest.mark.parametrize("others, expected", [
    ([("lat", "lon")], ("lat", "lon")),
    ([("lat", "lon"), ("lon", "lat")], ("length_3", "length_3_")),
    ([], ("length_3", "length_3_")),
])
def test_a_new_variable_on_a_square_grid_gets_no_false_dimensions(tmp_path, lat, name, others, expected):
    path, values = tmp_path / "m.nc", np.arange(9.0).reshape(3, 3)
    with netCDF4.Dataset(path, "w") as file:
        for dimension, length in ("lon", 3), ("lat", lat):
            file.createDimension(dimension, length)
            file.createVariable(dimension, "f8", [dimension])[:] = range(3)
        for k, dimensions in enumerate(others):
            file.createVariable(f"v{k}", "f8", dimensions)[:] = values
        file.createGroup("group").createDimension("depth", 5)
        file["group"].createVariable("z", "f8", ["depth"])
    for dtype, element in ("f8", "f64"), ("f8", "f64"), ("i4", "i32"):
        put(f"{path}:{name}", values.astype(dtype), element)
        with netCDF4.Dataset(path) as file:
            assert file[name].dimensions == expected and (file[name][:] == values).all() and file["group/z"].dimensions == ("depth",)
    put(f"{path}:{name}", np.ones(7))
    with netCDF4.Dataset(path, "a") as file:
        assert file[name][:].tolist() == [1] * 7
        file.createVariable("more", "f8", ["lat", "lon"])[:] = values


@pytest.mark.parametrize("way", [["--interpret"], ["-n", 2]], ids=str)
@pytest.mark.parametrize("marks, gap", [({"fill": -9}, -9), ({}, -32767), ({"valid_max": np.int16(50)}, 99)])
def test_stored_numbers_keep_their_scale_and_their_marks(tessel, tmp_path, way, marks, gap):
    variable_in(tmp_path / "m.nc", "i2", [2, 4], scale_factor=0.5, add_offset=10.0, **marks)
    text = 'param gap = 0\ninput v: [0..2] int from "m.nc:v,stored"\nv[0] += 1\nv[1] = gap\nwrite v to "m.nc:v,stored"\ninput d: [0..2] f64 from "m.nc:v"\nprint d[0], d[1]'
    assert tessel("run", tessel.write(text), *way, "--set", f"gap={gap}").stdout == "11.5 nan\n"
    with netCDF4.Dataset(tmp_path / "m.nc") as file:
        assert file["v"][:].tolist() == [11.5, None]
    assert "is for an array of integers" in refusal_of(tmp_path / "m.nc:v,stored", [0.5, 1])


@pytest.mark.parametrize("base", ["i1", ">u2"])
def test_an_enumeration_keeps_its_names(tmp_path, base):
    names = {"sand": 0, "shale": 1, "salt": 7}
    with h5py.File(path := tmp_path / "m.h5", "w") as file:
        file.create_dataset("facies", data=[0, 1, 7], dtype=h5py.enum_dtype(names, base))
    put(f"{path}:facies", [7, 7, 0], "i32")
    assert "has no name for 2" in refusal_of(f"{path}:facies", [0, 1, 2], "i32")
    assert "would be lost" in refusal_of(f"{path}:facies", [0.5, 1, 7])
    with h5py.File(path) as file:
        assert file["facies"][:].tolist() == [7, 7, 0] and h5py.check_enum_dtype(file["facies"].dtype) == names


def test_a_dataset_that_could_grow_still_can(tmp_path):
    with h5py.File(path := tmp_path / "m.h5", "w") as file:
        file.create_dataset("log", data=np.ones((2, 2)), maxshape=(None, 2), compression="gzip", fillvalue=-9)
    put(f"{path}:log", np.eye(3))
    with h5py.File(path) as file:
        assert file["log"].maxshape == (None, 3) and file["log"].fillvalue == -9 and np.array_equal(file["log"], np.eye(3))


def test_an_enumeration_grows_along_its_unlimited_dimension(tmp_path):
    with netCDF4.Dataset(path := tmp_path / "m.nc", "w") as file:
        file.createDimension("depth", None)
        file.createVariable("facies", file.createEnumType("u1", "rock", {"sand": 0, "shale": 1, "none": 9}), ["depth"], fill_value=9)
    put(f"{path}:facies", [1, 0, 1], "i32")
    with netCDF4.Dataset(path) as file:
        assert file["facies"][:].tolist() == [1, 0, 1]


def test_stored_numbers_keep_their_type_and_so_their_values(tessel, tmp_path):
    target = variable_in(tmp_path / "m.nc", "i2", [1, 56], scale_factor=np.float32(0.1), add_offset=np.float32(3.3))
    look = 'read d from "m.nc:v"\nprint "{d[1]:.15}"\n'
    program = tessel.write(f'var d: [0..2] f64\n{look}input v: [0..2] int from "m.nc:v,stored"\nwrite v to "m.nc:v,stored"\n{look}')
    assert len({line for _ in range(2) for line in tessel("run", program, "--interpret").stdout.split()}) == 1
    assert "no room for 40000" in refusal_of(target + ",stored", [1, 40000], "i32")


@pytest.mark.parametrize("way", ["-n", "--simulate-machines"])
def test_a_finished_job_knows_its_datasets_as_they_are_merged(tessel, tmp_path, way):
    variable_in(tmp_path / "a.nc", "f8", [0, 1], fill=-9)
    variable_in(tmp_path / "b.nc", "i2", [0, 1], scale_factor=0.5)
    with h5py.File(tmp_path / "c.h5", "w") as file:
        file.create_dataset("v", data=[0, 1], dtype=h5py.enum_dtype({"sand": 0, "shale": 1}, "i1"))
    updates = ("a", "f64", "a.nc:v"), ("b", "int", "b.nc:v,stored"), ("c", "i32", "c.h5:v")
    program = tessel.write("".join(f'input {name}: [0..2] {kind} from "{path}"\nwrite 1 - {name} to "{path}"\n' for name, kind, path in updates))
    for _ in range(2):
        tessel("run", program, way, 2, "--job", "job")
        with h5py.File(tmp_path / "c.h5") as file:
            assert file["v"][:].tolist() == [1, 0]


@WAYS
@pytest.mark.parametrize("start", ["", 'input old: [0..1] f64 from "m.nc:v"\nassert old[0] > 0\n'], ids=["unread", "read"])
def test_integers_after_real_numbers_mean_the_same_however_the_program_runs(tessel, tmp_path, way, start):
    variable_in(tmp_path / "m.nc", "i2", [1], scale_factor=0.5)
    variable_in(tmp_path / "n.nc", "i2", [1], scale_factor=0.5, fill=3)
    writes = "".join(f'write 1.0 to "{name}.nc:v"\nfor k in 2..4 {{ write k to "{name}.nc:v{option}" }}\ninput {name}: [0..1] f64 from "{name}.nc:v"\n'
                     for name, option in [("m", ",stored"), ("n", "")])
    assert tessel("run", tessel.write(start + writes + "print m[0], n[0]"), *way).stdout == "3 3\n"
    for name in "mn":
        with netCDF4.Dataset(tmp_path / f"{name}.nc") as file:
            assert file["v"][:].tolist() == [3]


@WAYS
def test_later_writes_keep_the_headers_of_tessels_own_segy_files(tessel, tmp_path, way):
    put(f"{tmp_path}/a.sgy:dt=500", np.ones((2, 3, 4)))
    segyio.tools.from_array(str(tmp_path / "c.sgy"), np.ones((2, 3, 4), "f4"))
    put(f"{tmp_path}/d.sgy:dt=500", np.ones((2, 3, 4)))
    tessel("run", tessel.write("""input traces: [0..?, 0..?] f32 from "a.sgy"
        var cube: [0..2, 0..3, 0..4] f32
        region Grid = [0..2, 0..2]
        input grids: [0..6, Grid] f32 from "d.sgy"
        write cube to "b.sgy:dt=500"
        write cube to "c.sgy:dt=500"
        write 2 * traces to "a.sgy"
        write 2 * traces to "b.sgy"
        write 2 * traces to "c.sgy"
        write 2 * grids to "d.sgy" """), *way)
    for name in "abcd":
        path = tmp_path / f"{name}.sgy"
        assert np.array_equal(segyio.tools.cube(str(path)), np.full((2, 3, 4), 2)) and intervals(path) == {500}, name


@pytest.mark.parametrize("way", ["-n", "--simulate-machines"])
def test_an_enumeration_and_a_dataset_that_can_grow_are_written_whole_in_spite_of_pieces(tessel, tmp_path, way):
    with h5py.File(tmp_path / "m.h5", "w") as file:
        file.create_dataset("facies", (200000,), h5py.enum_dtype({"sand": 0, "salt": 1}, "i1"))
        file.create_dataset("log", (5,), "i8", maxshape=(None,))
        file["plain"] = [1]
    tessel("run", tessel.write('var a: [0..200000] int = 1\nfor name in ["facies", "log", "plain", "new"] { write a to "m.h5:{name}" }'), way, 2, "--pieces")
    with h5py.File(tmp_path / "m.h5") as file:
        assert h5py.check_enum_dtype(file["facies"].dtype) and file["log"].maxshape == (None,) and file["plain"].is_virtual and file["new"].is_virtual
        assert all(file[name][:].sum() == 200000 for name in ["facies", "log", "plain", "new"])


@pytest.mark.parametrize("way", ["-n", "--simulate-machines"])
def test_a_scalar_dataset_stays_one_and_is_updated_once(tessel, tmp_path, way):
    with h5py.File(tmp_path / "m.h5", "w") as file:
        file["dt"] = 0.5
    for _ in range(2):
        tessel("run", tessel.write('input dt: [0..1] f64 from "m.h5"\nwrite dt / 2 to "m.h5:dt"'), way, 2, "--job", "job")
        with h5py.File(tmp_path / "m.h5") as file:
            assert file["dt"].shape == () and file["dt"][()] == 0.25


@pytest.mark.parametrize("name, shape, expected", [("line/a", (3,), ("x",)), ("a", (2, 3), ("time", "x")), ("line/a", (2,), ("time",))])
def test_a_new_variable_gets_unlimited_dimensions_and_those_of_groups_above(tmp_path, name, shape, expected):
    with netCDF4.Dataset(path := tmp_path / "m.nc", "w") as file:
        file.createDimension("time", None)
        file.createDimension("x", 3)
        file.createVariable("v", "f8", ("time", "x"))[:] = np.ones((2, 3))
        file.createGroup("line")
    for value in 1, 2:
        put(f"{path}:{name}", np.full(shape, value))
        with netCDF4.Dataset(path) as file:
            assert file[name].dimensions == expected and (file[name][:] == value).all()
    put(f"{path}:{name}", np.ones((1, 7)))
    with netCDF4.Dataset(path) as file:
        assert file[name].shape == (1, 7) and file["v"].shape == (2, 3)


@pytest.mark.parametrize("width", [3, 2])
def test_a_new_variable_reads_back_as_it_is_published_when_another_grows(tessel, tmp_path, width):
    with netCDF4.Dataset(tmp_path / "m.nc", "w") as file:
        file.createDimension("time", None)
        file.createDimension("x", width)
        file.createVariable("v", "f8", ("time", "x"))[:] = np.ones((2, width))
    look = 'input r: [0..?, 0..?] f64 from "m.nc:raw"\nprint size(r)'
    work = f'input v: [0..?, 0..?] f64 from "m.nc:v"\nwrite v to "m.nc:raw"\nvar g: [0..5, 0..{width}] f64\nwrite g to "m.nc:v"\n'
    assert len({tessel("run", tessel.write(text), "--interpret").stdout for text in (work + look, look)}) == 1


@WAYS
@pytest.mark.parametrize("reads, writes", [*((reads, "for k in 3..6 { var g: [0..k, 0..7] f64; V; A }") for reads in (False, True)),
                                           (False, "var g: [0..5, 0..7] f64; V; A; V")])
def test_a_variable_gets_its_dimension_however_many_writes_are_passed_over(tessel, tmp_path, way, reads, writes):
    with netCDF4.Dataset(tmp_path / "m.nc", "w") as file:
        file.createDimension("time", None)
        file.createDimension("x", 7)
        file.createVariable("v", "f8", ("time", "x"))[:] = np.ones((2, 7))
    writes = writes.replace("V", 'write g to "m.nc:v"').replace("A", 'write g to "m.nc:a"')
    tessel("run", tessel.write('input v: [0..?, 0..?] f64 from "m.nc"\n' * reads + writes), *way)
    with netCDF4.Dataset(tmp_path / "m.nc") as file:
        assert file["a"].dimensions == ("time", "x") and file["a"].shape == (5, 7)


@pytest.mark.parametrize("seed", range(24))
def test_random_writes_to_a_growing_netcdf_file_read_back_as_they_are_published(tessel, tmp_path, seed):
    rng = random.Random(seed)
    width, length = rng.choice([2, 3, 4]), 2
    with netCDF4.Dataset(tmp_path / "m.nc", "w") as file:
        file.createDimension("time", None)
        file.createDimension("x", width)
        file.createVariable("v", "f8", ("time", "x"))[:] = np.ones((length, width))
        file.createVariable("time", "f8", ("time",))[:] = np.ones(length)
    put(f"{tmp_path}/m.nc:older", np.ones((length, width)))
    ranks, work = {"v": 2, "time": 1, "older": 2}, 'input first: [0..?] f64 from "m.nc:time"\n'
    for step in range(7):
        name = rng.choice(["v", "time", "older", "a", "b", "c"])
        length += rng.choice([0, 1, 1]) if name in ("v", "time") else 0
        rows = length if name in ("v", "time") else rng.choice([length, length, length, 2, length + 1])
        ranks[name] = ranks[name] if name in ("v", "time") else rng.choice([1, 2])
        element = rng.choice(["f64", "f32", "int"])
        vector, matrix = f"[0..{rows}] {element} = 7", f"[0..{rows}, 0..{width}] {element} = 7"
        work += f'var w{step}: {vector if ranks[name] == 1 else rng.choice([matrix, f"[0..{rows}] f64[{width}]"])}\nwrite w{step} to "m.nc:{name}"\n'
    look = "".join(f'input r_{name}: [{", ".join(["0..?"] * rank)}] f64 from "m.nc:{name}"\nprint size(r_{name}), sum(r_{name})\n'
                   for name, rank in ranks.items())
    way = [["--interpret"], ["-n", 2], ["--interpret"], ["--simulate-machines", 2]][seed % 4]
    assert tessel("run", tessel.write(work + look), *way).stdout == tessel("run", tessel.write(look), "--interpret").stdout
