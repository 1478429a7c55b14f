"""A recovery replaces only the processes that were lost. The others leave their epoch, and roll back."""

import os
import signal
from contextlib import suppress
from pathlib import Path

import pytest

from support import wait_until

from .test_each import write
from .test_members_trips import visits


def workers(job):
    return {one["rank"]: one["pid"] for machine in job.machines() for one in machine["workers"]}


def ranks_on(job, name):
    return {one["rank"] for machine in job.machines() if machine["name"] == name for one in machine["workers"]}


def replaced_by(job, fault):
    """The ranks that have another process after it."""
    before = workers(job)
    fault()
    job.wait_for_recovery()
    return {rank for rank, pid in workers(job).items() if pid != before[rank]}


@pytest.mark.parametrize("role", ["follower", "coordinator"])
def test_the_workers_of_other_machines_outlive_a_loss(job, role):
    job.start(machines=4, spares=1, processes=8)
    victim = job.followers()[0] if role == "follower" else job.coordinator()
    lost = ranks_on(job, victim)
    assert replaced_by(job, lambda: job.kill(victim)) == lost
    job.finish()


def test_a_spare_has_started_its_workers_beforehand(integer_job):
    job = integer_job.start(machines=4, spares=1, processes=8)
    waiting = wait_until(lambda: len(found := {pid for pid, name in job.tessel.processes().items() if name == "tessel-standby"}) == 2 and found)
    job.kill(job.followers()[0])
    job.wait_for_recovery()
    assert waiting < set(workers(job).values())
    job.finish()


def connections_of(pid):
    """The two addresses of each of its established TCP sockets."""
    own = set()
    for path in Path(f"/proc/{pid}/fd").iterdir():
        with suppress(FileNotFoundError):  # A node opens and closes files meanwhile.
            own.add(os.readlink(path))
    rows = [line.split() for line in Path(f"/proc/{pid}/net/tcp").read_text().splitlines()[1:]]
    return {(row[1], row[2]) for row in rows if row[3] == "01" and f"socket:[{row[9]}]" in own}


def test_and_so_do_the_connections_between_them(integer_job):
    job = integer_job.start(machines=4, spares=1, processes=4)
    victim = job.followers()[0]
    lost = ranks_on(job, victim)
    pids = workers(job)
    survivors = [pid for rank, pid in pids.items() if rank not in lost]
    with job.standing_still():
        # Rank 0 may also have one to the keeper.
        from_workers = {ends[::-1] for pid in pids.values() for ends in connections_of(pid)}
        before = [connections_of(pid) & from_workers for pid in survivors]
    job.kill(victim)
    job.wait_for_recovery()
    with job.standing_still():
        assert all(len(old) > 1 and len(old - connections_of(pid)) <= 1 for pid, old in zip(survivors, before))
    job.finish()


def test_and_those_that_carry_copies_if_they_are_idle(tessel):
    hold, events = tessel.write("", "hold"), tessel.directory / "events"
    program = write(tessel, "var u: [0..60] int\niterate k in 0..40 { u += 1; if k == 25 { assert hold(k) == 0 } }\nprint sum(u)")
    run = tessel.start("run", program, "-n", 6, "--simulate-machines", 6, "--spares", 1, "--job", "job", "--events", "events")
    run.wait_for_event(events, "saved", lambda event: event["iteration"] == 25)
    machines = [machine for machine in tessel.status("job")["machines"] if machine["workers"]]
    victim = next(machine["pid"] for machine in machines if not machine["coordinator"])
    pids = [machine["pid"] for machine in machines if machine["pid"] != victim]
    before = [connections_of(pid) for pid in pids]
    os.killpg(victim, signal.SIGKILL)
    run.wait_for_event(events, "resumed")
    from_survivors = {ends[::-1] for old in before for ends in old}
    broken = sum(len(old & from_survivors - connections_of(pid)) for pid, old in zip(pids, before))
    hold.unlink()
    assert run.wait().stdout == "2400\n" and broken < 8  # Each has two ends, and four lead from one survivor to another.


def test_so_do_the_neighbours_of_a_worker_that_is_killed_time_after_time(job):
    job.start(machines=3, spares=0, processes=6)
    for rank in 0, 3, 5:
        assert replaced_by(job, lambda rank=rank: job.kill_worker(rank)) == {rank}
    job.finish()


def test_a_worker_that_cannot_leave_its_epoch_is_replaced(job):
    job.start(machines=2, spares=0, processes=4)
    frozen = job.worker(1)

    def fault():
        os.kill(frozen, signal.SIGSTOP)
        job.kill_worker(2)

    assert replaced_by(job, fault) == {1, 2}
    assert frozen not in job.tessel.processes()
    job.finish()


def test_workers_stand_by_through_a_pause(job):
    job.start(machines=3, spares=0, processes=6)
    victim = job.followers()[0]
    lost = ranks_on(job, victim)

    def fault():
        job.kill(victim)
        job.wait_for("paused")
        assert "tessel-worker" not in job.tessel.processes().values()
        job.start_node(victim)

    assert replaced_by(job, fault) == lost
    job.finish(may_pause=True)


def test_a_worker_whose_member_is_under_way_outlives_a_loss(tessel):
    hold, events = tessel.write("", "hold"), tessel.directory / "events"
    program = write(tessel, """var n = 0
        each m in 0..3 {
          var own = 0
          iterate k in 0..40 { own += 1 + visit(1000 * m + k); var naps = 0; while k == 1 and is_held(naps) == 1 { naps += 1 + nap(1000) } }
          n += own
        }
        print n""")
    run = tessel.start("run", program, "-n", 3, "--simulate-machines", 3, "--job", "job", "--events", "events")
    wait_until(lambda: all(visits(tessel)[1000 * m + 1] for m in range(3)), "the members")
    before = [machine["workers"][0]["pid"] for machine in tessel.status("job")["machines"]]
    os.kill(before[1], signal.SIGKILL)
    run.wait_for_event(events, "resumed")
    after = {worker["pid"] for machine in tessel.status("job")["machines"] for worker in machine["workers"]}
    hold.unlink()
    assert run.wait().stdout == "120\n" and after & set(before)
