"""A small sample of the campaign, and each case that a campaign has found."""

import errno
import signal
import time
from types import SimpleNamespace

import pytest

from faults.namespaces import Namespaces
from promises.checks import held_twice, stays_finished
from promises.disks import History
from promises.programs import prepare
from promises.records import submitters_clock
from promises.routine import Routine
from promises.trial import run_trial
from promises.weather import Weather

pytestmark = pytest.mark.skipif(not Namespaces.allowed(), reason="this user may not make namespaces")
SMALL = dict(machines=2, spares=1, processes=3, tiles=6, threads=1, streamed=False, lags=[0, 5000, 0], pace=4000)


@pytest.fixture
def trial(shared_directory):
    def run(seed, finds=(), **options):
        directory = shared_directory / "promises"
        summary = run_trial(seed, directory, **SMALL | {"again": False} | options)
        story = directory / str(seed) / "story"
        assert {claim for claim, _ in summary["findings"]} == set(finds), story.exists() and story.read_text()
        return summary

    return run


@pytest.mark.parametrize(
    "seed, weather, program",
    [(1, "calm", "main-traced"), (2, "storm", "scattered"), (3, "hail", "stateful"), (4, "dusk", "rereading"),
     (5, "ruin", "nested"), (6, "dawn", "ordered"), (7, "storm", "graph-7"),
     (8, "hail", "layering"), (9, "preempted", "deferring"), (10, "meddled", "sharing"), (22, "drained", "crowding"),
     (24, "cleaned", "stateful"), (25, "sick", "ordered"), (26, "harried", "deferring"), (43, "hail", "teams")],
)
def test_a_sample(trial, seed, weather, program):
    assert trial(seed, weather=weather, program=program, leashed=True)["faults"]


@pytest.mark.parametrize("name, words", [("crowding", "over the columns, cut by work"), ("deferring", "on every second trip")])
def test_a_program_takes_the_path_that_it_is_meant_for(tessel, shared_directory, name, words):
    program = prepare(shared_directory / "promises" / "shelf", name, 6)
    assert words in tessel("explain", *program.arguments, "-n", 1, "--input", ".").stdout


# What campaigns have found. The journal tells of each.


class MendedSpare(Weather):
    def calm(self):
        first, second = self.world.machines[:2]
        for machine in first, second:
            self._await_iteration(self.world.saved() + 1)
            machine.set_dial("error", errno.EIO)
            self._await_fresh_save("the job to get past a failing disk")
            machine.set_dial("error", 0)


def test_a_mended_disk_is_tried_again_before_the_job_pauses(trial):
    assert trial(11, script=MendedSpare, weather="calm", program="ordered")["events"].count("resumed") >= 2


class Peace(Weather):
    def calm(self):
        pass


def test_a_finished_job_that_read_its_own_files_runs_again(trial):
    assert trial(12, script=Peace, weather="calm", program="rereading", again=True)["commands"] == 2


class FrozenWriter(Weather):
    def _bare_fault(self):
        return self.faults.ambush_at("rename", self.world.machines, seconds=60, number=signal.SIGSTOP)


def test_without_checkpoints_a_lost_machine_leaves_no_partial_file(trial):
    assert trial(13, script=FrozenWriter, weather="bare", program="writing")["faults"]


class DamagedCopies(Weather):
    def ruin(self):
        self._await_iteration(100)
        self._before_the_crash()
        cure = self.faults.hold_down(self.world.client, *self.world.machines)
        for machine in self.world.machines:
            for path in machine.disk.scratch.glob("*/*.copy"):
                content = bytearray(path.read_bytes())
                content[8192::64] = bytes(byte ^ 1 for byte in content[8192::64])  # Not the first pages.
                path.write_bytes(content)
        cure()
        self._give_up_if_stuck()

    def _before_the_crash(self):
        pass


def test_a_failure_is_never_placed_before_the_last_save(trial):
    assert "failed" in trial(14, script=DamagedCopies, weather="ruin", program="ordered")["events"]


class DamagedCopiesOfAnUnfinishedSave(DamagedCopies):
    def _before_the_crash(self):
        slow = next(one for one in self.world.machines if one.disk.histories[-1].verify(time.time())["checkpoints"])
        self.faults.ambush_at("sync", [slow], seconds=60, number=signal.SIGSTOP)
        self._linger(1)


def test_an_older_start_announces_no_save_that_never_was(trial):
    assert trial(17, script=DamagedCopiesOfAnUnfinishedSave, weather="ruin", program="ordered")["went_back"]


class KilledReceiver(Weather):
    def dusk(self):
        self.world.command.may_end_with.add(-signal.SIGKILL)
        self.faults.ambush_at("rename", [self.world.client], seconds=60, number=signal.SIGKILL)


