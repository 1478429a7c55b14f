"""An archive that does not fit leaves the room to the job's log and outputs."""

import subprocess

import pytest
from held import SIMULATED

from support import wait_until


def test_a_stop_leaves_none_of_it_behind(held):
    if subprocess.run(["unshare", "-rm", "true"], check=False).returncode:
        pytest.skip("there are no mount namespaces here")
    held.write("var u: [0..1500000] int\n[i in 0..1500000] u = random_int(1, i, 2^62)\niterate k in 0..300 { u[k] += 1; assert held(k) == 0 }\nprint u[0]")
    (held.directory / "shared").mkdir()
    small_disk = ["unshare", "-rm", "sh", "-c", 'mount -t tmpfs -o size=8m,mode=755 none shared; "$@"; du -sk shared > used', "sh"]
    run = held.submit(*SIMULATED, "--archive", "shared/archive", prefix=small_disk)
    held.run_to(60)
    held.tessel("stop", "job")
    wait_until(lambda: run.process.poll() is not None, "the job's end")
    assert "the archive may lack it" in run.stderr
    assert int((held.directory / "used").read_text().split()[0]) < 100  # One machine's share of 6 MB would fit.
