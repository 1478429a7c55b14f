"""Which checkpoint `tessel export` takes, and which folders it keeps out of."""

import shutil

import numpy as np
import pytest
from held import SIMULATED
from test_export import export


def stop_at(held, run, k):
    held.run_to(k)
    stop = held.tessel.start("stop", "job")
    held.allow(k + 60)
    stop.wait()
    run.wait(75)
    held.wait_until_gone()
    held.allow(0)
    for name in "events", "trace":
        held.tessel.write("", name)


def test_an_archive_that_was_given_up_is_passed_over(held):
    held.write("tunable rate = 1\nvar u: [0..100] int\niterate k in 0..900 { u += rate + held(k) }\noutput u")
    stop_at(held, held.submit(*SIMULATED, "--archive", "archive", "--scratch", "first"), 400)
    (held.directory / "archive").rename(held.directory / "away")
    stop_at(held, held.submit(*SIMULATED, "--archive", "archive", "--scratch", "second", "--accept-older", "--set", "rate=100"), 60)
    expected = export(held.tessel, "u")
    shutil.copytree(held.directory / "away", held.directory / "archive", dirs_exist_ok=True)
    np.testing.assert_equal(export(held.tessel, "u"), expected)


def test_a_variable_needs_no_input_that_only_another_does(tessel):
    np.save(tessel.directory / "b.npy", np.ones(100))
    program = tessel.write("""input b: [0..100] f64
        var u, v: [0..100] f64
        iterate k in 0..120 { u = u + b; v = 0.5 * v + 1 }
        assert sum(u) < 0
        output u, v""")
    tessel("run", program, *SIMULATED, "-n", 2, "--job", "job", status=1)
    expected = export(tessel, "v")
    (tessel.directory / "b.npy").unlink()
    np.testing.assert_equal(export(tessel, "v"), expected)


def test_copies_of_two_scratch_disks_are_read_where_they_now_lie(tessel):
    program = tessel.write("""var c: [0..2000000] f64
        [i in 0..2000000] c = random(1, i)
        iterate k in 0..90 { c[k] = c[k + 1] }
        assert sum(c) < 0""")
    tessel("run", program, *SIMULATED, "-n", 2, "--job", "job", "--scratch", "there/a", "--scratch", "there/b", status=1)
    expected = export(tessel, "c")
    (tessel.directory / "there").rename(tessel.directory / "here")
    np.testing.assert_equal(export(tessel, "c", "--scratch", "here/a", "--scratch", "here/b"), expected)


def test_a_moved_project_keeps_its_archive_and_its_inputs(tessel):
    project = tessel.directory / "project"
    (project / "models7").mkdir(parents=True)
    np.save(project / "models7/u.npy", np.arange(100))
    (project / "p.tsl").write_text("""var u: [0..100] int
        read u from "models{7 + sum(u)}/u.npy"
        iterate k in 0..10^12 { u += 1 }
        output u""")
    run = tessel.start("run", "p.tsl", *SIMULATED, "-n", 2, "--job", "job", "--archive", "job/archive", "--events", "events",
                       "--scratch", tessel.directory / "disks", prefix=["env", "-C", "project"])
    run.wait_for_event(project / "events", "saved", lambda event: event["iteration"] > 0)
    tessel("stop", "project/job")
    run.wait(75)
    tessel.kill_all()
    shutil.rmtree(tessel.directory / "disks")
    project.rename(tessel.directory / "moved")
    assert "folder of its own" in tessel("export", "moved/job", "--output", "moved/models7", status=1).stderr
    iteration, values = export(tessel, "u", job="moved/job")
    assert np.array_equal(values["u"], np.arange(100) + iteration)


@pytest.mark.parametrize("use", ['input truth: [0..100] int from "reference/u.npy"', 'read u from "{folder}/u.npy"',
                                 'write u to "../reference/u.npy"'])
def test_nor_does_it_write_where_the_job_has_yet_to_go(held, use):
    held.write(f'param folder = "reference"\nvar u: [0..100] int\niterate k in 0..300 {{ u += 1 + held(k) }}\nprint sum(u)\n{use}\noutput u')
    (held.directory / "reference").mkdir()
    np.save(held.directory / "reference/u.npy", np.arange(100))
    held.submit(*SIMULATED)
    held.run_to(60)
    assert "folder of its own" in held.tessel("export", "job", "--output", "reference", status=1).stderr
