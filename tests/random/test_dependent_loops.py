"""Loops that carry a dependence, against the interpreter. Most can run as one kernel; some only look as if they could.

TESSEL_LOOP_SEEDS=100:400 tries other seeds.
"""

import os
import random
import shutil

import pytest

from compare import QUICK_COMPILER
from programs import generate
from support import events_in, files_in

SEEDS = range(*map(int, os.environ.get("TESSEL_LOOP_SEEDS", "0:6").split(":")))
BORDERS = {"a": "", "b": "border wrap", "c": "border 3", "d": "border clamp", "e": "border reflect"}
DECLARED = "\n".join(f"var {name}: dense [Box] int {border}" for name, border in BORDERS.items())
AXES = ["0..7", "-3..8", "2..15"]
INSIDE = ["1..6", "-2..7", "3..14"]


class Nests:
    def __init__(self, seed):
        self.rng = random.Random(seed)

    def read(self, own, stored):
        """An element near (i, j, k). Now and then it is one that another index stores."""
        name = self.rng.choice("abcde")
        reach = 1 if name == "a" else self.rng.choice([1, 2, 20])
        keeps_to_row = self.rng.random() < (0.96 if name in stored else 0.6)
        subscripts = [index if index in own and keeps_to_row else f"{index} + {self.rng.randint(-reach, reach)}" for index in "ijk"]
        if name != "a" and "k" not in own and self.rng.random() < 0.2:
            subscripts[2] = "a[i, j, k] % 20"
        return f"{name}[{', '.join(subscripts)}]"

    def body(self, own):
        stored = self.rng.sample("abcde", 2)
        first, second = (f"{name}[i, j, k]" for name in stored)

        def value():
            other = self.rng.choice(["i", "j * k", "t", "line[j]", "line[i + 1]"])
            return f"({self.read(own, stored)} + 3 * {self.read(own, stored)} + {other}) % 1009"

        forms = [
            f"{first} = {value()}",
            f"let v = {value()}; {first} = v; {second} = (v + {value()}) % 1009",
            f"if {value()} % 3 == 0 {{ {first} = {value()} }} else {{ {second} += 1 }}",
            f"var v = {value()}; if t > 0 {{ v += 1 }}; {first} = v",
            f"var v = {value()}; while v > 50 {{ v = v div 3; {second} += 1 }}; {first} = v",
            f"var v = 0; for w in 0..2 {{ v += {value()} }}; {first} = v",
        ]
        if not own:
            forms += [f"total += {value()}; {first} = total % 1009", f"if {value()} % 7 == 0 {{ break }}; {first} = {value()}"]
        return self.rng.choice(forms)

    def along_rows(self):
        own = sorted(self.rng.sample("ijk", self.rng.choice([0, 1, 1, 2, 2])))
        ranges = dict(zip("ijk", INSIDE))
        others = [index for index in "ijk" if index not in own]
        layers = [f"for {index} in {self.rng.choice(['', 'reverse '])}{ranges[index]}{self.rng.choice(['', '', ' by 2'])}" for index in others]
        fixed = ""
        if len(others) > 1 and self.rng.random() < 0.3:
            fixed = f"let {others[-1]} = t + 3; "
            layers.pop()
        if own:
            mask = self.rng.choice(["", "", f" where {own[0]} % 3 != 0"])
            layers.append(f"[{', '.join(f'{index} in {ranges[index]}' for index in own)}{mask}]")
        self.rng.shuffle(layers)
        twice = self.rng.choice([1, 1, 2])
        nests = "\n".join(" { ".join([*layers, self.body(own)]) + " }" * len(layers) for _ in range(twice))
        return f"if t >= 0 {{ {fixed}{nests} }}"

    def by_diagonals(self):
        shifts = self.rng.sample([(-1, 0), (0, -1), (-1, -1), (1, 0), (-2, 1), (-1, 1), (0, 0)], 2)
        reads = " + ".join(f"c[i + {down}, j + {across}, t + 2]" for down, across in shifts)
        return f"for s in 0..13 {{ [i in max(0, s - 6)..min(7, s + 1)] {{ let j = s - i; c[i, j, t + 2] = ({reads} + line[j]) % 1009 }} }}"

    def program(self):
        nests = "\n".join([self.along_rows() for _ in range(7)] + [self.by_diagonals()])
        return f"""param trips = 3
region Box = [{', '.join(AXES)}]
{DECLARED}
var line: dense [-3..8] int
var total = 0
[j in -3..8] line = j * j
[(i, j, k) in Box] {{ a = i * j + k; b = i - j * k; c = j * j + i; d = k * k - i; e = i + 5 * j + k }}
iterate trip in 0..trips {{
let t = trip % 3
{nests}
}}
print total, sum[(i, j, k) in Box]((a + 3 * b + 7 * c + 11 * d + 13 * e) * (400 * i + 20 * j + k))"""


@pytest.mark.parametrize("seed", SEEDS)
def test_against_the_interpreter(tessel, seed):
    if seed % 2:
        tessel.environment["TESSEL_LOW_THRESHOLDS"] = "1"
    program = tessel.write(Nests(seed).program())
    assert "private loop" in tessel("explain", program).stdout
    expected = tessel("run", program, "--interpret").stdout
    for layout in [("-n", 1), ("-n", 3), ("-n", 3, "--tiles", 14), ("-n", 2, "--threads", 2)]:
        assert tessel("run", program, *layout).stdout == expected


@pytest.mark.parametrize("seed", SEEDS[::2])
def test_resuming_on_other_processes(tessel, seed):
    """No job may run 60 iterations without a save, and the second command starts from that."""
    command = ["run", tessel.write(Nests(seed).program() + "\noutput a, b, c, d, e"), "--set=trips=60", "--output", "out"]
    job = ["--tiles", 5, "--simulate-machines", 2, "--job", "job", "--scratch", "disks", "--events", "events"]
    tessel(*command, "-n", 1)
    expected = files_in(tessel.directory / "out")
    for processes in (3, 2):
        shutil.rmtree(tessel.directory / "out")
        tessel(*command, *job, "-n", processes, "--allow-resize")
        assert files_in(tessel.directory / "out") == expected
    assert events_in(tessel.directory / "events", "resumed")[-1]["iteration"] > 0


def test_a_rows_limit_names_no_mask_that_fission_left_in_another_nest(tessel):
    program = tessel.write(generate(42000276, (), recurring=True).text)
    command = ["run", program, "--set=nx=4", "--set=ny=4", "--set=nz=4"]
    assert tessel(*command, "-n", 3, env={"TESSEL_CXX": QUICK_COMPILER}).stdout == tessel(*command, "--interpret").stdout
