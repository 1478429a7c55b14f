"""A save inside an `each` rests on the inputs of members whose turn has not come."""

import numpy as np
import pytest
from held import SIMULATED

from support import wait_until


@pytest.mark.parametrize("shot", [0, 1, 2], ids=["running", "finished", "running elsewhere"])
def test_a_stopped_job_is_refused_if_one_has_changed(held, shot):
    held.write("""each s in 0..3 {
      var u: [0..9] f64
      read u from "shot{s}.npy"
      iterate k in 0..(if s == 1 then 1 else 300) { u += 1 + (if s == 1 then 0 else held(k)) }
      print s, max(u)
    }""")
    for s in range(3):
        np.save(held.directory / f"shot{s}.npy", np.zeros(9))
    run = held.submit(*SIMULATED)
    held.run_to(160)
    held.tessel("stop", "job")
    run.wait(75)
    np.save(held.directory / f"shot{shot}.npy", np.ones(9))
    held.allow()
    assert f"shot{shot}.npy has changed" in held.submit(*SIMULATED).wait(75).stderr


def test_a_member_that_has_failed_for_want_of_one_keeps_its_saved_trips(held):
    held.write("""each s in 0..2 {
      var u, late: [0..9] f64
      iterate k in 0..300 { u += 1 + held(if s == 0 then 1000 + k else k) }
      if s == 1 { read late from "late.npy" }
      print s, max(u + late)
    }""")
    held.allow(1000)
    run = held.submit(*SIMULATED)
    wait_until(lambda: 299 in held.trace(), "the second member's last trip")
    held.allow()
    run.wait(1)
    np.save(held.directory / "late.npy", np.ones(9))
    assert held.submit(*SIMULATED).wait().stdout == "0 300\n1 301\n"
    assert held.trace().count(200) == 1
