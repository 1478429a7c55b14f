#!/usr/bin/python3
"""Looks for cliffs in random chains of two or three tasks. Every answer is checked against a generated C++ twin.

It flags, by counts:
  bytes      a trip sends over twice what the processes need of one another
  passes     a trip makes over twice as many passes as the twin
  spelling   a respelling has other steps than the plain program, or sends over twice as much
and by the clock, which needs a quiet machine:
  twin       a trip takes over 1.5 times as long as the twin's
  scaling    all the processes are not twice as fast as one
  slow spelling   a respelling takes over 1.5 times as long as the plain program
A run that has to be stopped is flagged as a `timeout`, also with --counts-only.

The exit status is 1 if anything is flagged, and 2 for a wrong answer.
"""

import argparse
import json
import math
import os
import subprocess
import sys
import tempfile
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

from compositions import TASKS, compose
from writers import BLOCK, GROUP, SPELLINGS

MOST_WASTE, MOST_SLOWDOWN, LEAST_SPEEDUP = 2, 1.5, 2
FIRST_TRIPS = 2
TIMED_OUT = 124  # The status of the `timeout` command.
BYTES_OF_ROUNDS = 1024  # Allowed to each process on a trip, for headers and totals.


class WrongAnswer(Exception):
    pass


class TooSlow(Exception):
    pass


@dataclass
class Cost:
    seconds: float
    sent_bytes: float = 0


def output_of(*command: object, **environment: str) -> str:
    words = list(map(str, command))
    done = subprocess.run(words, stdout=subprocess.PIPE, text=True, check=False, env=os.environ | environment)
    if done.returncode == TIMED_OUT:
        raise TooSlow
    done.check_returncode()
    return done.stdout


class Trial:
    """One seed's programs."""

    def __init__(self, args: argparse.Namespace, seed: int, folder: Path) -> None:
        self.args, self.seed, self.folder = args, seed, folder
        self.plain = compose(seed, "plain", args.columns)
        self.answers: dict[int, float] = {}  # The twin's, by the number of trips.
        self.flags: set[str] = set()

    def cost_of_trip(self, run: Callable[[int], Cost]) -> Cost:
        """The time includes a share of filling the arrays. The bytes leave out the first trips, which plan."""
        steps, repeats = self.args.steps, 1 if self.args.counts_only else self.args.repeats
        start = run(FIRST_TRIPS)
        best = min((run(FIRST_TRIPS + steps) for _ in range(repeats)), key=lambda cost: cost.seconds)
        return Cost(best.seconds / (FIRST_TRIPS + steps), (best.sent_bytes - start.sent_bytes) / steps)

    def run_twin(self) -> Cost:
        source, twin = self.folder / f"{self.seed}.cpp", self.folder / f"{self.seed}.twin"
        source.write_text(self.plain.twin)
        output_of("g++", "-O3", "-march=native", "-ffast-math", "-fopenmp", source, "-o", twin)

        def run(steps: int) -> Cost:
            said = output_of(twin, self.args.rows, self.args.columns, steps, OMP_NUM_THREADS=str(self.args.n))
            self.answers[steps], seconds = map(float, said.split())
            return Cost(seconds)

        return self.cost_of_trip(run)

    def command(self, verb: str, spelling: str, steps: int) -> list[object]:
        program = self.folder / f"{self.seed}_{spelling}.tsl"
        program.write_text(compose(self.seed, spelling, self.args.columns).program)
        sizes = {"n": self.args.rows, "m": self.args.columns, "steps": steps}
        return [self.args.tessel, verb, program, *(f"--set={name}={value}" for name, value in sizes.items())]

    def run_tessel(self, spelling: str, processes: int) -> Cost:
        def run(steps: int) -> Cost:
            events = self.folder / "events"
            events.unlink(missing_ok=True)
            options = ["-q", "-n", processes, "--checkpoint", "off", "--events", events]
            answer = float(output_of("timeout", self.args.timeout, *self.command("run", spelling, steps), *options))
            if not math.isclose(answer, self.answers[steps], rel_tol=1e-9):
                raise WrongAnswer(f"seed {self.seed}, {spelling}, -n {processes}: {answer}, but the twin gives {self.answers[steps]}")
            finished = json.loads(events.read_text().splitlines()[-1])
            return Cost(finished["solve_s"], finished["sent_bytes"])

        return self.cost_of_trip(run)

    def steps_of(self, spelling: str) -> Counter[str]:
        """What `tessel explain` counts in a trip."""
        command = self.command("explain", spelling, self.args.steps)
        trip = json.loads(output_of(*command, "--json"))["loops"][0]
        private = output_of(*command).count(" private loop: ")
        return Counter({"passes": trip["passes"], "rounds": trip["rounds"], "private loops": private})

    def judge(self, flag: str, is_cliff: bool, text: str) -> None:
        print(f"  {flag.upper() if is_cliff else '':14}{text}", flush=True)
        if is_cliff:
            self.flags.add(flag)

    @contextmanager
    def flagging_timeouts(self) -> Iterator[None]:
        try:
            yield
        except TooSlow:
            self.judge("timeout", True, f"  was stopped after {self.args.timeout} s")

    def judge_respelling(self, spelling: str, steps: Counter[str], plain: Cost, needed_bytes: int) -> None:
        own = self.steps_of(spelling)
        changes = [f"{kind} {own[kind] - steps[kind]:+}" for kind in steps if own[kind] != steps[kind]]
        self.judge("spelling", bool(changes), f"if {SPELLINGS[spelling]}: {', '.join(changes) or 'the same steps'}")
        cost = self.run_tessel(spelling, self.args.n)
        if cost.sent_bytes > MOST_WASTE * max(needed_bytes, plain.sent_bytes):
            self.judge("spelling", True, f"  sends {cost.sent_bytes:,.0f} bytes a trip")
        if not self.args.counts_only:
            slowdown = cost.seconds / plain.seconds
            self.judge("slow spelling", slowdown > MOST_SLOWDOWN, f"  takes {slowdown:.1f} times as long")

    def judge_all(self) -> None:
        args, judge = self.args, self.judge
        twin, plain, steps = self.run_twin(), self.run_tessel("plain", args.n), self.steps_of("plain")
        needed, passes = args.n * (self.plain.needed_bytes + BYTES_OF_ROUNDS), steps["passes"]
        judge("bytes", plain.sent_bytes > MOST_WASTE * needed, f"sends {plain.sent_bytes:,.0f} bytes a trip, and needs {needed:,}")
        judge("passes", passes > MOST_WASTE * self.plain.passes, f"makes {passes} passes, and the twin {self.plain.passes}")
        if not args.counts_only:
            slowdown, speedup = plain.seconds / twin.seconds, self.run_tessel("plain", 1).seconds / plain.seconds
            judge("twin", slowdown > MOST_SLOWDOWN, f"takes {1e3 * plain.seconds:.2f} ms, {slowdown:.1f} times the twin's")
            judge("scaling", speedup < LEAST_SPEEDUP, f"{args.n} processes are {speedup:.1f} times as fast as one")
        for spelling in args.spellings:
            if compose(self.seed, spelling, args.columns).program != self.plain.program:
                with self.flagging_timeouts():
                    self.judge_respelling(spelling, steps, plain, needed)

    def find_cliffs(self) -> set[str]:
        """Prints what it measures, and gives the names of the flags."""
        print(f"seed {self.seed}: {self.plain.name}")
        with self.flagging_timeouts():
            self.judge_all()
        return self.flags


