"""Holds the record of a run against each claim. Every check yields what it finds wrong."""

import re
from collections import Counter, defaultdict

from faults import traces
from faults.traces import MOST_LOST
from promises import members
from promises.programs import GRAPH
from support import files_in

FIELDS = {
    "started": {"processes", "tiles", "machines"},
    "saved": {"iteration"},
    "failed": {"what", "iteration"},
    "resumed": {"iteration", "processes"},
    "paused": {"reason"},
    "tuned": {"iteration", "values"},
    "straggler": {"machine", "resource", "what"},
    "finished": {"iterations", "setup_s", "solve_s", "total_s", "rounds", "sent_bytes", "max_received_bytes",
                 "peak_memory_bytes", "nonzero_imbalance", "work_imbalance"},
}


def same_bytes(world):
    found, expected = files_in(world.directory / "out"), world.program.files
    if world.finished() and (wrong := {name for name, _ in set(found.items()) ^ set(expected.items())}):
        yield f"these files are wrong, missing or left over: {sorted(wrong)[:8]}"


def whole_files(world):
    expected = world.program.files
    for name, digest in world.seen_files:
        if world.setup.program.startswith(GRAPH) and name.startswith("state"):
            continue  # Only its last version is known, and `same_bytes` holds it to that.
        if digest != expected.get(name) and not (name == "latest.npy" and digest in expected.values()):
            yield f"{name} was once seen with contents that no undisturbed run gives it"


def each_line_once(world):
    expected, log = world.program.printed, world.directory / "job" / "log"
    texts = [(f"command {number}", one.running.stdout, one.running.process.poll() == world.program.status)
             for number, one in enumerate(world.commands)]
    for name, text, complete in [*texts, ("the log", log.read_text() if log.exists() else "", world.finished())]:
        if text != expected if complete else not expected.startswith(text):
            yield f"the {len(text.splitlines())} lines of {name} are not the {len(expected.splitlines())} expected"


def exit_status(world):
    for number, command in enumerate(world.commands):
        status = command.running.process.poll()
        if command.ended_wrongly():
            yield f"command {number} ended with {status}: {command.running.stderr[-400:]}"
        elif status == 1 and command.running.stderr.count("error[") != 1:
            yield f"command {number} did not report the program's error once: {command.running.stderr[-400:]}"


def well_formed_events(world):
    for event in world.events():
        if not FIELDS.get(event["event"], {"unknown"}) <= set(event) or "" in (event.get("reason"), event.get("what")):
            yield f"the event {event}"
    counts = [event["iterations"] for event in world.events("finished")]
    expected = set() if world.program.status else {world.program.iterations}
    if world.finished() and (set(counts) != expected or len(counts) > len(world.commands)):
        yield f"`finished` gave {counts} iterations, not {world.program.iterations}"


def _with_last_save(world):
    """Each event, and the iteration that had been promised before it."""
    saved, went_back = 0, world.went_back
    for event in world.events():
        if went_back and event["time"] > went_back:
            saved, went_back = 0, None
        yield event, saved
        if event["event"] in ("saved", "resumed"):
            saved = event["iteration"]


def resumes_from_the_latest(world):
    for event, saved in _with_last_save(world):
        if event["event"] in ("saved", "resumed", "failed") and event["iteration"] < saved:
            yield f"{event} came after iteration {saved} was saved"


