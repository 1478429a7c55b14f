#!/usr/bin/python3
"""Runs many faulted jobs, and checks each against the promises. See README.md."""

import argparse
import json
import os
import sys
import traceback
from collections import Counter
from functools import partial
from multiprocessing import Pool
from pathlib import Path
from string import digits

sys.path[0] = str(Path(__file__).resolve().parents[1])

from promises.trial import run_trial


def attempt(trial, directory, seed):
    try:
        return trial(seed, directory)
    except Exception:
        return {"seed": seed, "findings": [("the harness", traceback.format_exc())]}


def report(summaries):
    whole = [summary for summary in summaries if "setup" in summary]
    print(f"{len(summaries)} runs, {sum(bool(one['faults']) for one in whole)} of them faulted")
    for key in "weather", "program":
        print(f"{key}:", dict(Counter(one["setup"][key].rstrip(digits) for one in whole)))
    for key in "faults", "events":
        counts = Counter(name for one in whole for name in one[key])
        print(f"{counts.total()} {key}:", dict(counts.most_common()))
    print("events at which the disks were verified:", sum(one["verified"] for one in whole))
    print("most iterations lost:", max((one["most_lost"] for one in whole), default=0))
    for at, what in enumerate(["trips of a member", "finished members"]):
        print(f"most {what} lost:", max((one.get("lost_of_members", (0, 0))[at] for one in whole), default=0))
    print("runs that needed --accept-older:", sum(one["went_back"] for one in whole))
    print("seeds with findings:", sorted(one["seed"] for one in summaries if one["findings"]))


def add_options(parser):
    parser.add_argument("directory", type=Path, help="for the records; use a new one for each build")
    parser.add_argument("first", type=int, help="the first seed")
    parser.add_argument("count", type=int, nargs="?", default=1)
    parser.add_argument("--jobs", type=int, default=4, help="runs at once")


def run_all(trial, options):
    directory = options.directory.resolve()
    directory.mkdir(parents=True, exist_ok=True)
    os.environ.setdefault("TESSEL_PIN", "0")
    os.environ.setdefault("TESSEL_BUILDS", str(directory / "builds"))

    summaries = []
    seeds = range(options.first, options.first + options.count)
    with Pool(options.jobs) as pool, open(directory / "summaries.jsonl", "a") as file:
        for summary in pool.imap_unordered(partial(attempt, trial, directory), seeds):
            summaries.append(summary)
            print(json.dumps(summary), file=file, flush=True)
            for claim, text in summary["findings"]:
                print(f"seed {summary['seed']}: {claim}: {text}", flush=True)
    report(summaries)
    return any(summary["findings"] for summary in summaries)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    add_options(parser)
    parser.add_argument("--large", action="store_true", help="1,000 processes on 22 machines")
    options = parser.parse_args()
    return run_all(partial(run_trial, large=options.large), options)


if __name__ == "__main__":
    sys.exit(main())
