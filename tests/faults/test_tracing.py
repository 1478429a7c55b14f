"""The Fortran example, on a machine that dies in the middle of tracing rays."""

import subprocess

import pytest

from faults.conftest import TILES, Program, build_saboteur
from faults.jobs import Job
from support import ROOT, files_in

RAYS, PROCESSES = 24 * 24, 4

# It stands between Tessel and the tracer. A worker makes about a quarter of each pass's calls, so the
# trap springs in the middle of the sixth tracing, 80 iterations into the job.
SHIM = f"""
#include <stdint.h>
int64_t in_reduction(int64_t);
int64_t real_trace_ray(void*, void*, void*, int64_t, int64_t, void*, void*, int64_t);
int64_t trace_ray(void* a, void* b, void* slowness, int64_t nx, int64_t nz, void* at, void* values, int64_t room) {{
  static int calls;
  if (++calls == {RAYS // PROCESSES * 11 // 2}) in_reduction(12345);
  return real_trace_ray(a, b, slowness, nx, nz, at, values, room);
}}
"""


@pytest.mark.parametrize("deed", ["kill", "kill-machine"])
def test_a_crash_while_rays_are_traced(tessel, shared_directory, deed):
    saboteur = build_saboteur(shared_directory)
    for command in (["gfortran", "-O2", "-frecursive", "-fPIC", "-c", ROOT / "examples/bent_rays.f90"],
                    ["objcopy", "--redefine-sym", "trace_ray=real_trace_ray", "bent_rays.o"],
                    ["gfortran", "-shared", "-fPIC", "-o", "libbent_rays.so", "bent_rays.o", tessel.write(SHIM, "shim.c"), saboteur]):
        subprocess.run(command, check=True, cwd=tessel.directory)
    tessel.environment["LD_LIBRARY_PATH"] = str(tessel.directory)
    arguments = [ROOT / "examples/bent_rays.tsl", "--tiles", TILES, "--set=nx=20", "--set=nz=24", "--set=stations=24",
                 "--set=outer=8", "--set=damping=0.5"]
    printed = tessel("run", *arguments, "-n", 1, "--output", "expected").stdout
    job = Job(tessel, Program(arguments, saboteur, files_in(tessel.directory / "expected"), printed))
    job.hurry()
    job.set_trap(deed, "reduction", "at-")
    job.start(processes=PROCESSES, until="failed")
    resumed = job.wait_for("resumed")["iteration"]
    assert 30 <= resumed <= 80
    job.client.wait()
    job.assert_outputs()
    assert (job.directory / "job" / "log").read_text() == printed
    job.wait_until_gone()
