"""Outputs that several machines write through Linux's own NFS client, which caches what a local disk would share."""

import subprocess

import numpy as np
import scipy.sparse
from guest import boot

from support import events_in

MOUNTS = {"three": "vers=3,local_lock=all,nolock", "four": "vers=4.2"}
STEPS = 120

# While /run/gate is there, as it is only in the guest, each worker leaves its id in it, and none passes the last step.
GATE = f"""
#include <stdio.h>
#include <unistd.h>
long gate(long k) {{
  char path[99] = "/run/gate/";
  gethostname(path + 10, 80);
  FILE* file = k == 0 ? fopen(path, "w") : NULL;
  if (file) fprintf(file, "%d", getpid()), fclose(file);
  while (k == {STEPS - 1} && access("/run/gate", F_OK) == 0) usleep(100000);
  return 0;
}}
"""

# The machines' parts of `x` meet in the file's first page, and those of `y` in a later one.
PROGRAM = f"""
extern fn gate(k: int) -> int from "./gate.so"
region Line = [0..5000]
var x: [0..200] f64
var y: [0..30, 0..101] f32
var A: sparse [Line, Line] f64
[i in Line] A[i, (7 * i) % 5000] = i + 1
iterate k in 0..{STEPS} {{
  let step = k + gate(k)
  [i in 0..200] x = x + i + step
  [i in 0..30, j in 0..101] y = f32(i * 101 + j + k)
  if k % 55 == 0 {{
    write x to "x{{k}}.npy"
    write x to "x{{k}}.bin:float64"
    write y to "y{{k}}.sgy"
    write y to "all.h5:y{{k}}"
    write x to "all.nc:x{{k}}"
    write y to "y{{k}}.csv"
    write A to "A{{k}}.npz"
    write A to "A{{k}}.mtx"
    write x to "state.npy"
    read x from "state.npy"
  }}
}}
"""

SCRIPT = "add_machines 2\n" + "".join(f"""
mount_all {options}
mkdir /run/gate
start_job {name} program.tsl -n 2
await grep -qs '"saved"' /disk/{name}.events
kill -KILL $(< /run/gate/m2)
rm -r /run/gate
finish_job
""" for name, options in MOUNTS.items())


def test_every_format_is_right_through_a_recovery(tessel):
    tessel.write(PROGRAM)
    subprocess.run(["cc", "-shared", "-fPIC", "-o", tessel.directory / "gate.so", tessel.write(GATE, "gate.c")], check=True)
    tessel("run", "program.tsl", "-n", 2, "--simulate-machines", 2, "--output", "local", env={"TESSEL_CACHE": str(tessel.directory / "cache")})
    console = boot(tessel.directory, SCRIPT)
    local = tessel.directory / "local"
    rows = np.arange(5000)
    assert (scipy.sparse.load_npz(local / "A0.npz") != scipy.sparse.csr_matrix((rows + 1.0, (rows, 7 * rows % 5000)))).nnz == 0
    assert np.array_equal(np.load(local / "x55.npy"), 56 * np.arange(200) + sum(range(56)))
    for name in MOUNTS:
        told = {part: (tessel.directory / f"{name}.{part}") for part in ("status", "err", "events")}
        assert told["status"].exists(), console
        assert told["status"].read_text() == "0\n", told["err"].read_text() + console
        assert list(events_in(told["events"], "resumed")), console
        assert sorted(path.name for path in (tessel.directory / name).iterdir()) == sorted(path.name for path in local.iterdir())
        for path in local.iterdir():
            assert (tessel.directory / name / path.name).read_bytes() == path.read_bytes(), f"{name}: {path.name}"
