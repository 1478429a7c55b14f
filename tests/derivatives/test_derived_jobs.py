"""Derived code is ordinary code: it survives kills, serves Python, and keeps as few snapshots as it is told."""

import sys

import numpy as np
import pytest
import scipy.sparse as sp

from support import ROOT, TESSEL, events_in, files_in

sys.path.insert(0, str(ROOT / "python"))
import tessel as package  # noqa: E402

# `visit` notes each call. With STRIKE set, the worker that makes the call of that number kills itself, once.
LIBRARY = """
#include <fcntl.h>
#include <signal.h>
#include <stdlib.h>
#include <unistd.h>
double visit(long step) {
  int file = open("FOLDER/visits", O_WRONLY | O_APPEND | O_CREAT, 0600);
  long calls = write(file, ".", 1) == 1 ? lseek(file, 0, SEEK_CUR) : 0;
  close(file);
  if (getenv("STRIKE") && calls == atol(getenv("STRIKE"))) kill(getpid(), SIGKILL);
  return step % 7 == 0;
}
"""
WAVES = """
extern fn visit(step: int) -> f64 from "LIBRARY"
param steps = 400, snapshots = 32
region Grid = [0..24, 0..16]
fn shot(c: [Grid] f64, s: int) -> f64 {
  var u, old: [Grid] f64 border 0
  var misfit = 0.0
  iterate t in 0..steps {
    (old, u) = (u, 1.99 * u - 0.99 * old + c * (u@(1, 0) + u@(-1, 0) + u@(0, 1) + u@(0, -1) - 4 * u))
    u[5 + s, 5] += visit(t)
    misfit += u[20, 12]^2
  }
  return misfit
}
fn shots(c: [Grid] f64) -> f64 {
  var total = 0.0
  each s in 0..2 { total += shot(c, s) }
  return total
}
var c, gradient: [Grid] f64 = 0.2
output value = with_gradient(OBJECTIVE, snapshots = snapshots)(c, gradient), gradient
"""
ONE_SHOT = "fn(c: [Grid] f64) = shot(c, 0)"


def write_waves(tessel, objective):
    library = tessel.directory / "visit.so"
    source = tessel.write(LIBRARY.replace("FOLDER", str(tessel.directory)), "visit.c")
    tessel.start_other("cc", "-shared", "-fPIC", source, "-o", library).wait()
    return tessel.write(WAVES.replace("LIBRARY", str(library)).replace("OBJECTIVE", objective))


def take_visits(tessel):
    path = tessel.directory / "visits"
    count = path.stat().st_size
    path.unlink()
    return count


@pytest.mark.parametrize("objective", [ONE_SHOT, "shots"], ids=["one shot", "each"])
def test_the_bits_are_the_same_after_a_kill_in_either_sweep(tessel, objective):
    program = write_waves(tessel, objective)
    tessel("run", program, "-n", 2, "--output", "calm")
    calls = take_visits(tessel)
    for name, share in [("forward", 0.3), ("backward", 0.8)]:
        saved = ["--simulate-machines", 2, "--job", f"job-{name}", "--events", f"events-{name}"]
        tessel("run", program, "-n", 2, "--output", name, *saved, env={"STRIKE": str(int(share * calls))})
        take_visits(tessel)
        assert events_in(tessel.directory / f"events-{name}", "resumed")
        assert files_in(tessel.directory / name) == files_in(tessel.directory / "calm")


def test_fewer_snapshots_cost_more_trips_and_change_no_bit(tessel):
    program = write_waves(tessel, ONE_SHOT)
    runs = {}
    for snapshots in 10, 5, 2:
        options = ["--set", f"snapshots={snapshots}", "--set", "steps=100", "--output", snapshots]
        tessel("run", program, "--interpret", *options)
        runs[snapshots] = take_visits(tessel) / 100
        assert files_in(tessel.directory / str(snapshots)) == files_in(tessel.directory / "10")
    assert runs[10] == 2 < runs[5] <= 3 < runs[2] <= 10


def test_python_calls_an_adjoint_and_a_gradient(monkeypatch):
    monkeypatch.setenv("TESSEL", str(TESSEL))
    program = """
        region Rays = [0..?]
        region Cells = [0..?]
        input A: [Rays, Cells] f64
        fn forward(x: [Cells] f64) -> [Rays] f64 {
          var y: [Rays] f64
          [i in Rays] y = sum[j in Cells](A[i, j] * x[j])
          return y
        }
        fn back(y: [Rays] f64) = adjoint(forward)(y)
        fn misfit(x: [Cells] f64) = sum(sin(forward(x)))
        fn objective(x: [Cells] f64, inout gradient: [Cells] f64) = with_gradient(misfit)(x, gradient)
        """
    A = sp.random(40, 30, 0.1, format="csr", random_state=1)
    x, y, gradient = np.linspace(0, 1, 30), np.linspace(1, 2, 40), np.zeros(30)
    with package.Job(program, inputs={"A": A}, processes=2) as job:
        np.testing.assert_allclose(job.back(y), A.T @ y, rtol=1e-13)
        assert job.objective(x, gradient) == pytest.approx(np.sin(A @ x).sum(), rel=1e-13)
        np.testing.assert_allclose(gradient, A.T @ np.cos(A @ x), rtol=1e-13)


def test_the_adjoint_of_a_product_has_the_plan_of_one_by_hand(tessel):
    by_hand = (ROOT / "examples/least_squares.tsl").read_text()
    derived = by_hand.replace("lsqr(predict, project_back", "lsqr(predict, adjoint(predict)")
    assert derived != by_hand
    plans = [tessel("explain", tessel.write(text), "--json").stdout for text in (by_hand, derived)]
    assert plans[0] == plans[1]
