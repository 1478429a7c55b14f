"""Ways to lose a save, or the news of one, that need no failure of a worker."""

import json

from support import wait_until


def test_a_cleaner_takes_nothing_from_nodes_that_wait_for_another_machine(integer_job):
    job = integer_job.start(spares=0)
    job.tessel("stop", "job")
    job.wait_until_gone()
    job.seen = len(job.events())
    job.submit("--pause-limit", 30)
    job.start_node("m0")
    wait_until(lambda: job.status()["machines"], "the first node")
    with job.standing_still():
        copies = list(job.directory.glob("scratch/*/*/*.copy"))
        for path in copies:
            path.unlink()
    wait_until(lambda: all(path.exists() for path in copies if "m0" in path.parts), "the copies to be written anew")
    job.start_node("m1")
    assert job.wait_for("resumed")["iteration"] > 0
    job.finish(may_pause=True)


def test_a_submitter_that_was_away_hears_that_one_rack_had_both_copies(integer_job):
    job = integer_job
    job.processes, job.options = 2, ["--machines", 2, "--spares", 1, "--simulated", "--pause-limit", 10]

    def start():
        job.submit()
        for name in "a1", "a2", "b1":
            job.node_options = ["--simulated", "--allow-memory-scratch", "--failure-domain", f"rack-{name[0]}"]
            job.start_node(name)

    start()
    job.wait_for("saved")
    for pid in job.client.pid, json.loads((job.directory / "job/state.json").read_text())["pid"]:
        job.kill_process(pid)
    job.kill("b1")
    job.hurry()
    job.wait_until_gone()
    assert "rack-a" not in job.client.stderr
    (job.directory / "job/addresses/client").unlink()
    start()
    assert "failure domain rack-a" in job.client.wait().stderr
