"""A run from the start is never applied to what the same program has left."""

import shutil

import netCDF4
import numpy as np
import pytest

from lives import ONE_MACHINE, on_one_and_on_two, run_and_kill

UPDATING = "param step = 1\ninput m: [0..4] f64\nassert step > 0\nm += step\noutput m"
STACKING = """tunable gain = 1
var t: [0..2] f64
for p in glob("*.npy") { input u: [0..2] f64 from p; t += gain * u }
print max(t)
output t"""
GATHERING = """tunable parts = 3
for k in 0..parts { write 1.0 to "part{k}.npy" }
var u: [0..2] f64
iterate k in 0..90 { u += 1 }
print size(glob("part*.npy"))"""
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


def within(folder):
    return "--input", folder, "--output", folder


@OTHER_OPTIONS
def test_a_renamed_project_is_not_applied_twice_if_its_old_name_is_in_use(tessel, tmp_path, options):
    tessel.write(UPDATING)
    fill(tmp_path / "now", m=[0] * 4)
    run(tessel, *options, folder="now")
    (tmp_path / "now").rename(tmp_path / "old")
    fill(tmp_path / "now", m=[7] * 4)
    assert "old/m.npy" in run(tessel, *options, "--tiles", 4, folder="old", status=75).stderr
    assert np.load(tmp_path / "old/m.npy")[0] == 1


@OTHER_OPTIONS
def test_a_result_in_another_folder_is_known_by_its_values(tessel, tmp_path, options):
    tessel.write(UPDATING)
    fill(tmp_path / "a", m=[0] * 4)
    run(tessel, *options, *within("a"))
    (tmp_path / "a").rename(tmp_path / "old")
    fill(tmp_path / "a", m=[7] * 4)
    run(tessel, *options, *within("old"), status=75)
    (tmp_path / "a").rename(tmp_path / "new")
    run(tessel, *options, *within("new"))
    assert [np.load(tmp_path / name / "m.npy")[0] for name in ("old", "new")] == [1, 8]


def test_other_commands_in_between_do_not_make_it_forget(tessel, tmp_path):
    tessel.write(UPDATING)
    for name in "ab":
        fill(tmp_path / name, m=[ord(name) * 10] * 4)
        run(tessel, *within(name))
    run(tessel, *within("b"), "--set=step=-1", status=1)
    for name in "ab":
        assert f"{name}/m.npy" in run(tessel, *within(name), status=75).stderr
    for step in 2, 1:
        run(tessel, *within("a"), *[f"--set=step={step}"] * (step > 1))
    assert np.load(tmp_path / "a/m.npy")[0] == 974


def test_a_rerun_without_one_input_does_not_find_its_own_result(tessel, tmp_path):
    tessel.write(STACKING)
    fill(tmp_path, a=[1, 1], b=[1, 1])
    run(tessel)
    (tmp_path / "b.npy").unlink()
    assert run(tessel, "--set=gain=2").stdout == "2\n"


@OTHER_OPTIONS
def test_nor_does_one_with_other_inputs_or_options(tessel, tmp_path, options):
    tessel.write(STACKING)
    for arrays, more, total in ({"a": [1, 1]}, [], 1), ({"b": [2, 2]}, [], 3), ({"a": [5, 5]}, [], 7), ({}, ["--tiles=4"], 7):
        fill(tmp_path / "first", **arrays)
        assert run(tessel, *options, *more, folder="first").stdout == f"{total}\n"
    (tmp_path / "first").rename(tmp_path / "second")
    fill(tmp_path / "second/other", t=[9, 9])
    assert run(tessel, *options, *within("other"), folder="second").stdout == "9\n"
    result = run(tessel, *options, folder="second")
    assert result.stdout == "7\n" and "second/t.npy" in result.stderr


def test_nor_one_that_follows_a_failure(tessel, tmp_path):
    tessel.write('for p in glob("*.npy") { input u: [0..1] f64 from p; assert u[0] > 0; write u to "done-{p}" }')
    fill(tmp_path, a=[1], b=[0], c=[0], d=[1])
    for bad in "bc":
        run(tessel, status=1)
        (tmp_path / f"{bad}.npy").unlink()
    run(tessel)
    assert sorted(path.stem for path in tmp_path.glob("*.npy")) == ["a", "d", "done-a", "done-d"]


@on_one_and_on_two
def test_a_shorter_rerun_does_not_gather_the_parts_of_the_longer(tessel, machines):
    tessel.write(GATHERING)
    assert [run(tessel, *machines, f"--set=parts={parts}").stdout for parts in (3, 2, 1)] == ["3\n", "2\n", "1\n"]
    assert "to run it afresh" in run(tessel, *machines).stderr


