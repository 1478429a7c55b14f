"""What sites set for every job: `ulimit`, control groups, and the names of their fabric."""

import os

import pytest

from faults.namespaces import UNSHARE, Namespaces
from support import events_in

COUNTING = "var u: [0..1000] int\niterate k in 0..60 { u = u + k }\nprint sum(u)"
TRANSPOSING = """region X = [0..8000]
region Y = [0..8000]
var a: [X, Y] f64
var b: [Y, X] f64
[i in X, j in Y] a = i + 2 * j
iterate k in 0..10 {
  [j in Y, i in X] b = a[i, j] + k
}
print sum(b), sum[j in Y, i in X](abs(b - (i + 2 * j + 9)))
"""
needs_namespaces = pytest.mark.skipif(not Namespaces.allowed(), reason="this user may not make namespaces")


@pytest.mark.skipif("TESSEL_SANITIZED" in os.environ, reason="a sanitizer needs many addresses")
def test_workers_may_exchange_more_than_one_of_them_can_map(tessel):
    result = tessel("run", tessel.write(TRANSPOSING), "-n", 16, prefix=["prlimit", f"--as={800 * 10**6}"])
    assert result.stdout.split() == ["768480000000", "0"]


@pytest.mark.parametrize("limit, cells", [(100 * 10**9, 1000), (200 << 20, 6_000_000)], ids=["ample", "less than a checkpoint a worker"])
def test_a_job_saves_under_a_limit_on_the_size_of_files(tessel, limit, cells):
    program = tessel.write(COUNTING.replace("1000", str(cells)))
    result = tessel("run", program, "-n", 2, "--simulate-machines", 2, "--pause-limit", 5, "--events", "events", prefix=["prlimit", f"--fsize={limit}"])
    assert int(result.stdout) == 1770 * cells
    assert events_in(tessel.directory / "events", "saved") and not events_in(tessel.directory / "events", "failed")


def in_control_group(controller, **files):
    """Words that run a command which sees these files at the root of the control groups, of either version."""
    writes = [f"echo {text} | tee {controller}/{name.replace('_', '.')} > {name.replace('_', '.')}" for name, text in files.items()]
    script = f"mount -t tmpfs none /sys/fs/cgroup; (cd /sys/fs/cgroup; mkdir {controller}; {'; '.join(writes)}); exec \"$@\""
    return [*UNSHARE, "--mount", "sh", "-ec", script, "sh"]


@needs_namespaces
def test_memory_beyond_which_a_control_group_crawls_is_a_limit(tessel):
    program = tessel.write("var u: [0..30000000] f64\niterate k in 0..3 { u = u + k }\nprint sum(u)")
    assert tessel("run", program, prefix=in_control_group("memory", memory_max="max", memory_high="max")).stdout == "90000000\n"
    assert "error[memory]" in tessel("run", program, prefix=in_control_group("memory", memory_max="max", memory_high=10**8), status=1).stderr


@needs_namespaces
@pytest.mark.parametrize("quota, are_pinned", [("max 100000", True), ("200000 100000", True), ("100000 100000", False)])
def test_workers_are_not_pinned_to_cores_whose_time_they_lack(tessel, quota, are_pinned):
    if len(os.sched_getaffinity(0)) < 2:
        pytest.skip("two cores are needed")
    prefix = [*in_control_group("cpu", cpu_max=quota), "strace", "-f", "-o", "calls", "-e", "trace=sched_setaffinity"]
    tessel("run", tessel.write(COUNTING), "-n", 2, env={"TESSEL_PIN": "1"}, prefix=prefix)
    assert ("sched_setaffinity" in (tessel.directory / "calls").read_text()) == are_pinned


@pytest.mark.skipif(os.path.exists("/dev/infiniband"), reason="this machine has a fabric")
@pytest.mark.parametrize("names", ["rc", "rc_mlx5,sm,self", "ud_verbs"])
def test_a_fabric_that_is_missing_is_refused_at_once(tessel, names):
    result = tessel("run", tessel.write(COUNTING), "-n", 2, "--simulate-machines", 2, "--events", "events", env={"TESSEL_RDMA": names}, status=1)
    assert f"TESSEL_RDMA={names} does not work on" in result.stderr
    assert not events_in(tessel.directory / "events", "paused")