def test_a_submitter_killed_while_it_receives_an_output_leaves_no_partial_file(trial):
    assert trial(15, script=KilledReceiver, weather="dusk", program="ordered", streamed=True)["faults"]


class OldDisks(Weather):
    def ruin(self):
        self._await_iteration(100)
        moment = time.time()
        self._await_iteration(350)
        cure = self.faults.hold_down(*self.world.machines)
        for machine in self.world.machines:
            machine.disk.restore(moment)
        cure()
        self._give_up_if_stuck()


def test_a_job_that_reads_its_own_files_can_accept_an_older_start(trial):
    assert trial(16, script=OldDisks, weather="ruin", program="rereading")["went_back"]


class OneRackIsLeft(Weather):
    def hasty(self):
        self._await_iteration(100)
        release = self.faults.hold_down(self.world.machines[2])
        self._await_fresh_save("the job to go on in one rack")
        release()


def test_a_job_that_is_left_with_one_rack_says_so(trial):
    assert "resumed" in trial(18, script=OneRackIsLeft, weather="hasty", program="ordered", racks="aab")["events"]


class KilledLastPublisher(Routine):
    def published(self):
        world = self.world
        self._await((world.directory / "out" / "step530.npy").exists, "the last file before the end")
        self._linger(1)
        world.later(1, world.leash.unlink)
        self._strike_the_publisher(60)


def test_a_job_has_finished_only_when_its_outputs_are_published(trial):
    assert trial(23, script=KilledLastPublisher, weather="published", program="replacing", leashed=True)["faults"]


# Doctored records, which show that the checks can fail.


class CrowdedAfterAllCountAgain(OneRackIsLeft):
    def hasty(self):
        super().hasty()
        census = self.world.census
        assert self._await(lambda: len(census.history[-1][1]) == 3, "every machine to count")
        doctored = census.history.copy()  # It leaves out the second loss.
        super().hasty()
        self._await(lambda: False, "the end")
        census.history = doctored


def test_a_warning_waives_the_rule_of_racks_only_until_the_machines_count_again(trial):
    trial(19, finds=["two copies"], script=CrowdedAfterAllCountAgain, weather="hasty", program="ordered", racks="aab",
          pace=20_000)


class NobodyAskedAgain(Peace):
    def before_second_run(self):
        (self.world.directory / "out/a.npy").unlink()

    def pass_through(self):
        super().pass_through()
        world = self.world
        end, again = world.events("finished")[0]["time"], world.commands[1]
        again.began = end - 0.01  # Too late to attach, so it may run the job again.
        assert not list(stays_finished(world))
        again.ended = again.began  # Now only the command that reported the end could have.


def test_a_start_after_the_end_is_not_credited_to_the_command_that_reported_it(trial):
    trial(20, finds=["stays finished"], script=NobodyAskedAgain, weather="calm", program="ordered", again=True)


class NamesNeverSynced(Peace):
    def pass_through(self):
        super().pass_through()
        for machine in self.world.machines:
            for listing in machine.disk.histories[-1].directory.glob("* job-* names"):
                listing.unlink()


def test_a_copy_whose_name_was_not_synced_does_not_count(trial):
    trial(21, finds=["two copies"], script=NamesNeverSynced, weather="calm", program="ordered")


class EachFileIsACopy(History):
    def verify(self, moment, without=()):
        return {"checkpoints": [dict(epoch=1, iteration=7, tiles=[0]) for name in self.at_best(moment) if name not in without]}


@pytest.mark.parametrize("name, new", [("old.copy", set()), ("new.copy", {(1, 7)})])
def test_a_copy_that_comes_back_under_its_old_name_is_not_a_new_one(tmp_path, name, new):
    for second, change in (1, "old.copy"), (2, "old.copy gone"), (4, name):
        (tmp_path / f"{second * 10**9} {second * 10**9} {change}").touch()
    machines = [SimpleNamespace(name=one, disk=SimpleNamespace(histories=[EachFileIsACopy(tmp_path)])) for one in "ab"]
    world = SimpleNamespace(machines=machines, setup=SimpleNamespace(racks="", tiles=1))
    assert held_twice(world, 5, new_since=3) == new


def test_times_follow_a_drifting_clock_and_ignore_slow_readings():
    readings = [{"time": time, "took": 0.002, "ahead": 25e-6 * time} for time in range(1000)]
    for reading in readings[400:430]:
        reading.update(took=0.2, ahead=0.1)
    move = submitters_clock(readings)
    for second in 5, 415, 985:
        assert move(second * 10**9) == pytest.approx(second * (10**9 + 25_000), abs=1000)
