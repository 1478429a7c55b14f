"""Where a job's build is kept."""

import os
import shutil

from held import SIMULATED


def test_a_umask_that_lets_the_group_write_does_not_prevent_it(tessel):
    (tessel.directory / "home").mkdir(0o700)
    settings = {"HOME": f"{tessel.directory}/home", "TESSEL_BUILDS": "", "XDG_DATA_HOME": ""}
    tessel("run", tessel.write("print 1"), *SIMULATED, "--job", "job", env=settings, prefix=["sh", "-c", 'umask 002; exec "$@"', "-"])
    assert list(tessel.directory.glob("home/.local/share/tessel/builds/*/bin/tessel"))


def run_briefly(tessel, job, *options):
    tessel("run", tessel.write("print 1"), *SIMULATED, "--job", job, *options, env={"TESSEL_BUILDS": f"{tessel.directory}/builds"})


def test_half_a_build_is_replaced(tessel):
    run_briefly(tessel, "first")
    [program] = tessel.directory.glob("builds/*/bin/tessel")
    program.unlink()
    run_briefly(tessel, "second")
    assert program.exists()


def test_a_missing_job_has_a_year_from_when_it_is_missed(tessel):
    other, jobs = tessel.directory / "builds/0123", tessel.directory / "builds/0123.jobs"
    for folder in other, jobs:
        folder.mkdir(0o700, parents=True)
    (jobs / "old").write_text(f"{tessel.directory}/moved away")
    for is_kept in True, False:
        for note in jobs.iterdir():
            os.utime(note, (0, 0))
        for program in tessel.directory.glob("builds/*/bin/tessel"):
            shutil.rmtree(program.parents[1])
        run_briefly(tessel, f"job{is_kept}")
        assert other.exists() == is_kept


def test_the_build_of_0_2_0_stays_for_its_finished_jobs(tessel):
    for name in "54fb6f412330", "54fb6f412330.jobs", "0123", "0123.jobs":
        (tessel.directory / "builds" / name).mkdir(0o700, parents=True)
    run_briefly(tessel, "job")
    assert (tessel.directory / "builds/54fb6f412330").exists() and not (tessel.directory / "builds/0123").exists()
