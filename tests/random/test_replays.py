"""Random pipelines in loops, whose arrays pass between stages in windows or are left for the next trip to store.
Every depth of replay must give the bits of the unfused program, which has neither windows nor replays."""

import os
import random
from pathlib import Path

import numpy as np
import pytest
import scipy.sparse

from support import files_in
from test_recovery import run_and_kill_a_worker

# Several strips; one; blocks of several planes; of several rows; and of a part of a row.
SHAPES = [(14, 150, 130), (23, 40, 70), (70, 9, 23), (90, 150), (31, 2500)]
TERMS = ["A[i, c] * u[i]", "A[i, c] * w[i] * u[i]"]
SEEDS = range(int(os.environ.get("TESSEL_REPLAYS", 16)))


@pytest.fixture(autouse=True)
def as_large(monkeypatch):
    """Arrays must then be declared `dense`, since those that may be sparse get no windows."""
    monkeypatch.setenv("TESSEL_CXX", str(Path(__file__).with_name("quick-g++")))
    monkeypatch.setenv("TESSEL_LOW_THRESHOLDS", "1")


class Pipeline:
    def __init__(self, seed):
        self.random = random.Random(seed)
        self.shape = SHAPES[seed % len(SHAPES)]
        self.has_product = seed % 3 == 0
        self.swept = "Inner" if seed % 6 in (1, 4, 5) and seed > 3 else "Grid"
        self.term = TERMS[seed // 6 % 2]
        self.prepares_in_loop = seed % 4 > 1
        self.has_hub = seed % 2 == 1  # Its nonzeros lodge on other tiles.
        self.rays = 900 if self.has_hub else 40

    def pick(self, *choices):
        return self.random.choice(choices)

    def near(self, name):
        def shift():
            moved = self.random.sample(range(len(self.shape)), self.pick(1, 1, 1, 2))
            return ", ".join(str(self.pick(-2, -1, -1, 1, 1, 2) * (d in moved)) for d in range(len(self.shape)))

        return "(" + " - ".join(f"{name}@({shift()})" for _ in range(self.pick(1, 2, 4))) + ")"

    def stores(self):
        if self.has_product:
            return [
                "[Grid] p = r + beta * p",
                f"[c in Grid] r -= alpha * (sum[i in Rays]({self.term}) + {self.near('p')})",
                "[i in Rays] v = sum[c in Grid](A[i, c] * r[c])",
            ]
        temporary = [f"var q: dense [Grid] f64 border {self.pick(0, 2, 'wrap', 'reflect', 'clamp')}"]
        return self.pick(
            ["[Grid] p = r + beta * p", f"[Grid] r -= alpha * {self.near('p')}"],
            [f"[Grid] p += alpha * {self.near('r')}", f"[Grid] r += beta * {self.near('p')} * fixed"],
            [f"[Grid where fixed > 0.3] p += alpha * {self.near('fixed')}", f"[Grid] r = beta * r + {self.near('p')}"],
            [*temporary, f"[Grid] q = fixed * {self.near('p')}", f"[Grid] p += alpha * {self.near('q')}"],
            [*temporary, "[Grid] q = p * fixed + r", f"[Grid] r = beta * r + alpha * {self.near('q')}"],
            [*temporary, f"[Grid] q = {self.near('r')}", f"[Grid] p += alpha * {self.near('q')}", f"[Grid] r += beta * {self.near('p')}"],
        )

    def bystander(self):
        seldom = f"k % {self.pick(3, 4, 5)} == {self.pick(0, 1, 2)}"
        return self.pick(
            f"if {seldom} {{ seen += sum[Grid]({self.pick('p', 'r', 'x')}) }}",
            f"if {seldom} {{ [Grid] {self.pick('p', 'r', 'fixed')} *= 0.9 }}",
            f"if k == {self.random.randint(3, 9)} {{ {self.pick('break', 'continue')} }}",
            "print k, alpha",
        )

    def text(self):
        sums = self.random.sample(["r * r", "p * r", f"r * {self.near('r')}", f"x + {self.near('p')}"], self.pick(1, 2))
        return "\n".join([
            f"region Grid = [{', '.join(f'0..{n}' for n in self.shape)}]",
            f"region Inner = [{', '.join(f'{1 + d}..{n - 3 + d}' for d, n in enumerate(self.shape))}]",
            f"var p, r: dense [Grid] f64 border {self.pick(0, 0.5, *['wrap', 'reflect'] * (not self.has_product))}",
            "var x, fixed: dense [Grid] f64 border 1",
            # At low thresholds, a matrix that is foreseen to be so wide would be no operator.
            *[f"region Rays = [0..sum[0..{self.rays}](1)]"] * self.has_product,
            *["input A: [Rays, Grid] f64", "var u, v: [Rays] f64 = 1", "var w: dense [Rays] f64 = 0.7"] * self.has_product,
            "[c in Grid] { p = random(1, c); r = random(2, c); fixed = random(3, c) }",
            "var (alpha, beta, seen) = (0.1, 0.2, 0.0)",
            *["[i in Rays] v = sum[c in Grid](A[i, c] * r[c])"] * (self.has_product and not self.prepares_in_loop),
            "iterate k in 0..11 {",
            *[line.replace("[Grid", f"[{self.swept}") if line[0] == "[" else line for line in self.stores()],
            *[f"[{self.swept}] x += alpha * p"] * self.pick(0, 1),
            f"let total = {' + '.join(f'sum[{self.swept}]({term})' for term in sums)}",
            *["[Rays] u = sin(v)", "if k == 5 { [Rays] w = cos(v) }"] * self.has_product,
            "(alpha, beta) = (0.1 + 0.05 * sin(total), 0.3 * cos(total))",
            *[self.bystander() for _ in range(self.pick(0, 0, 1, 2))],
            "}",
            "output p, r, x, seen, alpha",
            "",
        ])


def outcome(tessel, program, *options):
    folder = tessel.directory / "results"
    printed = tessel("run", program, "--output", folder, *options).stdout
    return printed, {path.stem: np.load(path).tobytes() for path in folder.glob("*.npy")}


def check_each_depth(tessel, program, *options):
    assert "for the next to compute again" in tessel("explain", program).stdout
    meant = outcome(tessel, program, *options, "--no-fusion")
    for depth in "2", "3":
        tessel.environment["TESSEL_REPLAY"] = depth
        assert outcome(tessel, program, *options) == meant, depth


@pytest.mark.parametrize("seed", SEEDS)
def test_no_bit_depends_on_the_depth(tessel, seed):
    pipeline = Pipeline(seed)
    program, tiles = tessel.write(pipeline.text()), pipeline.pick(1, 2, 4, 6)
    cells, picks = int(np.prod(pipeline.shape)), np.random.default_rng(seed)
    rays, entries = pipeline.rays, 1800 if pipeline.has_hub else cells // 8
    places = picks.integers(rays, size=entries), picks.integers(cells, size=entries)
    if pipeline.has_hub:
        places[0][:rays], places[1][:rays] = np.arange(rays), np.ravel_multi_index([n // 4 for n in pipeline.shape], pipeline.shape)
    scipy.sparse.save_npz(tessel.directory / "A.npz", scipy.sparse.csr_matrix((picks.random(entries), places), (rays, cells)))
    if pipeline.has_product:
        assert "an operator" in tessel("explain", program, "--input", ".", "--tiles", tiles, "-n", 1).stdout
    meant = outcome(tessel, program, "--tiles", tiles, "-n", 1, "--no-fusion")
    apart = ["-n", 2, "--simulate-machines", 2, "--checkpoint", "off"] if tiles > 1 else ["-n", 1]
    for depth, options in [(1, ["-n", 1]), (2, ["-n", min(tiles, 3)]), (3, ["-n", 1]), (pipeline.pick(2, 3), apart)]:
        tessel.environment["TESSEL_REPLAY"] = str(depth)
        assert outcome(tessel, program, "--tiles", tiles, *options) == meant, (depth, options)


def test_many_of_those_loops_have_windows_and_replays(tessel):
    texts = [tessel("explain", tessel.write(Pipeline(seed).text())).stdout for seed in SEEDS]
    assert sum("for the next to compute again" in text for text in texts) >= len(texts) / 2
    assert sum("for the next to compute again" in text and "over Inner" in text for text in texts) >= len(texts) / 8
    assert sum("in a window" in text for text in texts) >= len(texts) / 8


@pytest.mark.parametrize("depth", [2, 3])
def test_a_save_holds_what_dry_trips_have_left_unstored(tessel, depth):
    tessel.environment["TESSEL_REPLAY"] = str(depth)
    program = tessel.write("""
        param trips: int
        region Grid = [0..23, 0..40, 0..70]
        var p, r: dense [Grid] int border 0
        [c in Grid] r = flatten(c, Grid)
        var alpha = 1
        iterate k in 0..trips {
          p = (r + 3 * p) & 65535
          r = (r + alpha * (p@(1, 0, 0) - p@(0, -1, 0)) + k) & 65535
          alpha = sum(r) % 7
        }
        output p, r""")
    assert "for the next to compute again" in tessel("explain", program).stdout
    for trips in (1000, 10000, 100000):
        command = ["run", program, f"--set=trips={trips}"]
        if run_and_kill_a_worker(tessel, command, f"killed{trips}", random.Random(depth)) is not None:
            tessel(*command, "-n", 1, "--no-fusion", "--output", "calm")
            assert files_in(tessel.directory / f"killed{trips}") == files_in(tessel.directory / "calm")
            return
    pytest.fail("the job always ended before it could be interrupted")


def test_a_window_has_a_shell_where_another_arrays_border_makes_seams(tessel):
    program = tessel.write("""
        region Grid = [0..18, 0..3]
        var a, b: dense [Grid] f64 border clamp
        [c in Grid] b = random(0, c)
        iterate k in 0..3 {
          a += b@(1, 0)
          var q: dense [Grid] f64 border 3
          q = b + a@(-2, 2) + a@(-1, 0)
          b += q@(0, -1)
        }
        output b""")
    assert "`q` passes between stages" in tessel("explain", program).stdout
    options = ["-n", 1, "--tiles", 4]
    assert outcome(tessel, program, *options) == outcome(tessel, program, *options, "--no-fusion")


def test_a_dry_trip_is_replayed_on_its_own_region(tessel):
    program = tessel.write("""
        region Grid = [0..60, 0..70]
        var p, r: dense [Grid] f64 border 0
        [c in Grid] r = random(0, c)
        iterate k in 0..9 {
          region Inner = [k div 2..60 - k div 4, 1..69]
          [Inner] p = 0.5 * p + r@(1, 0)
          [Inner] r -= 0.1 * p@(0, -1)
        }
        output p, r""")
    check_each_depth(tessel, program, "-n", 4)


def test_a_dry_trip_keeps_what_lodged_nonzeros_add(tessel):
    rays, shape = 3000, (40, 30, 70)
    hub, picks = np.ravel_multi_index((9, 7, 20), shape), np.random.default_rng(0)
    places = np.tile(np.arange(rays), 2), np.append(np.full(rays, hub), picks.integers(np.prod(shape), size=rays))
    scipy.sparse.save_npz(tessel.directory / "A.npz", scipy.sparse.csr_matrix((picks.random(2 * rays), places), (rays, np.prod(shape))))
    program = tessel.write("""
        region Grid = [0..40, 0..30, 0..70]
        region Rays = [0..sum[0..3000](1)]
        input A: [Rays, Grid] f64
        var p, r: dense [Grid] f64 border 0
        var u: dense [Rays] f64 = 1
        [i in Rays] u += sum[c in Grid](A[i, c] * r[c])
        iterate k in 0..7 {
          p = r + 0.3 * p
          [c in Grid] r -= 0.1 * (sum[i in Rays](A[i, c] * u[i]) + p@(1, 0, 0))
          [i in Rays] u = sin(sum[c in Grid](A[i, c] * r[c]))
        }
        output p, r""")
    assert "with no further exchange" in tessel("explain", program, "--input", ".", "-n", 4).stdout
    check_each_depth(tessel, program, "-n", 4)


def test_old_values_in_a_window_have_their_border(tessel):
    program = tessel.write("""
        region Grid = [0..40, 0..300]
        var p, r: dense [Grid] f64 border wrap
        [c in Grid] r = random(0, c)
        iterate k in 0..7 {
          p = 0.5 * p + r@(0, 1) - r@(0, -1)
          r -= 0.1 * p@(1, 0)
        }
        output p, r""")
    check_each_depth(tessel, program, "-n", 1)


def test_a_dry_trip_keeps_its_weighted_matrix_when_another_product_meets_a_nan(tessel):
    scipy.sparse.save_npz(tessel.directory / "A.npz", scipy.sparse.random(50, 40 * 300, 0.01, "csr", random_state=0))
    scipy.sparse.save_npz(tessel.directory / "B.npz", scipy.sparse.csr_matrix([[1.0, 0], [0, 0]]))
    program = tessel.write("""
        param spoilt = 0
        region Grid = [0..40, 0..300]
        region Rays = [0..sum[0..50](1)]
        input A: [Rays, Grid] f64
        region Two = [0..?]
        input B: [Two, Two] f64
        var p, r: dense [Grid] f64 border 0
        var u, w: dense [Rays] f64 = 0.7
        var y, z: dense [Two] f64
        [i in Rays] u += sum[c in Grid](A[i, c] * r[c])
        [i in Two] z = sum[j in Two](B[i, j] * y[j])
        iterate k in 0..10 {
          p = r + 0.3 * p
          [c in Grid] r -= 0.1 * (sum[i in Rays](A[i, c] * w[i] * u[i]) + p@(1, 0))
          [i in Rays] u = sin(sum[c in Grid](A[i, c] * r[c]))
          [Two] y = if k == spoilt then inf else 1
          [i in Two] z = sum[j in Two](B[i, j] * y[j])
        }
        output p, r, z""")
    tessel.environment["MALLOC_PERTURB_"] = "85"
    for spoilt in 4, 5, 6:
        check_each_depth(tessel, program, "-n", 2, f"--set=spoilt={spoilt}")


def test_matrices_may_be_prepared_inside_the_loop(tessel):
    """That is work only the first time, which for B may come after a dry trip."""
    for seed, name in enumerate("AB"):
        scipy.sparse.save_npz(tessel.directory / f"{name}.npz", scipy.sparse.random(50, 40 * 300, 0.01, "csr", random_state=seed))
    program = tessel.write("""
        param first = 0
        region Grid = [0..40, 0..300]
        region Rays = [0..sum[0..50](1)]
        input A: [Rays, Grid] f64
        input B: [Rays, Grid] f64
        var p, r: dense [Grid] f64 border 0
        var fixed: dense [Grid] f64 = 0.1
        var u: dense [Rays] f64 = 0.7
        iterate k in 0..10 {
          p = r + 0.3 * p
          [c in Grid] r -= 0.1 * (sum[i in Rays](A[i, c] * u[i]) + p@(1, 0))
          [i in Rays] u = cos(sum[c in Grid](A[i, c] * r[c]))
          if k >= first { [i in Rays] u += sum[c in Grid](B[i, c] * fixed[c]) }
        }
        output p, r""")
    for first in 4, 5, 6:
        check_each_depth(tessel, program, "-n", 2, f"--set=first={first}")
