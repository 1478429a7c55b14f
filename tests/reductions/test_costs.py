"""What large reductions may cost any one process, in whole programs.

The issue's size, 1,000 processes on 20 machines, takes 40 GB. Set TESSEL_FULL_SCALE to run it.
"""

import os

import pytest

from support import ROOT, events_in

PROCESSES, MACHINES = (1000, 20) if "TESSEL_FULL_SCALE" in os.environ else (48, 3)
MILLION = 2**20

BY_KEY = f"""
region Buckets = [0..{MILLION}]
var counts: [Buckets] int
[Buckets] counts = sum[i in 0..{PROCESSES * MILLION} per i * 7 % {MILLION}](1)
print "{{min(counts)}} {{max(counts)}}"
"""

TALLY = """
reduction tally(bins: int)(bin: int) commutative {
  state { counts: int[bins] }
  accumulate { counts[bin] += 1 }
  combine(right) { for j in 0..bins { counts[j] += right.counts[j] } }
}
"""

ONE_LARGE_STATE = f"""{TALLY}
let counts = tally({MILLION})[i in 0..{PROCESSES * MILLION}](i * 7 % {MILLION})
print "{{counts[0]}} {{counts[{MILLION - 1}]}}"
"""

A_STATE_FOR_EACH_COLUMN = f"""{TALLY}
region Columns = [0..16]
var bin: [0..{PROCESSES * 4096}, 0..16] int
[(i, z) in region_of(bin)] bin = i % 4096
var counts: [Columns] int[65536]
[z in Columns] counts = tally(65536)[i in 0..{PROCESSES * 4096}](bin[i, z])
print "{{min[z in Columns](counts[z][0])}} {{max[z in Columns](counts[z][4095])}}"
"""


@pytest.mark.heavy
@pytest.mark.parametrize(
    "program", [BY_KEY, ONE_LARGE_STATE, A_STATE_FOR_EACH_COLUMN], ids=["by key", "whole", "along"]
)
def test_a_million_buckets_touched_everywhere_flood_nobody(tessel, tmp_path, program):
    machines = ["-n", PROCESSES, "--simulate-machines", MACHINES, "--checkpoint", "off"]
    result = tessel("run", tessel.write(program), *machines, "--job", "job", "--events", "events")
    assert result.stdout.split() == [str(PROCESSES)] * 2
    [finished] = events_in(tmp_path / "events", "finished")
    print(finished)
    assert finished["max_received_bytes"] <= 24e6
    assert finished["peak_memory_bytes"] <= 64e6


def test_the_benchmark_fuses_its_six_reductions_into_one_round(tessel, tmp_path):
    def rounds(repeats):
        settings = ["--set", "n=5000", "--set", "batches=1", "--set", f"repeats={repeats}"]
        tessel("run", ROOT / "bench/reductions.tsl", "-n", 3, *settings, "--events", f"events{repeats}")
        return events_in(tmp_path / f"events{repeats}", "finished")[0]["rounds"]

    assert rounds(11) - rounds(1) == 10 * (6 + 1)
