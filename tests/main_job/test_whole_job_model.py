"""The replay of bench/whole_job, on cases that can be worked out by hand, and on the real layout's traffic."""

import subprocess
import sys

import pytest

from support import TESSEL
from support.command import ROOT

sys.path.extend(str(ROOT / "bench" / folder) for folder in ("whole_job", "real_size"))
from iteration import INSTALMENTS, ROUND_BYTES, Machine, Phase, Replay, add_message, add_round, lay_out
from rays import Survey


def pair_swapping(instalment, size):
    machines = [Machine(work=1), Machine(work=1)]
    add_round(machines, range(2), 0)
    for source in range(2):
        add_message(machines, Phase("halo", instalment), source, 1 - source, size)
    return Replay(machines, sweep_s=8, link_bytes_a_s=ROUND_BYTES, latency_s=0.25).seconds_an_iteration()


def test_a_halo_costs_only_what_the_sweep_does_not_hide():
    sweep_and_round = 8 + 1.25
    assert pair_swapping(INSTALMENTS - 1, 3 * ROUND_BYTES) == pytest.approx(sweep_and_round + 3.25)
    assert pair_swapping(INSTALMENTS - 2, 3 * ROUND_BYTES) == pytest.approx(sweep_and_round + 2.25)
    assert pair_swapping(0, 3 * ROUND_BYTES) == pytest.approx(sweep_and_round)


def test_the_traffic_is_what_the_layout_counts():
    survey = Survey.typical(200)
    printed = subprocess.check_output([TESSEL.parents[1] / "tests" / "count_balance", *map(str, (survey.n, survey.rays, 64, 4))], text=True)
    machines = lay_out(survey, 16, 4)
    assert sum(machine.cells for machine in machines) == survey.n**3
    in_rounds = sum(machine.bytes_sent("round") for machine in machines)
    counted = float(dict(map(str.split, printed.splitlines()))["bytes_between_machines"])
    assert sum(machine.bytes_sent() for machine in machines) - in_rounds == pytest.approx(counted, rel=1e-3)
