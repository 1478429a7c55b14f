"""One sweep serves a table of any size: in place, through a machine's shared copy, or by a search."""

import os
import random

import pytest

from support import SANITIZED, events_in

MORE = int(os.environ.get("TESSEL_MORE_SEEDS", "1"))
LOW = {"TESSEL_LOW_THRESHOLDS": "1"}
APART = ["--simulate-machines", 2, "--checkpoint", "off"]

READS = [
    "[i in Few] a = (a + line[(link[i] + t) % n]) % 1009",
    "[i in Few] a = line[link[link[(link[i] + t) % n]]]",
    "[i in Few where link[i] % 3 != t % 3] a = line[link[i]] + 1",
    "[i in Few] { if line[link[i]] % 2 == 0 { b = link[(a + i) % n] }; a = line[b % n] }",
    "[i in Few] { a = link[(a + i) % n]; b = line[a] }\n[i in Few] c = line[(a@1 + b@-1) % n]",
    "[i in Few] a = (3 * a + i) % n\n[i in Few] c = line[(a@1 + a@-1) % n]\ntotal += sum[i in Few](line[c % n])",
    "[i in Few] a = ring[link[i] * 3 - n] + edged[link[i] * 2 - 7]",
    "[i in Few by 2] a[m - 1 - i] += line[link[i]]",
    "[i in Few] a = walk(i, t)",
    "[i in Few] b = (b + walk(a % m, 1)) % 1009",
    "[i in Few] a = 1000 div (1 + line[link[i]]) + 1000 div nonzero_line[link[(i + t) % n]]",
    "[i in Few] a = max[k in Short](line[(link[i] + 11 * k) % n])",
    "[i in Few] a = top_k(2)[k in Short](f64(line[link[(i + k) % n]]))[1].index",
    "[i in Few] a = scan sum[i](line[link[i]]) % 1009",
    "[i in Few, k in Short] wide = scan max[k](line[(link[i] + k * k) % n])",
    "[i in Few] a = sum[j in Few per link[j] % m](line[link[j]]) % 1009",
    "[i in Few, k in Short] wide = plane[link[i] % side, (link[i + 1] + k) % side]",
    "[(i, j) in Plane] turned = plane[i - 1, link[(i * side + j) % n] % side] + plane[t % side, link[j] % side]",
    "[(i, j) in Plane] turned = (turned + plane[link[i + j] % side, j + 1]) % 1009",
    "[i in Few] a = thin[link[i] * 977 % size(Vast)] + thin[977 * (i + t)]",
    "[i in Few] a = int(wave[int(f64(link[i]) * 1.5 - 4)])",
    "[i in Few, k in Short] wide = rows[link[(i + t) % n], k] + rows[link[i] - 3, k]",
    "[i in All] line = (line[link] + i) % 1009",
]
CHANGES = [
    "[i in All] line = (2 * line + i) % 1009",
    "[i in All] link = (link + 7 * t) % n",
    "link[t] = (31 * t) % n",
    "[i in All] { ring = line + t; edged = line + 1; wave = line }",
    "[(i, j) in Plane] plane = (plane + i + t) % 1009",
    "thin[977 * (t + 3)] = t",
    "[i in All, k in Short] rows = (rows + k + t) % 1009",
]
PROGRAM = """
param n = {n}, m = {m}, side = {side}, short = 5
region All = [0..n]
region Few = [0..m]
region Short = [0..short]
region Plane = [0..side, 0..side]
region Vast = [0..10_000_000]
var line, link, nonzero_line: dense [All] int
var ring: dense [All] int border wrap
var edged: dense [All] int border 5
var wave: dense [All] f64 border 2
var rows: dense [All, Short] int border 3
var plane: dense [Plane] int border {border}
var turned: dense [Plane] int
var thin: sparse [Vast] int
var a, b, c: dense [Few] int border 1
var wide: dense [Few, Short] int
[i in All] {{ line = i * i % 1009; link = (i + {jump} * (i % 7) * (i % 11)) % n; nonzero_line = 1 + i % 9 }}
[i in All] {{ ring = line; edged = link; wave = link }}
[i in All, k in Short] rows = (i + 3 * k) % 1009
[(i, j) in Plane] plane = (31 * i + j) % 1009
[i in Few] thin[977 * i] = i + 1
fn walk(from: int, t: int) -> int {{
  var (j, s) = (from, 0)
  while s < 12 + t {{ s += nonzero_line[j]; j = link[(j + s) % n] }}
  return line[j]
}}
var total = 0
iterate t in 0..6 {{
{body}
  print total, sum[i in Few](a * i + b + 2 * c), sum[i in Few, k in Short](wide * (i + k)), sum[(i, j) in Plane](turned * (i + 2 * j)), sum[i in All](line * i)
}}
"""


