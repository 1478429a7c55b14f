#!/usr/bin/python3
"""Campaigns aimed at what a seed rarely draws: saves of one layer, relayed messages, even splits, the daily routine,
inputs that change, `each`, long iterations, steering, outputs that go back, restart points, and jobs without a name."""

import argparse
import sys
from functools import partial
from pathlib import Path
from random import Random

sys.path[0] = str(Path(__file__).resolve().parents[1])

from promises.campaign import add_options, run_all
from promises.machines import CLIENT
from promises.points import run_pointed
from promises.publishing import NUMBERED
from promises.routine import WEATHERS
from promises.trial import run_trial
from promises.unnamed import run_unnamed
from promises.weather import Weather


def _links(some, others):
    return [link for one in some for other in others for link in [(one, other), (other, one)]]


class Split(Weather):
    """The machines are cut in halves, and the client changes sides, with or without a power cut."""

    def _vote(self):
        return sorted((self.world.directory / "job").glob("job.facts/*.voted.*"))

    def storm(self):
        world, random = self.world, self.random
        if not (self._await(self._all_present, "every machine") and self._await_iteration(random.randint(1, 100))):
            return
        holders = [one["name"] for one in world.status()["machines"] if one["workers"]]
        names = holders + [one.name for one in world.machines if one.name not in holders]
        halves, side = [names[0::2], names[1::2]], random.randrange(2)
        world.note("fault", f"halve {halves}")
        rejoin, mend = world.network.cut(_links([CLIENT], halves[side])), world.network.cut(_links(*halves))
        for _ in range(random.randint(1, 3)):
            before = self._vote()
            world.wait(lambda: self._vote() != before or self._is_over(), 20)
            if not self._linger(random.choice([0, 0, 0.01, 0.03, 0.1, 0.3, 1])):
                break
            side ^= 1
            world.note("fault", f"client_leaves {halves[side]}")
            rejoin_next = world.network.cut(_links([CLIENT], halves[side]))
            if how := random.choice(["", "submitter_power_cut", "submitter_power_cut", "kill_submitter"]):
                cure = getattr(self.faults, how)()
                cure()
            rejoin()
            rejoin = rejoin_next
        self._linger(random.choice([3, 12]))
        rejoin()
        mend()


def layers(random):
    return dict(program="layering", weather=random.choice(["hail", "hail", "storm", "calm"]), machines=3, spares=1,
                processes=random.randint(3, 5), lags=[0] * 4)


def relays(random):
    return dict(program="relaying", weather=random.choice(["hail", "storm", "calm"]), machines=6, spares=1,
                processes=72, tiles=72, threads=1, lags=[0] * 7, slowness=4, again=False)


def splits(random):
    spares = random.choice([2, 2, 4])
    return dict(program=random.choice(["writing", "ordered", "stateful"]), script=Split, weather="storm", machines=2,
                spares=spares, processes=random.randint(2, 4), pace=10_000,
                lags=[random.choice([0, 5000, 20000, 100000]) for _ in range(2 + spares)])


def routine(random):
    weather, machines, spares = random.choice(WEATHERS), random.randint(2, 4), random.randint(1, 2)
    usual = ["writing", "bulky", "patching", "crowding", "deferring"]
    program = random.choice({"meddled": ["sharing"], "published": NUMBERED}.get(weather, usual))
    return dict(weather=weather, program=program, machines=machines, spares=spares, processes=random.randint(machines, 6),
                lags=[random.choice([0, 5000, 20000]) for _ in range(machines + spares)],
                **{"streamed": False} if program in ("rereading", "replacing") else {})


def fickle(random):
    return dict(weather="fickle", program="hoarding", machines=3, spares=1, processes=random.randint(3, 5), lags=[0] * 4,
                lent=random.random() < 0.4)


def members(random):
    return dict(weather=random.choice(["hail", "storm", "calm"]), program="members", machines=2, spares=1,
                processes=random.randint(2, 5), lags=[0] * 3, lent=False)


def teams(random):
    return members(random) | dict(program="teams")


def long(random):
    return members(random) | dict(program="splitting", low_thresholds=True, save_period=0)


def steered(random):
    return members(random) | dict(weather="steered", program="steered", pace=20_000)


def rewound(random):
    return members(random) | dict(weather="rewound", program="writing", streamed=True)


AIMS = {aim.__name__: aim for aim in (layers, relays, splits, routine, fickle, members, teams, long, steered, rewound)}
WITHOUT_MACHINES = {"unnamed": run_unnamed, "points": run_pointed}


def aimed_trial(aim, seed, directory):
    random = Random(f"aim {seed}")
    return run_trial(seed, directory, racks="", **{"streamed": random.random() < 0.3} | aim(random))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("aim", choices=[*AIMS, *WITHOUT_MACHINES])
    add_options(parser)
    options = parser.parse_args()
    return run_all(WITHOUT_MACHINES.get(options.aim) or partial(aimed_trial, AIMS[options.aim]), options)


if __name__ == "__main__":
    sys.exit(main())
