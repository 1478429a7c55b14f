"""A resumed job prepares its operators again, and must get the same bits from them."""

import signal

import numpy as np
import pytest
import scipy.sparse as sparse

from support import events_in, files_in

# The map is chaotic, so one changed bit would grow. C is read from a file that the job writes, so a
# checkpoint must hold its entries. D is prepared from a dense array.
PROGRAM = """
param rows, columns: int
region Rows = [0..rows]
region Columns = [0..columns]
input A: [Rows, Columns] f64
input B: [Rows, Columns] f64
var C: [Rows, Columns] f64
write B to "{work}/copy.npz"
read C from "{work}/copy.npz"
var D: [Rows, 0..3] f64
[i in Rows, j in 0..3] D = sin(f64(i + j))
var x: [Columns] f64 = 1
var u: [Rows] f64
var v: [0..3] f64
var E, F: [Rows, Columns] f64
iterate k in 0..4000 {
  [i in Rows] u = sum[j in Columns](A[i, j] * x[j]) + sum[j in Columns](C[i, j] * x[j])
  [j in 0..3] v = sum[i in Rows](D[i, j] * u[i])
  // Plans are kept for E while its pattern lasts, which is for 7 trips.
  [(i, j) in nonzero(B)] E = if (i + j + k div 7) % 5 == 0 then 0 else sin(E + B * u[i])
  [0..3] v = v + sum[(i, j) in nonzero(B) per (i + j) % 3](B * u[i])
  [j in Columns] x = sin(1 + v[1] + mean[i in Rows](E[i, j] * u[i]) + 5 * sum[i in Rows](A[i, j] * u[i]))
  // These stores are still waiting to be sorted in when the job is saved.
  [i in Rows] F[i, (i + k) % 7] += u[i]
  [i in Rows where (i + k) % 1000 == 0] F[i, i % 7] = u[i]
}
[i in Rows] u = sum[j in Columns](F[i, j] * (j + 1))
output x, u
"""


@pytest.mark.parametrize("shape, density", [((40, 9000), 0.01), ((3000, 200), 0.1)])
def test_a_stopped_job_resumes_with_the_same_bits_on_other_processes(tessel, shape, density):
    for seed, name in enumerate("AB"):
        matrix = sparse.random(*shape, density, "csr", random_state=seed)
        sparse.save_npz(tessel.directory / f"{name}.npz", matrix)
    program = tessel.write(PROGRAM.replace("{work}", str(tessel.directory)))
    command = ["run", program, "--input", ".", "--tiles", 8, "--set", f"rows={shape[0]}", "--set", f"columns={shape[1]}"]
    tessel(*command, "-n", 1, "--output", "undisturbed")

    events = tessel.directory / "events"
    command += ["--simulate-machines", 2, "--job", "job", "--events", events, "--output", "resumed"]
    first = tessel.start(*command, "-n", 4)
    first.wait_for_event(events, "saved", lambda event: event["iteration"] > 0)
    first.signal(signal.SIGINT)
    first.wait(75)
    tessel(*command, "-n", 2, "--allow-resize")

    assert events_in(events, "resumed")[-1]["iteration"] > 0
    assert files_in(tessel.directory / "resumed") == files_in(tessel.directory / "undisturbed")
    assert np.ptp(np.load(tessel.directory / "resumed" / "x.npy")) > 0
