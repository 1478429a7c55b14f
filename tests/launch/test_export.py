"""`tessel export` of running, stopped, failed and archived jobs. tests/random/test_exports.py checks the values in more loops."""

import json
import re
import shutil
import sys

import h5py
import numpy as np
from held import SIMULATED, printed

from support import ROOT, files_in, wait_until

sys.path.insert(0, str(ROOT / "python"))
import tessel as package


def export(tessel, *options, job="job", folder="now"):
    """Returns the iteration, and the arrays by name."""
    listing = tessel("export", job, *options, "--output", folder).stdout
    return int(listing.split()[1]), {path.stem: np.load(path) for path in (tessel.directory / folder).glob("*.npy")}


def expect_held_values(tessel, *options, least=10, **where):
    iteration, values = export(tessel, *options, **where)
    assert iteration >= least and values["u"].tolist() == [iteration] * 100 and values["k"].tolist() == [iteration - 1]
    return iteration


def killed_at_the_end(held, text, *options):
    """Leaves a job that has saved iteration 25, and can have saved no later one if the program has fewer than 50."""
    held.write(text + "\nprint held(0)\n")
    held.submit(*SIMULATED, *options).wait_for_event(held.directory / "events", "saved", lambda event: event["iteration"] >= 25)
    held.kill_everything()


def stamps_in(folder):
    return {path: path.stat().st_mtime_ns for path in folder.rglob("*")}


def test_a_running_job_is_read_from_its_machines_and_goes_on(held):
    run = held.submit_and_join()
    held.run_to(1)
    assert "no iteration yet" in held.tessel("export", "job", status=75).stderr
    for k in 60, 160:
        held.run_to(k)
        expect_held_values(held.tessel, least=k - 50)
    held.allow()
    assert run.wait().stdout == printed() and not held.events("failed")


def test_so_is_one_that_keeps_replacing_its_checkpoint(tessel):
    program = tessel.write("var u: [0..100] int\niterate k in 0..10^12 { u += 1 }\noutput u")
    run = tessel.start("run", program, *SIMULATED, "--job", "job", "--events", "events")
    run.wait_for_event(tessel.directory / "events", "saved", lambda event: event["iteration"] > 0)
    for _ in range(3):
        expect_held_values(tessel, least=tessel.status("job")["saved"])


def test_a_dead_job_needs_only_its_directory_and_one_copy_and_is_not_changed(held):
    held.submit(*SIMULATED)
    held.run_to(60)
    held.kill_everything()
    before = stamps_in(held.job) | stamps_in(held.out)
    saved = expect_held_values(held.tessel)
    assert stamps_in(held.job) | stamps_in(held.out) == before

    moved = held.job.rename(held.directory / "moved")
    for path in held.library, held.directory / "held.tsl":
        path.unlink()
    for copy in moved.glob("scratch/machine0/*/*.copy"):
        copy.write_bytes(copy.read_bytes()[:8192].ljust(copy.stat().st_size, b"?"))
    assert expect_held_values(held.tessel, job="moved", folder="again") == saved
    shutil.rmtree(moved / "scratch/machine1")
    assert f"iteration {saved} is saved, but" in held.tessel("export", "moved", status=75).stderr


def test_nodes_that_only_wait_give_their_copies_and_so_do_their_disks(held):
    held.submit_and_join()
    held.run_to(60)
    held.kill_everything()
    assert "tessel node --join" in held.tessel("export", "job", status=75).stderr
    saved = expect_held_values(held.tessel, "--scratch", "scratch/b")
    old = {path.read_text() for path in held.job.glob("addresses/a.*")}
    held.tessel.start("node", "--join", "job", "--name", "a", "--scratch", "scratch/a", "--simulated", "--allow-memory-scratch", "--interface", "lo")
    wait_until(lambda: {path.read_text() for path in held.job.glob("addresses/a.????")} - old, "the node's address")
    assert expect_held_values(held.tessel, folder="again") == saved


