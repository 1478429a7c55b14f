"""A machine with less memory than the others costs the job that machine."""

import pytest

from support import SANITIZED, events_in, wait_until

pytestmark = pytest.mark.skipif(SANITIZED, reason="a sanitizer cannot start under the limit")

GROWS = """var n = 0
iterate k in 0..60 { n += 1 }
var big: [0..70000000] f64
[i in 0..70000000] big = i % 2
iterate k in 0..2 { big[k] += big[n + 1] }
print sum(big)"""
SMALL = ["prlimit", "--data=250000000"]


def start(tessel, text, *prefixes):
    """Returns the command, and a function that adds a machine."""
    run = tessel.start("run", tessel.write(text), "-n", 2, "--machines", 2, "--interface", "lo", "--job", "job", "--events", "events")
    wait_until(lambda: "tessel node --join" in run.stderr, "the invitation")

    def join(name, prefix=()):
        tessel.start("node", "--join", "job", "--name", name, "--scratch", "scratch/%n", "--simulated", "--interface", "lo", prefix=prefix)

    for name, prefix in zip("ab", prefixes):
        join(name, prefix)
    return run, join


def test_a_machine_too_small_for_a_later_array_is_replaced(tessel, tmp_path):
    run, join = start(tessel, GROWS, [], SMALL)
    assert run.wait_for_event(tmp_path / "events", "failed")["what"].startswith("on machine b,")
    join("c")
    assert float(run.wait().stdout) == 35000002


def test_it_is_a_mistake_if_all_are_too_small(tessel, tmp_path):
    run, _ = start(tessel, GROWS, SMALL, SMALL)
    assert "var big" in run.wait(1).stderr
    assert not events_in(tmp_path / "events", "failed")
