"""A job finishes on the build that began it, whatever is installed meanwhile. tests/install/ does the same with a tarball."""

import os
import re
import shutil
import signal
import subprocess

import numpy as np
import pytest
from held import SIMULATED, printed

from support import TESSEL, files_in, locked, wait_until

NEWER = "0" * 12


class Installed:
    """A copy of the command, with its own folder of kept builds."""

    def __init__(self, held, program):
        self.held, self.path, self.builds = held, held.directory / "tessel", held.directory / "builds"
        held.tessel.environment["TESSEL_BUILDS"] = str(self.builds)
        shutil.copy(program, self.path)
        self.id = re.search(r"build (\w+)", self("--version").wait().stdout)[1]

    def __call__(self, *words):
        return self.held.tessel.start_other(self.path, *words)

    def submit(self, job="job"):
        return self("run", *self.held.arguments("--job", job, *SIMULATED))

    def kept(self):
        return {path.parts[-3] for path in self.builds.glob("????????????/bin/tessel")}

    def start_job(self):
        run = self.submit()
        self.held.run_to(60)
        wait_until(lambda: self.id in self.kept(), "the copy of the build")
        return run

    def upgrade(self):
        newer = self.path.read_bytes().replace(self.id.encode(), NEWER.encode())
        draft = self.path.with_suffix(".new")
        draft.write_bytes(newer)
        draft.chmod(0o700)
        draft.rename(self.path)


@pytest.fixture
def installed(held, shared_directory):
    program = shared_directory / "stripped"
    with locked(shared_directory / "stripped.lock"):
        if not program.exists():
            subprocess.run(["strip", "-o", program, TESSEL], check=True)
    return Installed(held, program)


def test_fields_of_the_status_come_from_a_build_that_knows_only_json(installed, held):
    installed.start_job()
    held.kill_everything()
    installed.upgrade()
    older = installed.builds / installed.id / "bin/tessel"
    older.unlink()
    older.write_text("""#!/bin/sh\n[ "$*" = "status job --json" ] && echo '{"state": "stopped", "saved": 12345}'\n""")
    older.chmod(0o700)
    asked = ["--field", "saved", "--field", "later_saves", "--field=state", "--field", "checkpoints"]
    assert installed("status", "job", *asked).wait().stdout == "12345\n\nstopped\ntrue\n"


def test_a_newer_build_hands_a_stored_job_over_and_keeps_its_build_until_it_has_finished(installed, held):
    installed.start_job()
    held.kill_everything()
    installed.upgrade()
    brief = ["run", held.tessel.write("print 1"), *SIMULATED, "--job"]
    installed(*brief, "second").wait()
    held.wait_until_gone()
    assert installed.kept() == {installed.id, NEWER}

    iteration = int(installed("export", "job", "u", "--output", "now").wait().stdout.split()[1])
    assert np.load(held.directory / "now/u.npy")[0] == iteration > 0
    held.allow()
    result = installed.submit().wait()
    assert result.stdout == printed() and installed.id in result.stderr
    assert held.events("resumed")[0]["iteration"] >= iteration

    held.wait_until_gone()
    shutil.rmtree(installed.builds / NEWER)
    installed(*brief, "third").wait()
    held.wait_until_gone()
    assert installed.kept() == {NEWER}


def test_a_machine_that_is_started_again_after_an_upgrade_runs_the_jobs_build(installed, held):
    run = installed.start_job()
    installed.upgrade()
    os.killpg(held.tessel.status("job")["machines"][0]["pid"], signal.SIGKILL)
    held.allow()
    assert run.wait().stdout == printed() and held.events("resumed")


@pytest.mark.parametrize("upgrade", ["before its first instruction", "as it begins"])
def test_an_upgrade_may_come_before_the_build_is_copied(installed, held, upgrade):
    held.allow()
    with installed.path.open("rb") as old:
        if upgrade == "as it begins":
            run = installed.submit()
            run.signal(signal.SIGSTOP)
            installed.upgrade()
            run.signal(signal.SIGCONT)
        else:
            installed.upgrade()
            run = held.tessel.start_other(f"/proc/{os.getpid()}/fd/{old.fileno()}", "run", *held.arguments("--job", "job", *SIMULATED))
        assert run.wait().stdout == printed()
    assert installed.kept() == {installed.id} and not held.events("failed")