def _crowded_racks(world, moment):
    """Those that may have both copies of a tile: the run has said so of them, and the machines that
    counted at that moment were too few to give no rack more than half of the work."""
    setup = world.setup
    if not setup.racks or setup.weather not in ("hasty", "apart"):  # No other leaves too few that count.
        return set()
    racks = {machine.name: rack for machine, rack in zip(world.machines, setup.racks)}
    sizes = Counter(racks[name] for name in world.census.counting(moment) & set(racks))
    if sum(min(size, setup.machines // 2) for size in sizes.values()) >= setup.machines:
        return set()
    said = "".join(command.running.stderr for command in world.commands)
    return set(re.findall(r"failure domain (\w+), so it has both copies of some tiles", said))


def _places(world, moment):
    """The two copies must lie in two of these."""
    racks, crowded = world.setup.racks or [None] * len(world.machines), {None, *_crowded_racks(world, moment)}
    return [machine.name if rack in crowded else rack for machine, rack in zip(world.machines, racks)]


def held_twice(world, moment, new_since=0):
    """The (epoch, iteration) of each checkpoint that had been synced whole on two machines (or racks), in
    files first named after `new_since`. A disk that the harness spoiled is credited with what it held until then."""
    holders = defaultdict(set)
    for place, machine in zip(_places(world, moment), world.machines):
        old = {name for history in machine.disk.histories for name in history.ever_named(new_since)} if new_since else ()
        for history in machine.disk.histories:
            for held in history.verify(moment, without=old)["checkpoints"]:
                for tile in held["tiles"]:
                    holders[held["epoch"], held["iteration"], tile].add(place)
    counts = Counter(key[:2] for key, names in holders.items() if len(names) >= 2)
    return {key for key, count in counts.items() if count == world.setup.tiles}


def _saved_anew(world, event, last_save, since=0):
    """Exact but slow. Epochs' numbers cannot always tell: two epochs may share one, and a `saved`
    may be heard when the disks are in a later epoch already."""
    histories = [history for machine in world.machines for history in machine.disk.histories]
    for moment in sorted(moment for history in histories for moment in history.moments() if moment > since):
        if any(held == last_save for _, held in held_twice(world, moment)):
            return any(held >= event["iteration"] for _, held in held_twice(world, event["time"], moment))
    return False


def two_copies(world):
    """When a save is announced, and still at every later event. A resumed job needs new copies."""
    epoch, last_save, saves = 0, 0, [0, 0]
    for event, saved in _with_last_save(world):
        kind = event["event"]
        needed = event["iteration"] if kind in ("saved", "resumed") else saved
        if needed == 0 or kind == "finished":
            continue
        held = held_twice(world, event["time"])
        epochs = [key[0] for key in held if key[1] >= needed]
        world.verified += 1
        if not epochs:
            yield f"at {event}, two machines had synced only the (epoch, iteration) {sorted(held)}"
        elif kind == "saved":
            epoch, last_save = min(epochs), needed
            saves.append(event["time"])
        elif kind == "resumed" and max(epochs) <= epoch:
            # Looking only since the save before is quicker, and can only count more files as old.
            if not any(_saved_anew(world, event, last_save, since) for since in (saves[-2], 0)):
                yield f"at {event}, the state had not been saved again"


def _trace(world):
    return traces.steps_in(world.directory / "trace")


def lost_iterations(world):
    """By the workers' own trace, and by the events. It is measured even when the user gave them up."""
    losses, complete = traces.losses(_trace(world)), 0
    for event in world.events():
        if event["event"] == "failed":
            complete = max(complete, event["iteration"])
        elif event["event"] == "resumed":
            losses.append(complete - event["iteration"])
    if not world.went_back:
        world.most_lost = max(losses, default=0)
        if world.most_lost > MOST_LOST:
            yield f"{world.most_lost} iterations were lost"


def lost_members(world):
    if not world.went_back:
        visits = members.visits_in(world.directory / "trace.members")
        world.lost_of_members = members.most_trips_lost(visits), members.most_members_lost(visits)
        if max(world.lost_of_members) > MOST_LOST:
            yield "a member lost {} trips, and an epoch {} finished members".format(*world.lost_of_members)


def same_layout(world):
    asked = {command.processes for command in world.commands}
    for event in world.events():
        began = [command.processes for command in world.commands if command.began <= event["time"]]
        if event.get("processes", began[-1]) != began[-1]:
            yield f"{event}, when {began[-1]} processes were asked for"
    for status in world.statuses:
        ranks = sorted(worker["rank"] for machine in status["machines"] for worker in machine["workers"])
        if status["state"] == "running" and ranks not in [list(range(count)) for count in asked]:
            yield f"`status` said running, with the ranks {ranks[:20]}"
    workers = Counter(iteration for _, iteration in {step[:2] for step in _trace(world)})
    if world.finished() and world.setup.program != "main":
        if short := [done for done in range(1, world.program.traced + 1) if workers[done] < min(asked)]:
            yield f"fewer than {min(asked)} processes did the iterations {short[:10]}"


def _may_have_missed(world, command, end):
    """Whether it was given just before that end, and found the job only when it was over."""
    reports = len(re.findall(r"finished (?:[\d,]+ iterations? )?in ", command.running.stderr))
    ended_again = any(end < event["time"] < command.ended for event in world.events("finished"))
    return command.began <= end < command.ended and reports <= ended_again


def stays_finished(world):
    """No epoch begins after `finished`, unless a command that was not told of it runs the job again, or changes a tunable."""
    births = {}
    for step in _trace(world):
        births.setdefault(step.life, step.time / 1e9)
    signs = [(time, "a worker began") for time in births.values()]
    signs += [(one["time"], f"`{one['event']}` came") for one in world.events() if one["event"] in ("started", "resumed")]
    for end in (event["time"] for event in world.events("finished")):
        started_anew = any(event["time"] > end for event in world.events("started"))
        if started_anew and any(_may_have_missed(world, command, end) for command in world.commands):
            continue
        next_end = min((one["time"] for one in world.events("finished") if one["time"] > end), default=float("inf"))
        if any(end < one["time"] <= next_end and one["iteration"] == world.program.iterations for one in world.events("tuned")):
            continue
        again = [one.began for one in world.commands if one.began > end and "to run it afresh" not in one.running.stderr]
        if late := [(time, what) for time, what in signs if end < time < min(again, default=float("inf"))]:
            yield f"{min(late)[1]} {min(late)[0] - end:.1f} s after the job had finished"


def no_needless_pause(world):
    if world.setup.weather in ("calm", "muted", "hail", "racks", "slow", "drained", "cleaned", "meddled", "sick", "harried"):
        for event in world.events("paused"):
            if not any(began < event["time"] < ended for began, ended in world.excused):
                yield f"one fault, with a spare at hand, gave {event}"


CHECKS = [same_bytes, whole_files, each_line_once, exit_status, well_formed_events, resumes_from_the_latest,
          two_copies, lost_iterations, lost_members, same_layout, stays_finished, no_needless_pause]
