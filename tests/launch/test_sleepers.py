"""A command or a machine sleeps through the end of a run."""

import signal
import time

from held import SIMULATED, send

from support import wait_until


def test_a_change_takes_no_line_from_a_command_that_has_yet_to_see_the_end(held, tessel):
    held.write('tunable limit = 60\nvar u: [0..4] int\niterate k in 0..limit { u += 1 + held(k) }\nprint "total", sum(u)')
    first = held.submit(*SIMULATED)
    held.run_to(10)
    send([first.pid], signal.SIGSTOP)
    held.allow()
    wait_until(lambda: held.events("finished") and not held.keepers(), "the end")
    assert held.submit(*SIMULATED, "--set", "limit=300").wait().stdout == "total 1200\n"
    send([first.pid], signal.SIGCONT)
    assert first.wait().stdout == "total 240\n"


def test_one_whose_change_came_too_late_sees_it_made_by_another(held, tessel):
    held.write('tunable limit = 60\nvar u: [0..4] int\niterate k in 0..limit { u += 1 }\nprint "total", sum(u)\nassert held(max(u)) == 0')
    first = held.submit(*SIMULATED)
    wait_until(lambda: first.stdout, "the line")
    second = held.submit(*SIMULATED, "--set", "limit=300")
    wait_until(lambda: "attached" in second.stderr, "the change")
    send([second.pid], signal.SIGSTOP)
    held.allow()
    assert first.wait().stdout == "total 240\n"
    assert held.submit(*SIMULATED).wait().stdout == "total 1200\n"
    send([second.pid], signal.SIGCONT)
    assert second.wait().stdout == "total 240\ntotal 1200\n"


def test_it_does_not_take_up_a_job_that_has_been_stopped_meanwhile(held, tessel):
    held.write('tunable limit = 60\nvar u: [0..4] int\niterate k in 0..limit { u += 1 }\nprint "total", sum(u)\nassert held(max(u)) == 0')
    first = held.submit(*SIMULATED)
    wait_until(lambda: first.stdout, "the line")
    second = held.submit(*SIMULATED, "--set", "limit=300")
    wait_until(lambda: "attached" in second.stderr, "the change")
    send([second.pid], signal.SIGSTOP)
    held.allow()
    assert first.wait().stdout == "total 240\n"
    tessel("stop", "job")
    send([second.pid], signal.SIGCONT)
    assert second.wait(75).stdout == "total 240\n"
    assert held.submit(*SIMULATED).wait().stdout == "total 1200\n"


def test_workers_that_thaw_before_their_nodes_wait_for_them(held):
    run = held.submit_and_join()
    held.run_to(60)
    held.signal_nodes(signal.SIGSTOP)
    run.signal(signal.SIGINT)
    run.wait(75)
    held.allow()
    send(set(held.tessel.processes()) - {node.pid for node in held.nodes.values()}, signal.SIGCONT)
    time.sleep(1)  # For what must not happen.
    reached = max(held.trace())
    held.signal_nodes(signal.SIGCONT)
    held.wait_until_gone()
    assert reached == 60