def test_an_archive_serves_but_an_old_one_only_if_asked(held):
    run = held.submit(*SIMULATED, "--archive", "archive")
    held.run_to(60)
    stop = held.tessel.start("stop", "job")
    for k in range(61, 300):
        if stop.process.poll() is None:
            held.allow(k)
            wait_until(lambda k=k: stop.process.poll() is not None or (k in held.trace() and "stopping" in run.stderr), "a step")
    run.wait(75)
    held.wait_until_gone()
    stopped = held.tessel.status("job")["saved"]
    (held.job / "scratch").rename(held.directory / "aside")
    assert expect_held_values(held.tessel) == stopped

    (held.directory / "aside").rename(held.job / "scratch")
    held.submit(*SIMULATED)
    held.run_to(stopped + 60)
    held.kill_everything()
    shutil.rmtree(held.job / "scratch")
    assert f"--accept-older for iteration {stopped}" in held.tessel("export", "job", "--archive", "archive", status=75).stderr
    assert expect_held_values(held.tessel, "--archive", "archive", "--accept-older") == stopped


def test_a_mistake_after_the_loop_costs_only_the_last_iterations(tessel):
    (tessel.directory / "lib").mkdir()
    tessel.write("fn step() = 1", "lib/step.tsl")
    program = tessel.write('import "lib/step.tsl"\nvar u: [0..100] int\niterate k in 0..200 { u += step() }\nassert sum(u) < 0')
    tessel("run", program, *SIMULATED, "--job", "job", status=1)
    shutil.rmtree(tessel.directory / "lib")
    expect_held_values(tessel, least=150)
    result = package.export(tessel.directory / "job", "u")
    assert list(result) == ["u"] and result["u"].tolist() == [result.iteration] * 100

    next(tessel.directory.glob("job/program.sources/*step.tsl")).write_text("fn step() = 2")
    assert "not those that the job ran" in tessel("export", "job", status=75).stderr


KINDS = """
record Pick { time: f64; station: int }
region Line = [0..40]
input w: [Line] f64
var x, spare: [Line] f64
var vast: [0..100000, 0..100000] f64 sparse
var pick = Pick(0.5, 3)
var table = [[1, 2, 3], [4, 5, 6]]
let label = "no file holds this"
iterate k in 0..30 {
  spare = x + w
  x = spare + sum(spare) * 0
  vast[k, 2 * k] = 1
  pick.station += 1
}
print sum(x), sum(vast), pick, table, label"""


def test_each_kind_of_variable_is_listed_and_written_as_output_would(held):
    tessel = held.tessel
    np.save(held.directory / "w.npy", np.arange(40.0))
    killed_at_the_end(held, KINDS)
    listing = dict(re.findall(r"(?m)^(\w+)  .*  (\S.*)$", tessel("export", "job").stdout))
    assert (listing["x"], listing["k"], listing["w"]) == ("saved", "24", f"as read from {held.directory}/w.npy")
    assert "not saved" in listing["spare"] and "label" not in listing

    result = package.export(held.job)
    assert sorted(result) == ["k", "pick", "table", "vast", "x"] and np.array_equal(result["x"], 25 * np.arange(40.0))
    assert (result["pick"]["station"].tolist(), result["table"].shape, result["vast"].nnz) == ([28], (2, 3), 25)
    tessel("export", "job", "w", "x", "--output", "now", "--format", "h5")
    with h5py.File(held.directory / "now/w.h5") as file:
        assert file["w"][:].tolist() == list(range(40))

    before = files_in(held.directory / "now")
    for name, why in ("spare", "not saved"), ("y", "in scope"):
        assert why in tessel("export", "job", "k", name, "--output", "now", status=1).stderr
    assert "ends in" in tessel("export", "job", "--output", "now", "--format", "doc", status=1).stderr
    for folder in ".", "out":
        assert "folder of its own" in tessel("export", "job", "--output", folder, status=1).stderr
    np.save(held.directory / "w.npy", np.ones(40))
    assert "changed" in tessel("export", "job", "w", "--output", "now", status=None).stderr
    assert files_in(held.directory / "now") == before


def test_a_function_under_way_has_names_and_may_have_no_use_for_its_callers_array(held):
    killed_at_the_end(held, """
region Line = [0..40]
var kept, lent: [Line] int = 7
fn work<R>(inout into: [R] int, depth: int) {
  var own: [R] int = into
  if depth > 0 { work(own, depth - 1) } else { iterate k in 0..30 { own += 1 } }
  into = own + 1
}
kept += 1
work(lent, 2)
print sum(kept), sum(lent)""")
    _, values = export(held.tessel)
    assert {name: array[0] for name, array in values.items()} == {"kept": 8, "work.own": 32, "work.depth": 0, "work.k": 24}


