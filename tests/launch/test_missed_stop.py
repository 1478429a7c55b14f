"""A machine that slept through a confirmed stop does not make the job pass for running."""

import shutil
import signal

from held import JOINING, printed
from support import wait_until


def test_a_stopped_job_is_resized_although_a_replaced_machine_wakes(held, tessel):
    def join(name):
        for part in "keys", "addresses":
            shutil.copytree(held.job / part, held.directory / name / part, dirs_exist_ok=True, ignore=shutil.ignore_patterns("heard*", "*.partial"))
        held.nodes[name] = tessel.start("node", "--join", name, "--name", name, "--scratch", f"scratch/{name}", "--simulated",
                                        "--allow-memory-scratch", "--interface", "lo")

    def submit(names, *options):
        run = tessel.start("run", "held.tsl", "--tiles", 4, "--job", "job", "--events", "events", "--interface", "lo", *JOINING, "--spares", 1, *options)
        wait_until(lambda: "waiting for" in run.stderr or run.process.poll() is not None, "the invitation")
        for name in names:
            join(name)
        return run

    run = submit("abc", "-n", 2)
    held.run_to(60)
    wait_until(lambda: len((status := tessel.status("job"))["machines"]) == 3 and not status["joining"], "the spare")
    sleeper = next(one["name"] for one in tessel.status("job")["machines"] if one["workers"] and not one["coordinator"])
    held.signal_nodes(signal.SIGSTOP, sleeper)
    wait_until(lambda: held.events("resumed"), "the recovery")
    tessel("stop", "job")
    run.wait(75)
    others = set("abc") - {sleeper}
    for name in others:
        held.nodes[name].wait(None)
    held.signal_nodes(signal.SIGCONT, sleeper)
    assert tessel.status("job")["state"] == "stopped"
    held.allow()
    assert submit(others, "-n", 4, "--allow-resize").wait().stdout == printed()
