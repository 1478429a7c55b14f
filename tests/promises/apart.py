#!/usr/bin/python3
"""The same check on separate machines, which you start and break by any means. See README.md."""

import argparse
import json
import shutil
import sys
import tarfile
import tempfile
from dataclasses import asdict
from multiprocessing import Pool
from pathlib import Path
from random import Random

sys.path[0] = str(Path(__file__).resolve().parents[1])

from promises import records, witnesses
from promises.campaign import report
from promises.checks import CHECKS
from promises.programs import NEWEST_PROGRAMS, PROGRAMS, WIDER_PROGRAMS, prepare
from promises.weather import Setup
from support import Tessel, wait_until

# The first three need a shared directory, `main` would be over before any fault came, and the records
# of the last two take gigabytes.
UNUSABLE = ["rereading", "replacing", "in-pieces", "main", "bulky", "patching"]
USABLE = [name for name in PROGRAMS + WIDER_PROGRAMS + NEWEST_PROGRAMS if name not in UNUSABLE]


def _make_keys(source, destination):
    with tempfile.TemporaryDirectory() as directory, Tessel(directory) as tessel:
        command = tessel.start("run", source, "--machines", 2, "--interface", "lo", "--job", "job")
        wait_until(lambda: "waiting for" in command.stderr, "the job's keys")
        shutil.copytree(Path(directory, "job", "keys"), destination, ignore=shutil.ignore_patterns("version"))


def plan(options):
    jobs, nothing = [], options.plan / "nothing.tsl"
    options.plan.mkdir(parents=True, exist_ok=True)
    nothing.write_text("print 0\n")
    for number, seed in enumerate(range(options.first, options.first + options.count)):
        random = Random(seed)
        machines = random.randint(2, min(4, options.machines))
        spares = min(random.choice([0, 1, 2, 2]), options.machines - machines)
        setup = Setup("apart", USABLE[seed % len(USABLE)], machines, spares, random.randint(machines, machines + 2),
                      random.choice([6, 13]), random.choice([1, 1, 2]), True, [], random.choice([10_000, 25_000]))
        program = prepare(options.plan / "shelf", setup.program, setup.tiles)
        _make_keys(nothing, options.plan / "keys" / str(seed))
        chosen = random.sample(range(1, options.machines + 1), machines + spares)
        setup.two_disks = random.random() < 0.3
        if machines > 2 and random.random() < 0.5:  # No rack is large enough for the job to start wholly in it.
            setup.racks = "abcabc"[: len(chosen)]
            if options.machines >= 6:  # Machines I and I + 3 are then one rack in every job, and can be lost as one.
                firsts = [rack + random.choice([0, 3]) for rack in random.sample(range(3), 3)]
                chosen = [1 + (first + step) % 6 for step in (0, 3) for first in firsts][: len(chosen)]
        jobs.append({"seed": seed, "number": number, "setup": asdict(setup), "program": asdict(program),
                     "machines": chosen})
    (options.plan / "jobs.json").write_text(json.dumps(jobs, default=str))


def _jobs(options):
    return json.loads((options.plan / "jobs.json").read_text())


def run(options):
    options.record.mkdir(parents=True, exist_ok=True)
    (witnesses.serve if options.index else witnesses.submit)(options, _jobs(options))


def spoil(options):
    witnesses.spoil(options, Random())


def pack(options):
    with tarfile.open(options.archive, "w:xz", preset=3) as archive:
        (records.pack_machine if options.index else records.pack_submitter)(options, archive)


def _judge_one(directory, job, faults):
    record = records.Record(directory, job)
    checks = [records.goes_on, records.nodes_end_well, *CHECKS]
    findings = [(check.__name__.replace("_", " "), text) for check in checks for text in list(check(record))[:3]]
    began, ended = record.commands[0].began, max((event["time"] for event in record.events()), default=0)
    struck = [name for time, name, *victims in faults
              if began < float(time) < ended and {0, *job["machines"]} & set(map(int, victims))]
    return {"seed": job["seed"], "setup": job["setup"], "faults": struck, "findings": findings, "went_back": False,
            "events": [event["event"] for event in record.events()], "verified": record.verified,
            "most_lost": record.most_lost}


def judge(options):
    for path in options.archives:
        with tarfile.open(path) as archive:
            archive.extractall(options.into)
    faults = [line.split() for line in options.faults.read_text().splitlines()]
    runs = [(options.into / str(job["seed"]), job, faults) for job in _jobs(options)]
    with Pool() as pool:
        summaries = pool.starmap(_judge_one, [one for one in runs if one[0].exists()])
    for summary in summaries:
        for claim, text in summary["findings"]:
            print(f"seed {summary['seed']}: {claim}: {text}")
    report(summaries)
    print("runs that met a failure:", sum(bool({"failed", "resumed"} & set(one["events"])) for one in summaries))
    return any(summary["findings"] for summary in summaries)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)
    path = {"type": lambda text: Path(text).resolve()}

    def command(action, help):
        one = commands.add_parser(action.__name__, help=help)
        one.set_defaults(action=action)
        if action in (plan, run, judge):
            one.add_argument("plan", **path, help="a directory, at the same path on every machine")
        if action in (run, spoil, pack):
            one.add_argument("--index", type=int, required=True, help="0 for the submitter, then 1, 2, ...")
            one.add_argument("--work", **path, required=True, help="on the disk that faults harm")
            one.add_argument("--record", **path, required=True, help="on one that they spare")
        return one.add_argument

    option = command(plan, "choose the jobs, and find their right answers")
    for name in "first", "count":
        option(name, type=int)
    option("--machines", type=int, required=True, help="besides the submitter")
    option = command(run, "take part; give it again after a crash")
    option("--submitter", required=True, help="its address")
    option("--interface", required=True)
    option("--port", type=int, default=4000, help=f"and {witnesses.PORTS_EACH} more for each job")
    option("--jobs", type=int, default=4, help="at once")
    option("--until", type=float, default=float("inf"), help="the Unix time after which no job begins")
    command(spoil, "harm the disk of a machine that is down")("harm", choices=["erase", "erase_second", "roll_back", "rot"])
    command(pack, "put this machine's record in a file")("archive", **path)
    option = command(judge, "hold the records against the promises")
    option("archives", nargs="+", **path)
    option("--into", **path, required=True, help="a new directory")
    option("--faults", **path, required=True, help="lines of UNIX_TIME NAME INDEX...; only for counting")
    options = parser.parse_args()
    return options.action(options)


if __name__ == "__main__":
    sys.exit(main())
