"""Random programs that keep states, against a referee that has no states.

For each state, the referee keeps the list of all the elements that it has taken, in order, and computes the result from the definition.
"""

import itertools
import math
import random
import re

import numpy as np
import pytest

from support import events_in

DECLARED = """
reduction digest(base: int)(x: int) noncommutative {
  state { hash, scale: int }
  identity { scale = 1 }
  accumulate { hash = (hash * base + x) % 1000003; scale = scale * base % 1000003 }
  combine(right) { hash = (hash * right.scale + right.hash) % 1000003; scale = scale * right.scale % 1000003 }
  finalize { return hash }
}
reduction span(x: f64) commutative {
  state { low: min; high: max }
  accumulate { low += x; high += x }
  combine(right) { state += right }
  finalize { return result(high) - result(low) }
}
param top = 40.0
region Cells = [0..5]
region Picks = [0..23]
"""
CELLS, PICKS = 5, 23


def ranked(k):
    return lambda taken: [list(pair) for pair in sorted(taken, key=lambda pair: (-pair[0], pair[1]))[:k]] + [[-math.inf, -1]] * (k - len(taken))


def of_values(define):
    return lambda taken: define([x for x, _ in taken])


# The type; what it takes, of a value and its place; and its result.
KINDS = [
    ("moments", "{x}", of_values(lambda xs: [np.mean(xs), np.var(xs)] if xs else [math.nan] * 2)),
    ("histogram(12, 0, top)", "{x}", of_values(lambda xs: np.histogram(np.clip(xs, 0, 40), 12, (0, 40))[0])),
    ("top_k(3)", "({x}, {i})", ranked(3)),
    ("top_k<f32>(9)", "({x}, {i})", ranked(9)),
    ("min_at<int>", "({x}, {i})", lambda taken: min(taken, default=(2**63 - 1, -1))),
    ("sum<int>", "{x}", of_values(sum)),
    ("dot", "({x}, {i})", lambda taken: sum(x * i for x, i in taken)),
    ("digest(base = 31)", "{x}", of_values(lambda xs: sum(x * 31**k for k, x in enumerate(reversed(xs))) % 1000003)),
    ("span", "{x}", of_values(lambda xs: max(xs) - min(xs) if xs else -math.inf)),
]


class Case:
    """Writes a program, and does to lists what it does to states."""

    def __init__(self, seed):
        self.random = random.Random(seed)
        self.type, self.element, self.define = KINDS[seed % len(KINDS)]
        self.is_plain = seed >= len(KINDS)
        self.serial = itertools.count(1)

    def source(self):
        """An element, as text and as a function of `step` and an index `j`. No two have one place."""
        a, n = self.random.randrange(1, 50), next(self.serial)
        text = self.element.format(x=f"(j * {a} + step * 7 + {n}) % 47", i=f"{n * 1000} + step * 100 + j")
        return text, lambda step, j: ((j * a + step * 7 + n) % 47, n * 1000 + step * 100 + j)

    def statement(self):
        """Its text, and what it does to the lists `one`, `other` and `cells`."""
        x, at = self.source()
        c, m = self.random.randrange(CELLS), self.random.randrange(2, 5)
        cells, picks = range(CELLS), range(PICKS)

        def store(s, name, value):
            s[name] = value

        return self.random.choice([
            (f"for j in 0..{m} {{ one += {x} }}", lambda s, t: s["one"].extend(at(t, j) for j in range(m))),
            (f"for j in 0..{m} {{ cells[{c}] += {x} }}", lambda s, t: s["cells"][c].extend(at(t, j) for j in range(m))),
            (f"[j in Cells] cells += {x}", lambda s, t: [s["cells"][j].append(at(t, j)) for j in cells]),
            (f"[j in Cells where j % {m} == 0] cells = cells + ({x})", lambda s, t: [s["cells"][j].append(at(t, j)) for j in cells[::m]]),
            (f"[j in Cells] {{ if (j + step) % 2 == 0 {{ cells += {x} }} }}", lambda s, t: [s["cells"][j].append(at(t, j)) for j in cells if (j + t) % 2 == 0]),
            (f"[c in Cells] {{ for j in 0..c {{ cells += {x} }} }}", lambda s, t: [s["cells"][k].append(at(t, j)) for k in cells for j in range(k)]),
            (f"[j in Picks where j % {m} != 1] one += {x}", lambda s, t: s["one"].extend(at(t, j) for j in picks if j % m != 1)),
            (f"[j in Picks] {{ if j > {m} {{ other += {x} }} }}", lambda s, t: s["other"].extend(at(t, j) for j in picks if j > m)),
            (f"[j in Picks] cells[j * j % {m}] += {x}", lambda s, t: [s["cells"][j * j % m].append(at(t, j)) for j in picks]),
            (f"[c in Cells, j in 0..{m}] cells[c] += {x}", lambda s, t: [s["cells"][k].append(at(t, j)) for k in cells for j in range(m)]),
            (f"[j in Cells] {{ var own: {self.type}; own += {x}; cells += own }}", lambda s, t: [s["cells"][j].append(at(t, j)) for j in cells]),
            (f"each j in Cells {{ cells[j] += {x} }}", lambda s, t: [s["cells"][j].append(at(t, j)) for j in cells]),
            ("one += other; other = empty", lambda s, t: (s["one"].extend(s["other"]), store(s, "other", []))),
            ("other += cells; cells = empty", lambda s, t: (s["other"].extend(sum(s["cells"], [])), store(s, "cells", [[] for _ in cells]))),
            ("join(one, cells[0]); cells[0] = empty", lambda s, t: (s["one"].extend(s["cells"][0]), s["cells"][0].clear())),
            ("if step == 1 { let before = cells; cells = empty; [c in Cells] cells[c div 2] += before }",
             lambda s, t: t == 1 and store(s, "cells", [sum(s["cells"][2 * k:2 * k + 2], []) for k in cells])),
        ])  # fmt: skip

    def write(self):
        """The program, and the numbers of each line that it must print."""
        statements = []
        while len(statements) < 7:
            text, act = self.statement()
            # Without these, an array of small states is stored as one array for each field.
            if not (self.is_plain and re.search(r"\b(for|each) .*cells|cells\[0\]", text)):
                statements.append((text, act))
        lists = {"one": [], "other": [], "cells": [[] for _ in range(CELLS)]}
        expected = []
        for step in range(3):
            for _, act in statements:
                act(lists, step)
            expected += [self.define(taken) for taken in (lists["one"], lists["other"], *lists["cells"])]
        body = "\n  ".join(text for text, _ in statements)
        return f"""{DECLARED}
fn join(inout left: {self.type}, right: {self.type}) {{ left += right }}
var one, other, empty: {self.type}
var cells: [Cells] {self.type}
iterate step in 0..3 {{
  {body}
  print result(one)
  print result(other)
  let results = result(cells)
  for c in Cells {{ print results[c] }}
}}
""", expected


