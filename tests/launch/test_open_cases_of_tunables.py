"""Cases that the rules for tunables still miss."""

import pytest
from held import SIMULATED


def still_open(name):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=f"journal/bugs/{name}.md")


@still_open("short_trial_is_still_refused_for_its_defaults_memory")
def test_a_short_end_time_needs_no_room_for_the_default(tessel):
    program = tessel.write("""tunable seconds = 1000.0
        var history: [0..1_000_000, 0..1_000_000] f64
        iterate k in 0..int(1000 * seconds) { [i in 0..1_000_000] history[k, i] = 1 + i % 2 }
        print int(sum(history))""")
    assert tessel("run", program, "-n", 1, "--set", "seconds=0.0025").stdout == "3000000\n"


@still_open("raised_inner_limit_read_into_a_let_adds_no_trips")
def test_an_inner_limit_that_is_read_into_a_let_can_be_raised(tessel):
    program = tessel.write("""tunable most = 3
        var u: [0..9] int
        iterate pass in 0..2 { let trips = most; for t in 0..trips { u += 1 } }
        print max(u)""")
    command = ["run", program, "-n", 2, "--job", "job", *SIMULATED]
    tessel(*command)
    assert tessel(*command, "--set", "most=20").stdout == "40\n"