def main() -> int:
    respellings = [name for name in SPELLINGS if name != "plain"]
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("seeds", type=int, nargs="*", default=range(2 * len(TASKS)))
    parser.add_argument("-n", type=int, default=8, help="processes, and the twin's threads")
    parser.add_argument("--rows", type=int, default=8000, help=f"a multiple of {GROUP}")
    parser.add_argument("--columns", type=int, default=600, help=f"a multiple of {BLOCK}")
    parser.add_argument("--steps", type=int, default=30, help=f"trips after the first {FIRST_TRIPS}")
    parser.add_argument("--repeats", type=int, default=3, help="the quickest counts")
    parser.add_argument("--timeout", type=int, default=60, help="seconds for one run")
    parser.add_argument("--spellings", nargs="*", choices=respellings, default=respellings)
    parser.add_argument("--counts-only", action="store_true", help="flag nothing by the clock")
    parser.add_argument("--keep", type=Path, help="a folder for the programs and their twins")
    parser.add_argument("--tessel", default=Path(__file__).resolve().parents[2] / "build/bin/tessel")
    args = parser.parse_args()
    if min(args.rows, args.columns) < 1 or args.rows % GROUP or args.columns % BLOCK:
        parser.error(f"--rows must be a positive multiple of {GROUP}, and --columns of {BLOCK}")
    with tempfile.TemporaryDirectory() as work:
        folder = (args.keep or Path(work)).resolve()
        folder.mkdir(parents=True, exist_ok=True)
        try:
            flags = Counter(flag for seed in args.seeds for flag in Trial(args, seed, folder).find_cliffs())
        except (WrongAnswer, subprocess.CalledProcessError) as error:
            print(error, file=sys.stderr)
            return 2
    print(f"flagged, of {len(args.seeds)} programs: {', '.join(f'{flag} {count}' for flag, count in sorted(flags.items())) or 'none'}")
    return int(bool(flags))


if __name__ == "__main__":
    sys.exit(main())
