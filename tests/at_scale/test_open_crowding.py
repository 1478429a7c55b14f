"""Traffic that is apt to crowd on one process."""

import subprocess

import pytest

from support import TESSEL, events_in


class Crowded(Exception):
    """The only failure that is expected: a wrong answer is not."""


def end_of(tessel, text, processes):
    printed = tessel("run", tessel.write(text), "-n", processes, "--events", "events").stdout
    return float(printed), events_in(tessel.directory / "events", "finished")[-1]


def demand_less(found, bound):
    if found >= bound:
        raise Crowded(f"{found}, against {bound}")


@pytest.mark.parametrize("spelling", [
    ("[0..n] int", "[b in 0..n] counts += found[b]"),
    ("int[n]", "counts += found")])
def test_full_histograms_that_members_add_up(tessel, spelling):
    total, end = end_of(tessel, f"""param n = 20_000
        var counts: {spelling[0]}
        each shot in 0..64 {{
          let found = histogram(n, 0, 1)[p in 0..2 * n](random(shot, p))
          {spelling[1]}
        }}
        print sum[b in 0..n](counts[b])""", 16)
    assert total == 64 * 40_000
    demand_less(end["max_received_bytes"], 48 * 8 * 20_000)


def test_a_look_up_that_reads_a_twentieth_of_each_column(tessel):
    total, end = end_of(tessel, """param n = 2000
        var A: [0..n, 0..n] f64
        [r in 0..n, k in 0..n] A = r
        A[n - 1, 0] = 0
        var slope: [0..n] f64
        [k in 0..n] slope = k % 20
        var B: [0..100, 0..n] f64
        iterate s in 0..10 {
          [h in 0..100, k in 0..n] B += A[int(h * slope[k]), k]
          A += 1
        }
        print sum(B)""", 2)
    assert total == 10 * 4950 * 19_000 + 45 * 200_000
    demand_less(end["max_received_bytes"], 2 * 10 * 8 * 200_000)  # Twice all that both processes read.


@pytest.mark.parametrize("step", [
    "[e in 0..n, i in 0..5] f[4 * e + i] += u[e] * k",
    "f += sum[e in 0..n, i in 0..5 per 4 * e + i](u[e] * k)",
    "f += sum[e in 0..n, i in 0..5 per if e % 999 == 0 then 2 * n else 4 * e + i](u[e] * k)"], ids=["scatter", "by key", "a hot key"])
def test_what_a_process_adds_to_its_own_elements_does_not_travel(tessel, step):
    command = ["run", tessel.write(f"""param n = 100_000
        var f: [0..4 * n + 1] f64
        var u: [0..n] f64
        [e in 0..n] u = random(1, e) * 10.0^(e % 9)
        iterate k in 0..10 {{ {step} }}
        print "{{sum(f):.17g}} {{f[2 * n]:.17g}}" """), "--tiles", 15]
    printed = tessel(*command, "-n", 7, "--simulate-machines", 2, "--checkpoint", "off", "--events", "events").stdout
    assert printed == tessel(*command, "-n", 1).stdout
    assert events_in(tessel.directory / "events", "finished")[-1]["sent_bytes"] < 8 * 400_000


def test_the_tile_under_the_busiest_station_sends_about_its_share():
    lines = subprocess.check_output([TESSEL.parents[1] / "tests" / "count_balance", "600", "130000", "8192", "32", "16"], text=True)
    demand_less(float(dict(line.split() for line in lines.splitlines())["byte_imbalance"]), 2)
