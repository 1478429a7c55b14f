"""A job that has paused for want of machines, and is then allowed to shrink."""


def test_its_command_with_the_option_lets_it_go_on(job):
    job.start(machines=3, spares=0, processes=6, options=["--pause-limit", 15])
    job.kill(job.followers()[0])
    job.wait_for("paused")
    job.submit("--allow-resize")
    assert job.wait_for("resumed")["processes"] == 4
    job.finish(may_pause=True, may_shrink=True)
