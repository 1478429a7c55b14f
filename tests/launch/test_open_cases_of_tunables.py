"""Cases that the rules for tunables still miss."""

import pytest
from held import SIMULATED


def still_open(name):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=f"journal/bugs/{name}.md")


@still_open("raised_inner_limit_read_into_a_let_adds_no_trips")
def test_an_inner_limit_that_is_read_into_a_let_can_be_raised(tessel):
    program = tessel.write("""tunable most = 3
        var u: [0..9] int
        iterate pass in 0..2 { let trips = most; for t in 0..trips { u += 1 } }
        print max(u)""")
    command = ["run", program, "-n", 2, "--job", "job", *SIMULATED]
    tessel(*command)
    assert tessel(*command, "--set", "most=20").stdout == "40\n"
