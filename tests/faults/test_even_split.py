"""Half of the voters may go on beside the client, but only one half ever does."""

import os
import signal


def test_a_client_that_let_one_half_begin_does_not_help_the_other_even_after_a_restart(integer_job):
    job = integer_job.start(spares=0)
    job.freeze("m1")
    job.wait_for("paused")
    job.set_trap("freeze-machine", "write", ".copy")  # The workers have begun, and nothing is saved yet.
    job.start_node("beside-m0")
    job.wait_for_trap()
    for name in "m0", "beside-m0":
        job.freeze(name)
    for pid, name in job.tessel.processes().items():
        if pid == job.client.pid or name == "tessel-keeper":
            os.kill(pid, signal.SIGKILL)
    job.seen = len(job.events())

    job.thaw("m1")
    job.start_node("beside-m1")
    job.submit()
    assert "majority" in job.wait_for("paused")["reason"] and not job.events("resumed")
    job.thaw("beside-m0")  # One of the half that began is enough.
    job.wait_for_recovery()
    job.finish(may_pause=True)
