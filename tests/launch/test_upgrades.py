"""A job finishes on the build that began it, whatever is installed meanwhile. tests/install/ does the same with a tarball."""

import os
import re
import shutil
import signal
import subprocess

import numpy as np
import pytest
from held import SIMULATED, printed

from support import TESSEL, locked, wait_until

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
        self.path.unlink()
        self.path.write_bytes(newer)
        self.path.chmod(0o700)


@pytest.fixture
def installed(held, shared_directory):
    program = shared_directory / "stripped"
    with locked(shared_directory / "stripped.lock"):
        if not program.exists():
            subprocess.run(["strip", "-o", program, TESSEL], check=True)
    return Installed(held, program)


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


def test_a_job_whose_build_cannot_be_kept_runs_and_is_refused_by_another(installed, held):
    installed.builds.write_text("not a folder")
    installed.submit()
    held.run_to(60)
    held.kill_everything()
    installed.upgrade()
    assert "needs a build of commit" in installed.submit().wait(75).stderr
