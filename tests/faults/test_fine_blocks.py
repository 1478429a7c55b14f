"""A matrix with many nonzeros to a column gives its columns' layout small blocks, which decide the order of sums."""

from faults.conftest import main_job_on
from faults.jobs import Job


def test_a_recovery_keeps_the_blocks_that_the_matrix_chose(tessel, shared_directory, yardstick_input):
    program = main_job_on(shared_directory, "skewed", yardstick_input("skew", 40), outer=2)
    assert "cut by work, in about" in tessel("explain", *program.arguments).stdout
    job = Job(tessel, program)
    job.set_trap("kill", "iteration", "at-130.")
    job.start(until="started").wait_for_trap()
    job.finish()
    assert job.events("resumed")[0]["iteration"] > 0
