"""C functions that take small arrays and whole arrays, give rows, and go wrong."""

import subprocess

import numpy as np
import pytest

WAYS = pytest.mark.parametrize("way", ["--interpret", "-n 1", "-n 3 --tiles 7 --threads 2"])

LIBRARY = """
#include <complex.h>
#include <stdint.h>
#include <stdlib.h>
typedef struct { int32_t tag; double weight; } Pick;
void turn(double* v, const Pick* pick, int32_t* calls) { double x = v[0]; v[0] = -v[1] * pick->weight; v[1] = x + pick->tag; ++*calls; }
int64_t halve(double complex* z) { *z /= 2; return 7; }
double corner(const float* table, int64_t columns, int64_t i) { return table[i * columns + columns - 1]; }

// Row r has `scale` * r entries, with many at the same place.
int64_t comb(int64_t r, int64_t scale, const double* weights, int64_t* positions, double* values, int64_t room) {
  for (int64_t k = 0; k < scale * r && k < room; ++k) { positions[k] = (k * k + r) % 12; values[k] = weights[k % 5]; }
  return scale * r;
}
int64_t faulty(int64_t r, int64_t how, int64_t* positions, double* values, int64_t room) {
  positions[0] = r == 5 && how == 0 ? 12 : r; values[0] = 1;
  if (r != 5 || how == 0) return 1;
  if (how == 3) *(volatile int*)8 = 0;
  if (how == 4) exit(0);
  return how == 1 ? -1 : room + 1;
}
"""


def run(tessel, text, *options, **expected):
    subprocess.run(["cc", "-O1", "-shared", "-fPIC", "-o", "own.so", tessel.write(LIBRARY, "own.c")], check=True, cwd=tessel.directory)
    return tessel("run", tessel.write(text.replace("OWN", str(tessel.directory / "own.so"))), "--output", "out", *options, **expected)


@WAYS
def test_values_of_every_shape_and_whole_arrays(tessel, way):
    text = """
    record Pick { tag: i32, weight: f64 }
    region Grid = [1..41, 0..30]
    extern fn turn(inout v: f64[2], pick: Pick, inout calls: i32) from "OWN"
    extern fn halve(inout z: c128) -> int from "OWN"
    extern fn corner(table: [Grid] f32, columns, i: int) -> f64 from "OWN"
    var table: [Grid] f32 border 0
    var v: [0..3] f64[2]
    var calls: [0..3] i32
    [(i, j) in Grid] table = 100 * i + j
    table += table@(0, 1) * table@(1, 0) * 0  // So that its own storage has ghosts.
    [k in 0..3] { v = [k, 1]; turn(v, Pick(5, 2), calls) }
    var z = 2 + 4i
    print v[2], sum(calls), halve(z), z
    fn corners_to(n: int) -> f64 {
      var total = 0.0
      for i in 0..n { total += corner(table, 30, i) }
      return total
    }
    for trip in 0..3 {
      print corner(table, 30, 39), sum[i in 0..40](corner(table, 30, i)), sum[n in 0..3](corners_to(n))
      table += 1
    }
    """
    assert run(tessel, text, *way.split()).stdout.splitlines() == [
        "[-2, 7] 3 7 1+2i", "4029 83160 487", "4030 83200 490", "4031 83240 493"]


@WAYS
@pytest.mark.parametrize("storage", ["", "sparse", "dense"])
def test_rows_replace_or_add_under_a_mask(tessel, way, storage):
    text = f"""
    region Rows = [0..3, 2..5]
    region Cells = [1..4, 0..4]
    extern fn comb(r, scale: int, weights: [0..5] f64) -> [Cells] f64 from "OWN"
    var weights: [0..5] f64
    var A: {storage} [Rows, Cells] f64
    [k in 0..5] weights = k - 1
    [r in Rows] A[r, Cells] = comb(flatten(r, Rows), 700, weights)
    output first = A
    [r in Rows where r.1 == 3] A[r, Cells] = comb(r.0, 1, weights)
    [(i, j) in [1..3, 2..5]] A[i, j, 1..4, 0..4] -= comb(j, 1, 2 * weights)
    output A
    """
    run(tessel, text, *way.split())

    def comb(r, scale):
        k = np.arange(scale * r)
        return np.bincount((k * k + r) % 12, k % 5 - 1, 12).reshape(3, 4)

    A = np.array([comb(r, 700) for r in range(9)], float).reshape(3, 3, 3, 4)
    np.testing.assert_array_equal(np.load(tessel.directory / "out/first.npy"), A)
    A[:, 1] = [comb(i, 1) for i in range(3)]
    A[1:] -= [2 * comb(j, 1) for j in range(2, 5)]
    np.testing.assert_array_equal(np.load(tessel.directory / "out/A.npy"), A)


FAULTY = """
param how: int
extern fn faulty(r, how: int) -> [0..12] f64 from "OWN"
var A: [0..9, 0..12] f64
iterate pass in 0..2 { [r in 0..9] A[r, 0..12] = faulty(r, how) }
output A
"""


@WAYS
@pytest.mark.parametrize("how, why", [(0, "a position outside its row: 12"), (1, "a bad count"), (2, "a bad count")])
def test_a_bad_row_is_an_error_that_names_the_function(tessel, way, how, why):
    message = run(tessel, FAULTY, "--set", f"how={how}", *way.split(), status=1).stderr
    assert f"`faulty` gave {why}" in message and "at index 5" in message


@pytest.mark.parametrize("way", ["-n 2", "-n 2 --simulate-machines 2"])
@pytest.mark.parametrize("how", [3, 4], ids=["crash", "exit"])
def test_a_crash_ends_the_job_with_the_functions_name(tessel, way, how):
    for options in "ASAN_OPTIONS", "TSAN_OPTIONS":
        tessel.environment[options] = tessel.environment.get(options, "") + ":handle_segv=0"  # It is meant.
    assert "in the `extern fn` `faulty`" in run(tessel, FAULTY, "--set", f"how={how}", *way.split(), status=70).stderr
    assert not (tessel.directory / "out/A.npy").exists()