def test_the_next_stage_finds_the_outputs_of_the_last(tessel, tmp_path):
    tessel.write(STACKING)
    fill(tmp_path / "a", x=[1, 1], y=[2, 2])
    assert [run(tessel, "--input", given, "--output", made).stdout for given, made in ("ab", "bc")] == ["3\n"] * 2


def test_a_file_that_is_asked_for_by_name_counts_only_with_new_inputs(tessel, tmp_path):
    tessel.write(ADDING_UP)
    fill(tmp_path, today=[1])
    assert [run(tessel, f"--tiles={tiles}").stdout for tiles in (2, 3, 4)] == ["1\n"] * 3
    fill(tmp_path, today=[10])
    assert run(tessel).stdout == "11\n"


@pytest.mark.parametrize("option", ["--tiles=4", "--set=gain=2"])
def test_or_without_the_old_ones(tessel, tmp_path, option):
    tessel.write(ADDING_UP.replace("input today: [0..1] f64", 'tunable gain = 1\nvar today: [0..1] f64\nfor p in glob("new/*") { read today from p; today *= gain }'))
    fill(tmp_path / "new", a=[5])
    run(tessel)
    (tmp_path / "new/a.npy").unlink()
    assert run(tessel, option).stdout == "5\n"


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
    assert (changed.returncode, changed.stdout) == ((0, "5\n") if "--save-period" in machines else (75, ""))


def test_another_option_does_not_replace_a_result_that_came_of_steering(held):
    held.write("tunable step = 1\nvar u: [0..9] int\niterate k in 0..200 { u += step + held(k) }\noutput u")
    run_and_kill(held, 1, *ONE_MACHINE)
    held.allow()
    held.submit(*ONE_MACHINE, "--set=step=2").wait()
    assert "`step` = 2" in held.submit(*ONE_MACHINE, "--no-fusion").wait(75).stderr and 200 < np.load(held.out / "u.npy")[0] < 400
    for options in ["--set=step=3"], ["--no-fusion"]:
        held.submit(*ONE_MACHINE, *options).wait()
        assert np.load(held.out / "u.npy")[0] == 600


@on_one_and_on_two
@pytest.mark.parametrize("is_missing", ['size(glob("day1.*")) == 0', 'not exists("day1.npy")'])
def test_real_data_in_place_of_a_stand_in_is_not_passed_over(tessel, tmp_path, machines, is_missing):
    tessel.write(f'input usual: [0..1] f64\nif {is_missing} {{ write usual to "day1.npy" }}')
    fill(tmp_path, usual=[1])
    run(tessel, *machines)
    fill(tmp_path, day1=[20])
    assert "day1.npy" in run(tessel, *machines, status=75).stderr
    fill(tmp_path, usual=[2])
    run(tessel, *machines, status=None)
    assert np.load(tmp_path / "day1.npy")[0] == 20


@pytest.mark.parametrize("names", ["aaa", "abc"])
def test_a_program_that_numbers_its_results_overwrites_none(tessel, tmp_path, names):
    tessel.write('var a: [0..1] f64\nfor p in glob("new/*") { read a from p }\nlet count = size(glob("day*.npy"))\nwrite a to "day{count}.npy"')
    for day, name in enumerate(names):
        fill(tmp_path / "new", **{name: [day]})
        run(tessel)
        shutil.rmtree(tmp_path / "new")
    assert [np.load(tmp_path / f"day{day}.npy")[0] for day in range(3)] == [0, 1, 2]


@pytest.mark.xfail(strict=True, reason="journal/bugs/interpreted_rerun_of_a_job_stacks_its_own_result.md")
def test_the_interpreter_does_not_find_a_jobs_result(tessel, tmp_path):
    tessel.write(STACKING)
    fill(tmp_path, a=[1, 1])
    assert run(tessel).stdout == run(tessel, "--interpret").stdout


@pytest.mark.xfail(strict=True, reason="journal/bugs/retry_on_one_machine_gathers_the_removed_shots_part.md")
def test_a_retry_does_not_gather_the_part_of_a_removed_shot(tessel, tmp_path):
    tessel.write('for p in glob("?.npy") { input u: [0..1] f64 from p; write u to "part-{p}"; assert u[0] > 0 }\nprint size(glob("part-*"))')
    fill(tmp_path, a=[1], b=[0])
    run(tessel, status=1)
    (tmp_path / "b.npy").unlink()
    assert run(tessel).stdout == "1\n"


@pytest.mark.xfail(strict=True, reason="journal/bugs/added_shot_stacks_the_old_stack_in_a_folder_of_parts.md")
def test_nor_does_a_rerun_gather_the_old_stack(tessel, tmp_path):
    tessel.write('for p in glob("?.npy") { write 1 to "parts/{p}" }\nlet n = size(glob("parts/*"))\nprint n\nwrite n to "parts/stack.npy"')
    for count, name in enumerate("ab", 1):
        fill(tmp_path, **{name: [1]})
        assert run(tessel).stdout == f"{count}\n"
