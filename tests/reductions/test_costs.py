"""What large reductions may cost any one process, in whole programs.

The issue's size, 1,000 processes on 20 machines, takes 40 GB. Set TESSEL_FULL_SCALE to run it.
"""

import os
import re
import subprocess

import pytest

from support import ROOT, SANITIZED, events_in

PROCESSES, MACHINES = (1000, 20) if "TESSEL_FULL_SCALE" in os.environ else (48, 3)
ON_MACHINES = ["-n", PROCESSES, "--simulate-machines", MACHINES, "--checkpoint", "off"]
OWN_NETWORK = ["unshare", *(["--user", "--map-root-user"] if os.geteuid() else []), "--net", "--mount"]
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

# The loop needs all the counts on every process, as the program above does not.
ONE_LARGE_STATE_FOR_ALL = f"""{ONE_LARGE_STATE}
for j in 0..{MILLION} {{ assert counts[j] == counts[0] }}
"""

TWO_ARRAYS_AND_A_NUMBER = f"""
reduction tally(bin: int) commutative {{
  state {{ seen: int; counts, doubled: i32[1024, 1024] }}
  accumulate {{
    let (row, column) = (bin div 1024, bin % 1024)
    seen += 1; counts[row, column] += 1; doubled[row, column] += 2
  }}
  combine(right) {{ seen += right.seen; counts += right.counts; doubled += right.doubled }}
  finalize {{ return (counts[5, 7], doubled[1000, 3] - seen div {MILLION}) }}
}}
let (once, again) = tally[i in 0..{PROCESSES * MILLION}](i * 7 % {MILLION})
print once, again
"""

A_STATE_FOR_EACH_COLUMN = f"""{TALLY}
region Columns = [0..16]
var bin: [0..{PROCESSES * 4096}, 0..16] int
[(i, z) in region_of(bin)] bin = i % 4096
var counts: [Columns] int[65536]
[z in Columns] counts = tally(65536)[i in 0..{PROCESSES * 4096}](bin[i, z])
print "{{min[z in Columns](counts[z][0])}} {{max[z in Columns](counts[z][4095])}}"
"""


def costs_of(tessel, program, *options):
    result = tessel("run", tessel.write(program), *ON_MACHINES, "--events", "events", *options)
    [finished] = events_in(tessel.directory / "events", "finished")
    print(finished)
    return result.stdout.split(), finished


@pytest.mark.heavy
@pytest.mark.parametrize(
    "program, most_received",
    [
        pytest.param(BY_KEY, 12e6, id="by key"),
        pytest.param(ONE_LARGE_STATE, 12e6, id="spread"),
        pytest.param(ONE_LARGE_STATE_FOR_ALL, 24e6, id="for all"),
        pytest.param(TWO_ARRAYS_AND_A_NUMBER, 24e6, id="strands"),
        pytest.param(A_STATE_FOR_EACH_COLUMN, 24e6, id="along"),
    ],
)
def test_a_million_buckets_touched_everywhere_flood_nobody(tessel, program, most_received):
    printed, costs = costs_of(tessel, program)
    assert printed == [str(PROCESSES)] * 2
    assert costs["max_received_bytes"] <= most_received
    assert SANITIZED or costs["peak_memory_bytes"] <= 64e6


@pytest.mark.heavy
def test_few_touched_buckets_of_a_large_state_cost_few_bytes(tessel):
    printed, costs = costs_of(tessel, ONE_LARGE_STATE.replace(f"i * 7 % {MILLION}", f"i % 2 * {MILLION - 1}"))
    assert printed == [str(PROCESSES * MILLION // 2)] * 2
    assert costs["max_received_bytes"] <= 50e3


def convergence_test():
    """A loop around the main job's seven reductions, as that program has them, or around the first."""
    source = (ROOT / "examples/tomography.tsl").read_text()
    lines = re.search(r"^ *let rr = .*?longest_run\[.*?\n", source, re.M | re.S)[0]
    assert lines.count("let ") == 7
    declarations = "".join(re.findall(r"^reduction .*?^}\n", source, re.M | re.S))
    return f"""{declarations}
param trips: int, alone: bool
region Grid = [0..64, 0..64, 0..64]
region Rays = [0..50000]
var r, m: [Grid] f64
var e: [Rays] f64
var centre = 0.0
var total = 0.0
for trip in 0..trips {{
  [i in Rays] e = sin(i + total)
  if alone {{ total += sum[Rays](e) }} else {{
    {lines}
    total += rr + ee + least + second + worst[15] + variance + run
  }}
}}
print total
"""


def segments_sent(tessel, program, *options):
    """The kernel's count of TCP segments with new data, in a network that the job has to itself."""
    script = 'ip link set lo up && mount -t sysfs none /sys && "$@" && cat /proc/net/netstat > netstat'
    path = {"PATH": os.environ["PATH"] + ":/usr/sbin:/sbin"}
    prefix = [*OWN_NETWORK, "sh", "-c", script, "sh"]
    tessel("run", program, *ON_MACHINES, *options, prefix=prefix, env=path)
    names, counts = (tessel.directory / "netstat").read_text().splitlines()[:2]
    return int(dict(zip(names.split(), counts.split()))["TCPOrigDataSent"])


@pytest.mark.heavy
def test_the_convergence_test_sends_what_one_sum_does(tessel):
    if subprocess.run([*OWN_NETWORK, "true"], capture_output=True).returncode:
        pytest.skip("network namespaces are not allowed here")
    program, trips = tessel.write(convergence_test()), 400

    def for_each_trip(*options):
        few, many = (segments_sent(tessel, program, "--set", f"trips={n}", *options) for n in (1, 1 + trips))
        return (many - few) / trips

    one_sum, seven = for_each_trip("--set", "alone=true"), for_each_trip("--set", "alone=false")
    print(f"segments a trip: {one_sum} for one sum, and {seven} for the seven")
    assert one_sum >= MACHINES
    assert seven == pytest.approx(one_sum, rel=0.4)


def test_the_benchmark_fuses_its_six_reductions_into_one_round(tessel, tmp_path):
    def rounds(repeats):
        settings = ["--set", "n=5000", "--set", "batches=1", "--set", f"repeats={repeats}"]
        tessel("run", ROOT / "bench/reductions.tsl", "-n", 3, *settings, "--events", f"events{repeats}")
        return events_in(tmp_path / f"events{repeats}", "finished")[0]["rounds"]

    assert rounds(11) - rounds(1) == 10 * (6 + 1)
