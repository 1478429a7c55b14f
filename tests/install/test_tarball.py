"""The tarball, unpacked in a home directory by a user who is not root."""
import os
import re
import subprocess
import sys
import tempfile
from pathlib import Path

import h5py
import numpy as np
import pytest

from support import ROOT, Tessel, wait_until

AS_USER = ["setpriv", "--reuid=65534", "--regid=65534", "--clear-groups"] if os.geteuid() == 0 else []
FROM_THE_SYSTEM = r"/memfd:|ld-linux|lib(c|m|dl|rt|pthread|resolv|nss_\w+)\.so|lib(ibverbs|mlx|rdmacm|nl-)|-rdmav"


def mapped_code(pids):
    maps = "".join(Path(f"/proc/{pid}/maps").read_text() for pid in pids)
    return set(re.findall(r" r-xp .*? (/\S+)", maps))


@pytest.fixture
def home():
    with tempfile.TemporaryDirectory(prefix="tessel-home-") as directory:  # pytest's own is private.
        os.chmod(directory, 0o777)
        yield Path(directory)


def test_it_runs_from_a_home_directory_with_its_own_libraries(home):
    tarball = subprocess.check_output([ROOT / "scripts/package", "--no-build", home], text=True).strip()
    with Tessel(home) as shell:
        shell.environment = {"HOME": str(home), "PATH": "/usr/bin:/bin", "TESSEL_PIN": "0",
                             "TESSEL_TEST_MARK": shell.environment["TESSEL_TEST_MARK"]}
        shell.start_other(*AS_USER, "tar", "xzf", tarball).wait()
        prefix = next(home.glob("tessel-*/bin")).parent.rename(home / "moved")
        tessel = [*AS_USER, prefix / "bin/tessel"]
        program = shell.write("""var x: [0..100] f64
            for k in 0..200 { [0..100] x = exp(-x) }
            output x
            iterate while sum(x) > 0 { x += 1 }""")
        job = shell.start_other(*tessel, "run", program, "-n", 6, "--simulate-machines", 3, "--job", "job", "--bind", "x=x.h5")
        wait_until(lambda: (home / "x.h5").exists() and "tessel-worker" in shell.processes().values(), "the output", 120)
        loaded = mapped_code(shell.processes())
        shell.start_other(*tessel, "stop", "job").wait()
        job.wait(status=75)

        with h5py.File(home / "x.h5") as file:
            np.testing.assert_allclose(file["x"][:], 0.5671432904097838)
        own = " ".join(path for path in loaded if path.startswith(str(prefix)))
        assert all(name in own for name in ["libhdf5", "libucp", "libsleef"])
        assert not [path for path in loaded if path not in own and not re.search(FROM_THE_SYSTEM, path)]

        script = "import tessel; print(tessel.run('var x: [0..3] int = 7; output x', interpret=True)['x'])"
        done = shell.start_other(*AS_USER, sys.executable, "-c", script, env={"PYTHONPATH": f"{prefix}/share/tessel/python"})
        assert done.wait().stdout == "[7 7 7]\n"


def test_installing_into_a_prefix(tessel):
    subprocess.run(["cmake", "--install", ROOT / "build", "--prefix", tessel.directory], check=True, capture_output=True)
    assert tessel.start_other("bin/tessel", "--version").wait().stdout == tessel("--version").stdout
    assert (tessel.directory / "share/tessel/docs/tutorial.md").exists()
