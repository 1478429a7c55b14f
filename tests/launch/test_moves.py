"""A job resumes after its project folder has been moved, with its inputs, outputs and libraries."""

import shutil

import h5py
import numpy as np
import pytest
from held import SIMULATED

from support import files_in

PROGRAM = """extern fn held(k: int) -> int from "./held.so"
region Line = [0..100]
input w, bound, outside: [Line] int
var u, back: [Line] int
read u from "state.npy"
iterate k in 0..300 {
  u += w + bound + outside + held(k)
  if k == 10 { write u to "early.npy"; write u to "kept.npy"; write u to "../in/state.npy" }
  if k % 70 == 5 { write u to "series.h5:u{k}" }
  if k == 250 { read back from "kept.npy" }
  print k
}
output u, back
"""
MEMBERS = """extern fn held(k: int) -> int from "./held.so"
each s in 0..4 {
  var own: [0..100] int
  read own from "w.npy"
  write own to "first{s}.npy"
  iterate k in 0..(if s == 0 then 300 else 2) { own += 1 + held(k) }
  write own to "last{s}.npy"
}
"""


def make_project(held, name, text):
    project = held.directory / name
    for folder in "in", "other":
        (project / folder).mkdir(parents=True)
    for path in "in/w", "in/state", "other/b", "../outside":
        np.save(project / path, np.arange(100) + len(path))
    shutil.copy(held.library, project)
    (project / "p.tsl").write_text(text)
    return project


def submit(held, project, *options):
    bound = ["--bind", "bound=other/b.npy", "--bind", f"outside={held.directory}/outside.npy"] * ("bound" in (project / "p.tsl").read_text())
    return held.tessel.start("run", "p.tsl", "-n", 2, "--input", "in", "--output", "out", *bound, *options, prefix=["env", "-C", project])


def submit_job(held, project):
    return submit(held, project, *SIMULATED, "--job", "job", "--events", held.directory / "events")


def results_in(project):
    found = files_in(project / "out") | files_in(project / "in")
    if "series.h5" in found:
        with h5py.File(project / "out/series.h5") as file:
            found["series.h5"] = {name: values[:].tolist() for name, values in file.items()}
    return found


def expect_undisturbed_end(held, project, text):
    held.allow()
    result = submit_job(held, project).wait()
    calm = make_project(held, "calm", text)
    assert result.stdout == submit(held, calm).wait().stdout and results_in(project) == results_in(calm)
    assert not (held.directory / "first").exists() and not list(project.rglob(".tessel-*"))


def copy_and_remove(source, target):
    shutil.copytree(source, target, symlinks=True)
    shutil.rmtree(source)


@pytest.mark.parametrize("move", [shutil.move, copy_and_remove])
def test_a_project_is_moved_twice(held, move):
    project = make_project(held, "first", PROGRAM)
    for k, name in (90, "second"), (190, "third/deeper"):
        submit_job(held, project)
        held.run_to(k)
        held.kill_everything()
        (held.directory / name).parent.mkdir(exist_ok=True)
        move(project, held.directory / name)
        project = held.directory / name
    held.tessel("export", project / "job", "w", "bound", "--output", "now")
    assert "folder of its own" in held.tessel("export", project / "job", "--output", project / "in", status=1).stderr

    expect_undisturbed_end(held, project, PROGRAM)
    assert held.events("resumed")[-1]["iteration"] >= 140 and not (held.directory / "second").exists()


def test_what_members_had_written_follows_it(held):
    project = make_project(held, "first", MEMBERS)
    run = submit_job(held, project)
    held.allow(200)
    run.wait_for_event(held.directory / "events", "saved", lambda event: event["iteration"] >= 100)
    held.kill_everything()
    expect_undisturbed_end(held, project.rename(held.directory / "second"), MEMBERS)


def test_a_copy_is_another_job_and_inputs_must_still_not_change(held):
    project = make_project(held, "first", PROGRAM)
    submit_job(held, project)
    held.run_to(60)
    held.kill_everything()
    copy = shutil.copytree(project, held.directory / "copy", symlinks=True)
    assert "directory of inputs" in submit_job(held, copy).wait(75).stderr
    shutil.rmtree(project)
    np.save(copy / "in/w", np.zeros(100, int))
    assert f"{copy}/in/w.npy has changed" in submit_job(held, copy).wait(75).stderr