def test_a_variable_that_a_nested_function_changes_goes_by_that_functions_name(held):
    killed_at_the_end(held, """
fn study() {
  var calls = 0
  var pair: ([0..9] int, [0..5] int)
  fn work() { iterate k in 0..30 { pair.0 += 1; pair.1 += 2; calls += 1 } }
  work()
  print calls, sum(pair.0), sum(pair.1)
}
study()""", "--no-fusion")
    values = {name: array[0] for name, array in export(held.tessel)[1].items()}
    assert values == {"study.pair.0": 25, "study.pair.1": 50, "work.calls": 25, "work.k": 24}


def test_a_solver_of_the_library_gives_its_callers_array(held):
    text = """import solvers
param limit = 40
region Line = [0..4000]
var x, b: [Line] f64 border 0
[i in Line] b = random(1, i)
fn apply(v: [Line] f64) -> [Line] f64 = 2.001 * v - v@(1) - v@(-1)
let how = cg(apply, b, x, tolerance = 0, limit = limit)
output x"""
    killed_at_the_end(held, text)
    iteration, values = export(held.tessel)
    held.tessel("run", held.tessel.write(text), "--set", f"limit={iteration}", "--tiles", 4, "--output", "short")
    assert np.array_equal(values["x"], np.load(held.directory / "short/x.npy")) and "cg.p" in values


def test_the_main_job_gives_the_bits_of_a_run_that_ends_there(held, tiny):
    tessel, program = held.tessel, ROOT / "examples/tomography.tsl"
    options = ["--input", tiny, "--params", tiny / "params.json", "--set", "outer=1"]
    killed_at_the_end(held, program.read_text(), *options, "--set", "inner=49")
    iteration, values = export(tessel, "m", "e", "history")
    tessel("run", program, *options, "--set", f"inner={iteration}", "--tiles", 4, "--output", "short")
    for name, output in ("m", "model"), ("e", "residual"), ("history", "history"):
        meant = np.load(held.directory / f"short/{output}.npy")
        assert values[name][:len(meant)].tobytes() == meant.tobytes()


def test_what_members_are_changing_is_not_given(held):
    held.write("""var total, fixed: [0..9] int = 3
each s in 0..2 {
  var own: [0..9] int
  iterate k in 0..300 { own += fixed + held(k) }
  total += own
}
output total, fixed""")
    held.allow(200)
    held.submit(*SIMULATED).wait_for_event(held.directory / "events", "saved", lambda event: event["iteration"] > 0)
    assert list(export(held.tessel)[1]) == ["fixed"]
    assert "`each`" in held.tessel("export", "job", "total", status=1).stderr


def test_a_job_without_checkpoints_or_of_another_build_without_its_table_says_so(held):
    tessel = held.tessel
    tessel("run", tessel.write("print 1"), "--job", "local")
    assert "no checkpoints" in tessel("export", "local", status=1).stderr
    assert "holds no job" in tessel("export", ".", status=1).stderr
    killed_at_the_end(held, "var u: [0..9] int\niterate k in 0..30 { u += 1 }")
    path = held.job / "job.json"
    path.write_text(json.dumps(json.loads(path.read_text()) | {"version": "9.9.9 (build 000000000000)", "commit": "abc"}))
    (held.job / "job.variables").unlink()
    assert "commit abc" in tessel("export", "job", status=75).stderr


def test_it_replaces_no_result_in_a_folder_that_the_program_names(tessel):
    program = tessel.write('tunable limit = 70\nvar u: [0..9] int = size(glob("*"))\niterate k in 0..limit { u += 1 }\nwrite u to "final/u.npy"')
    (tessel.directory / "data").mkdir()
    tessel("run", program, "--simulate-machines", 2, "--allow-memory-scratch", "--job", "job", "--input", "data", "--output", "out")
    for folder in "out/final", "new/../out/final":
        assert "folder of its own" in tessel("export", "job", "--output", folder, status=1).stderr
    assert np.load(tessel.directory / "out/final/u.npy")[0] == 70
    tessel("export", "job", "--output", ".")
