"""The machines have an input as it was before the submitter's was replaced, as by the last job's output."""

import shutil

import h5py
import numpy as np
import pytest
from machines import machines  # noqa: F401

SUM = "input m: [0..100] f64\nprint sum(m)"


def is_refused(result):
    return result.returncode == 1 and "differs from the submitter's on every machine" in result.stderr


def common_folder(job):
    """The machines share a copy of the submitter's folder."""
    folder, view = job.own_folder("a"), job.directory / "view-b" / "data"
    view.unlink()
    view.symlink_to(folder)
    return folder


def run(job, program, *options):
    job.write(program)
    job.submit(*options)
    job.join("ab")
    return job.finish(None)


def run_on_old_copies(job, folders, *options):
    for folder in folders:
        np.save(folder / "m.npy", np.ones(100))
    np.save(job.data / "m.npy", np.zeros(100))
    return run(job, SUM, *options)


@pytest.mark.parametrize("checkpoint", ["on", "off"])
def test_copies_that_are_all_alike_are_refused(machines, checkpoint):  # noqa: F811
    result = run_on_old_copies(machines, [machines.own_folder(name) for name in "ab"], "--checkpoint", checkpoint)
    assert is_refused(result), result


@pytest.mark.parametrize("checkpoint", ["on", "off"])
def test_so_is_one_that_the_machines_share(machines, checkpoint):  # noqa: F811
    result = run_on_old_copies(machines, [common_folder(machines)], "--checkpoint", checkpoint)
    assert is_refused(result), result


@pytest.mark.parametrize("loop", ["for", "each"])
@pytest.mark.parametrize("is_old", [False, True])
def test_a_computed_path_outside_the_input_directory_is_compared(machines, loop, is_old):  # noqa: F811
    for k in range(3):
        np.save(machines.data / f"m{k}.npy", np.ones(100))
    folder = common_folder(machines)
    if is_old:  # With the size and the date of the machines' copy.
        np.save(machines.data / "m2.npy", np.zeros(100))
        shutil.copystat(folder / "m2.npy", machines.data / "m2.npy")
    (machines.directory / "empty").mkdir()
    program = f"""{loop} k in 0..3 {{
      var m: [0..100] f64
      read m from "{machines.directory}/view/data/m{{k}}.npy"
      print sum(m)
    }}"""
    result = run(machines, program, "--input", "empty")
    assert (is_refused(result), result.stdout) == (is_old, "100\n" * (3 - is_old)), result


def test_so_is_a_link_out_of_a_shared_directory(machines):  # noqa: F811
    shared = machines.directory / "shared"
    shared.mkdir()
    (shared / "m.npy").symlink_to(machines.directory / "view" / "data" / "m.npy")
    result = run_on_old_copies(machines, [common_folder(machines)], "--input", "shared", "--output", "shared")
    assert is_refused(result), result


def test_so_is_an_input_that_the_submitter_now_has_in_another_format(machines):  # noqa: F811
    np.save(common_folder(machines) / "m.npy", np.ones(100))
    np.savez(machines.data / "m.npz", m=np.zeros(100))
    result = run(machines, SUM)
    assert is_refused(result), result


def test_the_machines_copy_does_not_choose_between_two_files_of_the_submitter(machines):  # noqa: F811
    for folder in common_folder(machines), machines.data:
        np.save(folder / "m.npy", np.ones(100))
    np.savez(machines.data / "m.npz", m=np.zeros(100))
    result = run(machines, SUM)
    assert result.returncode == 1 and "the input `m` could be" in result.stderr, result


@pytest.mark.parametrize("change", ["none", "values", "only on the machines", "link"])
def test_so_is_a_dataset_that_lies_in_another_file(machines, change):  # noqa: F811
    def save(name, dataset):
        with h5py.File(machines.data / name, "w") as file:
            file["m"] = dataset

    save("values.h5", np.ones(100))
    save("m.h5", h5py.ExternalLink("values.h5", "m"))
    common_folder(machines)
    if change == "values":
        save("values.h5", np.zeros(100))
    if change == "only on the machines":
        (machines.data / "values.h5").unlink()
    if change == "link":
        save("m.h5", h5py.ExternalLink("newer.h5", "m"))
    result = run(machines, 'var m: [0..100] f64\nread m from "m.h5"\nprint sum(m)')
    assert is_refused(result) if change in ("values", "link") else result.stdout == "100\n", result


@pytest.mark.parametrize("is_old", [False, True])
def test_a_submitter_that_is_away_is_waited_for_unless_the_directory_is_shared(machines, is_old):  # noqa: F811
    np.save(machines.data / "m.npy", np.zeros(100))
    if is_old:
        np.save(common_folder(machines) / "m.npy", np.ones(100))
    machines.write('var m: [0..100] f64\niterate k in 0..3 {\nassert held(k) == 0\nif k == 1 { read m from "m.npy" }\n}\nprint sum(m)')
    machines.pace.hold(1)
    options = ["--output", "out"]
    machines.submit(*options)
    machines.join("ab")
    machines.pace.wait_for(1)
    machines.kill_submitter()
    machines.pace.release(1)
    if not is_old:
        machines.pace.wait_for(2)
    machines.start(*options)
    result = machines.finish(None)
    assert is_refused(result) if is_old else result.stdout == "0\n", result