def random_program(draw, reads, n, m, side):
    body = [*reads, *(f"if t % {draw.randint(1, 3)} == 0 {{ {change} }}" for change in draw.sample(CHANGES, 4))]
    draw.shuffle(body)
    border = draw.choice(["4", "wrap", "clamp", "reflect"])
    return PROGRAM.format(n=n, m=m, side=side, jump=draw.randint(1, n // 20), border=border, body="\n".join(body))


def reads_for(seed):
    """Each six seeds have them all."""
    return random.Random(seed // 6).sample(READS, len(READS))[seed % 6::6]


@pytest.mark.parametrize("seed", range(6 * MORE))
def test_searches_give_what_the_interpreter_does(tessel, seed):
    draw = random.Random(seed)
    program = tessel.write(random_program(draw, reads_for(seed), draw.randint(300, 600), draw.randint(20, 60), draw.randint(9, 20)))
    meant = tessel("run", program, "--interpret").stdout
    command = ["run", program, "--tiles", draw.choice([4, 6, 7])]
    assert tessel(*command, "-n", draw.randint(2, 4), "--threads", draw.randint(1, 2), env=LOW).stdout == meant
    assert tessel(*command, "-n", 3, env=LOW | {"TESSEL_FORGET": "1", "TESSEL_LOCKSTEP": "1"}).stdout == meant


@pytest.mark.parametrize("seed", range(6 * MORE))
def test_so_do_shared_copies(tessel, seed):
    draw = random.Random(seed)
    program = tessel.write(random_program(draw, reads_for(seed), 17000, draw.choice([50, 9000]), 131))
    meant = tessel("run", program, "--interpret").stdout
    command = ["run", program, "--tiles", draw.choice([4, 6, 7]), "-n", 4]
    assert tessel(*command, env={"TESSEL_LOCKSTEP": "1"}).stdout == meant
    assert tessel(*command, *APART).stdout == meant


SHUFFLE = """
param n = 100_000, reads = 1
region All = [0..n]
var x, y: dense [All] int
[i in All] x = i
iterate t in 0..5 {
  [i in All] y = sum[k in 0..reads](x[(7919 * i + 104729 * k + t) % n])
  x = y % 1009
}
print sum[i in All](x * i)
"""


def test_the_workers_of_one_machine_send_nothing_of_a_table(tessel):
    command = ["run", tessel.write(SHUFFLE), "--tiles", 4]
    printed = tessel(*command, "-n", 4, "--events", "events").stdout
    assert events_in(tessel.directory / "events", "finished")[-1]["sent_bytes"] < 20_000
    assert printed == tessel(*command, "-n", 1).stdout
    if not SANITIZED:  # A sanitizer cannot start under the limit.
        assert printed == tessel(*command, "-n", 4, prefix=["prlimit", "--as=4000000000"]).stdout


def test_a_machine_receives_each_element_once_however_many_workers_it_has(tessel):
    command = ["run", tessel.write(SHUFFLE), "--tiles", 8, "--set", "reads=8"]
    printed = tessel(*command, "-n", 8, *APART, "--events", "events").stdout
    # In each of five trips, each of two machines gets the table. Eight copies would be 28 MB.
    assert events_in(tessel.directory / "events", "finished")[-1]["sent_bytes"] < 5 * 2 * 800_000
    assert printed == tessel(*command, "-n", 1).stdout


def test_a_look_up_shares_a_pass_with_its_neighbours(tessel):
    program = tessel.write("""param n = 100_000
        region All = [0..n]
        var x, y, field: dense [All] f64 = 1
        iterate t in 0..9 {
          [All] x += 0.5
          [All] y = field[int(x)]
          if sum(y) < 0 { break }
        }
        print sum(x), sum(y)""")
    assert "1 round and 1 pass an iteration" in tessel("explain", program).stdout