def numbers_in(line):
    return [float(word) for word in re.findall(r"-?(?:inf|nan|\d[\d.e+-]*)", line)]


@pytest.mark.parametrize("seed", [*range(2 * len(KINDS)), 18, 27, 36])
def test_states_give_what_their_elements_define(tessel, seed):
    text, expected = Case(seed).write()
    program = tessel.write(text)
    for how in (["--interpret"], ["-n", 1], ["-n", 2, "--tiles", 7]):
        lines = tessel("run", program, "-q", *how).stdout.splitlines()
        assert len(lines) == len(expected)
        for line, wanted in zip(lines, expected):
            np.testing.assert_allclose(numbers_in(line), np.ravel(wanted).astype(float), rtol=1e-9, atol=1e-9, err_msg=f"{how}\n{text}")


def test_states_are_saved_with_the_job(tessel):
    program = tessel.write("""
        tunable steps = 1
        region Cells = [0..1000]
        var best: [Cells] top_k(9)
        var seen: histogram(10, 0, 1000)
        iterate step in 0..steps {
          [c in Cells] { let x = (c * 7 + step * step) % 1009; best += (x, step); seen += x }
        }
        output places = result(best)[8].index, counts = result(seen)
    """)
    words = ["run", program, "-n", 2, "--simulate-machines", 2, "--job", "job", "--events", "events"]
    tessel(*words, "--set", "steps=150")
    tessel(*words, "--set", "steps=400")
    x = (np.arange(1000)[:, None] * 7 + np.arange(400) ** 2) % 1009
    assert events_in(tessel.directory / "events", "resumed")[-1]["iteration"] > 0
    assert (np.load(tessel.directory / "places.npy") == np.argsort(-x, axis=1, kind="stable")[:, 8]).all()
    assert (np.load(tessel.directory / "counts.npy") == np.bincount(np.minimum(x // 100, 9).ravel())).all()


@pytest.mark.parametrize("region", ["0..700", "0..300, 0..3"])
def test_a_state_that_is_stored_by_fields_is_exported_whole(tessel, region):
    program = tessel.write(f"""
        tunable steps = 120
        region Cells = [{region}]
        reduction tally(x: int) commutative {{
          state {{ n: i32; total: f64; odd: i32; squares: int }}
          accumulate {{ n += 1; total += x; odd += x % 2; squares += x * x }}
          combine(right) {{ state += right }}
        }}
        var seen: [Cells] tally
        iterate step in 0..steps {{ [c in Cells] seen += flatten(c, Cells) + step }}
        print sum(result(seen))
    """)
    assert ".odd`" in tessel("explain", program).stdout
    tessel("run", program, "-n", 2, "--simulate-machines", 2, "--job", "job")
    tessel("export", "job", "seen", "--output", "saved")
    seen = np.load(tessel.directory / "saved/seen.npy")
    assert (steps := seen["n"].flat[0]) > 0
    x = np.arange(seen.size).reshape(seen.shape)[..., None] + np.arange(steps)
    assert seen.shape == ((700,) if region == "0..700" else (300, 3))
    for field, terms in {"n": x**0, "total": x, "odd": x % 2, "squares": x * x}.items():
        assert (seen[field] == terms.sum(axis=-1)).all()
