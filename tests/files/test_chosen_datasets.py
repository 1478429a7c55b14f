"""A file's only dataset stands in for a name that is absent, and not for one that is broken, or for another input."""
import zipfile

import h5py
import netCDF4
import numpy as np
import pytest
import scipy.io
from copying import read, refusal

RATIO = "region Z = [0..?]\ninput vp: [Z] f64\ninput vs: [Z] f64\nprint mean(vp / vs)\n"


def netcdf(format):
    def save(path, name, values):
        with netCDF4.Dataset(path, "w", format=format) as file:
            file.createDimension("z", len(values))
            file.createVariable(name, "f8", ["z"])[:] = values
    return save


SAVERS = {"nc": netcdf("NETCDF3_CLASSIC"), "nc4": netcdf("NETCDF4"), "npz": lambda path, name, values: np.savez(path, **{name: values}),
          "mat": lambda path, name, values: scipy.io.savemat(path, {name: values})}


@pytest.mark.parametrize("ending, way", [*((ending, ["--interpret"]) for ending in SAVERS), ("nc4", ["-n", 2]), ("nc4", ["-n", 2, "--simulate-machines", 2])])
def test_a_dataset_with_another_inputs_name_does_not_stand_in(tessel, ending, way):
    SAVERS[ending](tessel.directory / f"vp.{ending}", "speed", [6.0, 6.0])
    SAVERS[ending](tessel.directory / f"vs.{ending}", "Vp", [3.0, 3.0])
    assert f"vs.{ending}:Vp" in tessel("run", tessel.write(RATIO), *way, status=1).stderr
    assert tessel("run", tessel.write(RATIO, "named.tsl"), *way, "--bind", f"vs=vs.{ending}:Vp").stdout == "2\n"


@pytest.mark.parametrize("other", ["model.nc:speed", "./model.nc", "link.nc:speed"])
def test_a_dataset_does_not_serve_two_inputs(tessel, other):
    SAVERS["nc"](tessel.directory / "model.nc", "speed", [6.0])
    (tessel.directory / "link.nc").symlink_to("model.nc")
    assert "but found speed" in tessel("run", tessel.write(RATIO), "--interpret", "--bind", f"vp={other}", "--bind", "vs=model.nc", status=1).stderr


@pytest.mark.parametrize("ending, way", [*((ending, ["--interpret"]) for ending in SAVERS), ("nc4", ["-n", 2])])
def test_a_binding_does_not_make_a_dataset_of_another_name_stand_in(tessel, ending, way):
    SAVERS[ending](tessel.directory / f"model.{ending}", "density", [2.0, 3.0])
    command = "run", tessel.write("input vp: [0..?] f64\nprint sum(vp)"), *way, "--bind"
    assert f"model.{ending}:density" in tessel(*command, f"vp=model.{ending}", status=1).stderr
    assert tessel(*command, f"vp=model.{ending}:density").stdout == "5\n"


@pytest.mark.parametrize("fault", ["link", "header", "group", "other link"])
def test_what_cannot_be_read_is_not_absent(tessel, fault):
    path = tessel.directory / "model.h5"
    with h5py.File(path, "w") as file:
        file["uncertainty"] = [0.5]
        if fault == "header":
            file["model"] = [3000.0]
            address = h5py.h5o.get_info(file["model"].id).addr
        elif fault == "group":
            file.create_group("model")
        else:
            file["model" if fault == "link" else "speed"] = h5py.SoftLink("/gone")
    if fault == "header":
        with open(path, "r+b") as file:
            file.seek(address + 16)
            file.write(b"\xff" * 8)
    assert "model.h5" in tessel("run", tessel.write("input model: [0..?] f64\nprint sum(model)"), "--interpret", status=1).stderr


def test_an_array_whose_name_is_damaged_still_counts(tessel):
    path = tessel.directory / "model.npz"
    np.savez(path, model=[3000.0], uncertainty=[0.5])
    path.write_bytes(path.read_bytes().replace(b"model.npy", b"model.npx"))
    assert "model.npx" in tessel("run", tessel.write("input model: [0..?] f64\nprint sum(model)"), "--interpret", status=1).stderr


@pytest.mark.filterwarnings("ignore:Duplicate name")
def test_a_damaged_name_is_told_from_an_array_that_was_appended_again(tmp_path):
    path = tmp_path / "a.npz"
    np.savez(path, v0=[1.0], v1=[2.0])
    sound = path.read_bytes()
    with zipfile.ZipFile(path, "a") as archive, archive.open("v0.npy", "w") as member:
        np.save(member, [3.0])
    assert read(f"{path}:v0", [1]) == [3]
    path.write_bytes(b"v0.npy".join(sound.rsplit(b"v1.npy", 1)))
    assert "damaged" in refusal(f"{path}:v0", [1])


def test_reading_every_array_of_an_archive_reads_it_about_once(tessel):
    def bytes_read(count):
        np.savez(tessel.directory / "all.npz", **{f"s{k}": [1.0] for k in range(count)})
        program = tessel.write(f'for k in 0..{count} {{ input x: [0..1] f64 from "all.npz:s{{k}}"; assert x[0] == 1 }}')
        return int(tessel("run", program, "--interpret", prefix=["sh", "-c", '"$@" && grep rchar /proc/$$/io; true', "sh"]).stdout.split()[-1])

    assert bytes_read(400) < 2.5 * bytes_read(200)


def test_the_declaration_tells_a_record_of_r_and_i_from_a_complex_number(tmp_path):
    with h5py.File(tmp_path / "a.h5", "w") as file:
        file["turn"] = [6371 + 20j]
        file["ray"] = np.array([(7, 6371 + 20j)], [("n", "i8"), ("turn", "c16")])
    assert read(f"{tmp_path}/a.h5:turn", [None], "c128").tolist() == [6371 + 20j]
    assert read(f"{tmp_path}/a.h5:turn", [None], {"i": "f64", "r": "f64"}).tolist() == [(20, 6371)]
    assert read(f"{tmp_path}/a.h5:ray", [None], {"n": "int", "turn": {"r": "f64", "i": "f64"}}).tolist() == [(7, (6371, 20))]


def test_a_member_knows_the_inputs_of_the_top_level(tessel):
    for name in "vp", "vs":
        SAVERS["nc4"](tessel.directory / f"{name}.nc", "vp", [6.0])
    program = tessel.write('input vp: [0..1] f64\neach k in 0..2 { input vs: [0..1] f64 from "vs.nc"; print vs }\nprint vp')
    assert "vs.nc:vp" in tessel("run", program, "-n", 2, status=1).stderr