def test_a_newer_build_exports_by_itself_all_that_needs_no_old_kernel(installed, held):
    held.write("""import solvers
        region Line = [0..300]
        var b, x: [Line] f64 border 0
        var S: sparse [Line, Line] f64
        var pairs: [Line, 0..2] f32
        [i in Line] b = sin(f64(i * i))
        [i in Line, j in 0..2] pairs = f32(i - j)
        [i in Line, j in Line] S = if i == j then 2.001 else if abs(i - j) == 1 then -1 else 0
        fn A(v: [Line] f64 border 0) -> [Line] f64 {
          var y: [Line] f64
          [i in Line] y = sum[j in Line](S[i, j] * v[j])
          return y
        }
        let outcome = cg(A, b, x, limit = 120, tolerance = 1e-30)
        assert outcome.converged
        output x, S, pairs, b""")
    installed.submit().wait(1)
    held.wait_until_gone()
    installed("export", "job", "--output", "own").wait()
    installed.upgrade()
    shutil.rmtree(installed.builds)
    listing = installed("export", "job", "--output", "later").wait().stdout
    own, later = ({path.stem: path.read_bytes() for path in (held.directory / name).iterdir()} for name in ("own", "later"))
    lagging = {line.split()[0] for line in listing.splitlines() if "put off" in line}
    assert lagging and {"S", "pairs", "b"} <= later.keys()
    assert later == {name: own[name] for name in own.keys() - lagging}
    assert "own build" in installed("export", "job", min(lagging), "--output", "later").wait(1).stderr

    table = held.job / "job.variables"
    table.write_text(table.read_text().replace('"f32"', '"i32"'))
    assert "is missing or damaged" in installed("export", "job").wait(75).stderr


def test_so_it_does_at_a_split(installed, held):
    held.tessel.environment["TESSEL_LOW_THRESHOLDS"] = "1"
    held.write("""region Line = [0..300]
        var r, p, x: dense [Line] f64 border 0
        [i in Line] { r = sin(f64(i * i)); p = r }
        var rr = sum(r * r)
        iterate k in 0..1 {
          for t in 0..120 {
            let q = 2.001 * p - p@1 - p@-1
            let alpha = rr / sum(p * q)
            x += alpha * p
            r -= alpha * q
            let next = sum(r * r)
            p = r + next / rr * p
            rr = next
          }
          assert rr < 0
        }
        output x""")
    installed("run", *held.arguments("--job", "job", *SIMULATED, "--save-period", 0)).wait(1)
    held.wait_until_gone()
    installed("export", "job", "--output", "own").wait()
    installed.upgrade()
    shutil.rmtree(installed.builds)
    listing = installed("export", "job", "--output", "later").wait().stdout
    own, later = (files_in(held.directory / name) for name in ("own", "later"))
    lagging = {line.split()[0] + ".npy" for line in listing.splitlines() if "put off" in line}
    assert lagging and {"r.npy", "t.npy"} <= later.keys()
    assert later == {name: own[name] for name in own.keys() - lagging}


def test_a_job_whose_build_cannot_be_kept_runs_and_is_refused_by_another(installed, held):
    installed.builds.write_text("not a folder")
    installed.submit()
    held.run_to(60)
    held.kill_everything()
    installed.upgrade()
    assert "needs a build of commit" in installed.submit().wait(75).stderr


def builds_in_an_open_folder(held):
    (folder := held.directory / "open-to-all").mkdir()
    folder.chmod(0o770)
    return str(folder / "builds")


def test_the_command_says_that_its_build_is_not_kept(installed, held):
    held.tessel.environment["TESSEL_BUILDS"] = builds_in_an_open_folder(held)
    held.allow()
    assert "this build is not kept" in installed.submit().wait().stderr


def test_and_so_it_does_for_a_machine_with_another_home(installed, held):
    run = installed("run", *held.arguments("--job", "job", "--machines", 2, "--simulated"))
    wait_until(lambda: "waiting for" in run.stderr, "the invitation")
    theirs = builds_in_an_open_folder(held)
    for name in "ab":
        held.tessel.start_other(installed.path, "node", "--join", "job", "--scratch", name, "--name", name, "--simulated", "--allow-memory-scratch",
                                "--interface", "lo", env={"TESSEL_BUILDS": theirs})
    wait_until(lambda: "this build is not kept" in run.stderr and "open-to-all" in run.stderr, "the warning")
    held.allow()
    assert run.wait().stdout == printed()
