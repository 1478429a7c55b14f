#!/usr/bin/python3
"""What a call from Python costs beyond its iterations: bench/resident.py INPUT [PROCESSES]

INPUT is a directory from bench/yardstick/generate.py. A resident job and `tessel.run` solve the same
least-squares problem in turn, with no iterations and with 50, and must agree bit for bit.
"""
import statistics
import sys
import time
from pathlib import Path

import numpy as np
import scipy.sparse

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "python"))
import tessel  # noqa: E402

PROGRAM = """
import solvers
region Rays = [0..?]
region Cells = [0..?]
input A: [Rays, Cells] f64
fn forward(x: [Cells] f64) -> [Rays] f64 { var y: [Rays] f64; [i in Rays] y = sum[j in Cells](A[i, j] * x[j]); return y }
fn adjoint(y: [Rays] f64) -> [Cells] f64 { var x: [Cells] f64; [j in Cells] x = sum[i in Rays](A[i, j] * y[i]); return x }
fn solve(t: [Rays] f64, limit: int) -> [Cells] f64 {
  var x: [Cells] f64
  if limit > 0 { lsqr(forward, adjoint, t, x, tolerance = 0, limit = limit) }
  return x
}
"""
ONCE = PROGRAM + "param limit = 0\ninput t: [Rays] f64\noutput x = solve(t, limit)"


def timed(action):
    start = time.perf_counter()
    return action(), 1000 * (time.perf_counter() - start)


def main(folder, processes=4):
    A, t = scipy.sparse.load_npz(f"{folder}/A.npz"), np.load(f"{folder}/t.npy")
    tessel.Job(PROGRAM, {"A": A[:9]}).close()  # So that compiling is not timed.
    job, opening = timed(lambda: tessel.Job(PROGRAM, {"A": A}, processes=processes))
    print(f"{A.nnz:,} nonzeros, {processes} processes; opening the job: {opening:.0f} ms, first call: {timed(lambda: job.solve(t, 1))[1]:.0f} ms")
    times = {}
    for _ in range(5):
        for limit in 0, 50:
            time.sleep(0.5)  # The workers fall asleep, as they do while the caller traces rays.
            resident, took = timed(lambda: job.solve(t, limit))
            times.setdefault(f"resident, {limit} iterations", []).append(took)
            time.sleep(0.5)
            once, took = timed(lambda: tessel.run(ONCE, {"A": A, "t": t}, {"limit": limit}, processes=processes)["x"])
            times.setdefault(f"tessel.run, {limit} iterations", []).append(took)
            assert resident.tobytes() == once.tobytes()
        times.setdefault("replacing A", []).append(timed(lambda: job.replace(A=A))[1])
        times.setdefault("one product", []).append(timed(lambda: job.forward(resident))[1])
    for what, all_ms in times.items():
        print(f"{what:28} {statistics.median(all_ms):8.1f} ms ({min(all_ms):.1f}-{max(all_ms):.1f})")


if __name__ == "__main__":
    main(*sys.argv[1:]) if len(sys.argv) > 1 else sys.exit(__doc__)
