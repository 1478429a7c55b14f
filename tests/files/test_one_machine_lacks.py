"""What only one machine cannot read or write costs that machine. What none can is a mistake."""

import os
import shutil
import signal

import numpy as np
import pytest
from test_changed_files import Apart, job  # noqa: F401

from support import events_in, wait_until

ADDS = "input w: [0..100] f64\nvar m: [0..100] f64\niterate k in 0..120 { m += w + held(k, at) }\nprint mean(m)"
LOOP = "var m, w: [0..100] f64\niterate k in 0..120 { m += 1 + held(k, at); if k == 100 { %s } }\nprint mean(m)"
READS, WRITES = LOOP % 'read w from "w.npy"; m += w', LOOP % 'write m to "m.npy"'
# Each worker is dealt one of the first members. The later one's failure may be waiting for its turn when the job saves.
MEMBERS = LOOP % 'each s in 0..6 { var u: [0..100] f64; read u from "w.npy"; iterate t in 0..60 { m += u } }'


def run_to_79(job, text):
    """Returns the working machines, by rank."""
    machines = Apart(job)
    np.save(job.data / "w.npy", np.ones(100))
    job.expect(text)
    machines.copy()
    for folder in job.data, job.directory / "expected":  # Or the submitter would lend it.
        (folder / "w.npy").unlink()
    machines.start(79, "--keep-inputs", "off")
    wait_until((job.directory / "reached").exists, "the iteration")
    working = [machine for machine in job.tessel.status("job")["machines"] if machine["workers"]]
    return sorted(working, key=lambda machine: machine["workers"][0]["rank"])


@pytest.mark.parametrize("text, rank", [(ADDS, 0), (ADDS, 1), (READS, 0), (READS, 1), (WRITES, 0), (MEMBERS, 0), (MEMBERS, 1)],
                         ids=["resumes-0", "resumes-1", "reads-0", "reads-1", "writes", "members-0", "members-1"])
def test_a_spare_takes_over_from_a_machine_that_has_lost_its_files(job, text, rank):
    victim = run_to_79(job, text)[rank]
    shutil.rmtree(job.directory / victim["name"][-1])
    if text == ADDS:
        os.kill(victim["workers"][0]["pid"], signal.SIGKILL)
    job.release()
    job.check(job.run.wait())
    assert not events_in(job.directory / "events", "paused")
    failures = [event["what"] for event in events_in(job.directory / "events", "failed")]
    assert failures and all(reason.startswith(f"on machine {victim['name']},") for reason in failures)


@pytest.mark.parametrize("text, said", [(READS, "w.npy"), (WRITES, "cannot write"), (MEMBERS, "w.npy")],
                         ids=["reads", "writes", "members"])
def test_it_is_a_mistake_if_all_have(job, text, said):
    run_to_79(job, text)
    for name in "abc":
        shutil.rmtree(job.directory / name)
    job.release()
    assert said in job.run.wait(1).stderr
    assert not events_in(job.directory / "events", "failed")
