"""A run from the start is never applied to what the same program has left."""

import shutil

import netCDF4
import numpy as np
import pytest

from lives import on_one_and_on_two

UPDATING = "param step = 1\ninput m: [0..4] f64\nassert step > 0\nm += step\noutput m"
STACKING = """tunable gain = 1
var t: [0..2] f64
for p in glob("*.npy") { input u: [0..2] f64 from p; t += gain * u }
print max(t)
output t"""
ADDING_UP = """input today: [0..1] f64
var total = today
if exists("total.npy") { input old: [0..1] f64 from "total.npy"; total += old }
print total[0]
output total"""
OTHER_OPTIONS = pytest.mark.parametrize("options", [[], ["--checkpoint=off"]], ids=["points", "none"])


def run(tessel, *options, folder=".", **how):
    return tessel("run", tessel.directory / "program.tsl", "-n", 2, "--job", "job", *options, prefix=["env", "-C", folder], **how)


def fill(folder, **arrays):
    folder.mkdir(exist_ok=True)
    for name, values in arrays.items():
        np.save(folder / name, np.array(values, float))


@OTHER_OPTIONS
def test_a_renamed_project_is_not_applied_twice_if_its_old_name_is_in_use(tessel, tmp_path, options):
    tessel.write(UPDATING)
    fill(tmp_path / "now", m=[0] * 4)
    run(tessel, *options, folder="now")
    (tmp_path / "now").rename(tmp_path / "old")
    fill(tmp_path / "now", m=[7] * 4)
    assert "old/m.npy" in run(tessel, *options, "--tiles", 4, folder="old", status=75).stderr
    assert np.load(tmp_path / "old/m.npy")[0] == 1


def test_the_next_stage_finds_the_outputs_of_the_last(tessel, tmp_path):
    tessel.write(STACKING)
    fill(tmp_path / "a", x=[1, 1], y=[2, 2])
    assert [run(tessel, "--input", given, "--output", made).stdout for given, made in ("ab", "bc")] == ["3\n"] * 2


def test_a_running_total_outlasts_a_day_without_inputs(tessel, tmp_path):
    tessel.write(ADDING_UP.replace("input today: [0..1] f64", 'tunable gain = 1\nvar today: [0..1] f64\nfor p in glob("new/*") { read today from p; today *= gain }'))
    fill(tmp_path / "new", a=[5])
    run(tessel)
    (tmp_path / "new/a.npy").unlink()
    assert run(tessel, "--tiles=4").stdout == "5\n"


@on_one_and_on_two
def test_a_job_that_made_its_input_longer_stays_finished(tessel, tmp_path, machines):
    with netCDF4.Dataset(tmp_path / "first.nc", "w") as file:
        file.createDimension("t", None)
        for name, values in ("a", [1, 2, 3]), ("b", [1, 2]):
            file.createVariable(name, "f8", ["t"])[:len(values)] = values
    shutil.copy(tmp_path / "first.nc", tmp_path / "m.nc")
    tessel.write('input b: [0..?] f64 from "m.nc"\nprint size(b)\nlet a: [0..5] f64 = 9\nwrite a to "m.nc"\noutput c = b')
    assert [run(tessel, *machines).stdout for _ in range(2)] == ["3\n"] * 2
    run(tessel, *machines, "--tiles=4", status=75)
    (tmp_path / "c.npy").unlink()
    assert "`b`" in run(tessel, *machines, status=75).stderr
    shutil.copy(tmp_path / "first.nc", tmp_path / "m.nc")
    assert run(tessel, *machines).stdout == "3\n"
    with netCDF4.Dataset(tmp_path / "m.nc", "a") as file:
        file["b"][4] = 7
    changed = run(tessel, *machines, status=None)
    assert (changed.returncode, changed.stdout) == (0, "5\n")


@on_one_and_on_two
@pytest.mark.parametrize("is_missing", ['size(glob("day1.npy")) == 0', 'not exists("day1.npy")'])
def test_real_data_in_place_of_a_stand_in_is_not_passed_over(tessel, tmp_path, machines, is_missing):
    tessel.write(f'input usual: [0..1] f64\nif {is_missing} {{ write usual to "day1.npy" }}')
    fill(tmp_path, usual=[1])
    run(tessel, *machines)
    fill(tmp_path, day1=[20])
    run(tessel, *machines)
    fill(tmp_path, usual=[2])
    run(tessel, *machines)
    assert np.load(tmp_path / "day1.npy")[0] == 20
