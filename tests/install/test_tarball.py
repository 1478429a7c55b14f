"""The tarball and the wheel, installed in a home directory by a user who is not root."""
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
GLIBC = r"ld-linux|lib(c|m|dl|rt|pthread|resolv)\.so"
NOT_BUNDLED = r"/memfd:|libnss_|lib(ibverbs|mlx|rdmacm|nl-)|-rdmav"


def mapped_code(pids):
    maps = "".join(Path(f"/proc/{pid}/maps").read_text() for pid in pids)
    return set(re.findall(r" r-xp .*? (/\S+)", maps))


def loaded_for_hdf5(shell, tessel):
    """By the loader's own log, since HDF5's sandbox is too brief to be caught. It gets these variables only along with LD_PRELOAD."""
    program = shell.write("var y: [0..100] f64 = 1\noutput y", "brief.tsl")
    shell.start_other(*AS_USER, "env", "LD_PRELOAD=", "LD_DEBUG=files", f"LD_DEBUG_OUTPUT={shell.directory}/loader",
                      tessel, "run", program, "--interpret", "--bind", "y=y.h5").wait()
    logs = [path.read_text().rpartition("initialize program:")[2] for path in shell.directory.glob("loader.*")]
    return {os.path.realpath(path) for log in logs if "libhdf5" in log for path in re.findall(r"calling init: (/\S+)", log)}


@pytest.fixture(scope="module")
def packages():
    with tempfile.TemporaryDirectory(prefix="tessel-packages-") as directory:
        os.chmod(directory, 0o755)
        yield subprocess.check_output([ROOT / "scripts/package", "--no-build", directory], text=True).split()


@pytest.fixture
def home():
    with tempfile.TemporaryDirectory(prefix="tessel-home-") as directory:  # pytest's own is private.
        os.chmod(directory, 0o777)
        yield Path(directory)


def unpack_tarball(shell, packages):
    shell.start_other(*AS_USER, "tar", "xzf", packages[0]).wait()
    prefix = next(shell.directory.glob("tessel-*/bin")).parent.rename(shell.directory / "moved")
    shell.environment["PYTHONPATH"] = f"{prefix}/share/tessel/python"
    return prefix, sys.executable


def install_wheel_beside_an_old_glibc(shell, packages):
    """The system only claims to be old, but Tessel must then load nothing of its C library."""
    prefix = shell.directory / "environment"
    shell.start_other(*AS_USER, sys.executable, "-m", "venv", "--system-site-packages", prefix).wait()  # For NumPy.
    shell.start_other(*AS_USER, prefix / "bin/pip", "install", "--no-index", packages[1]).wait()
    shell.write("#!/bin/sh\necho glibc 2.28\n", "getconf").chmod(0o755)
    shell.environment["PATH"] = f"{shell.directory}:/usr/bin:/bin"
    return prefix, prefix / "bin/python"


def test_pip_installs_the_root_of_a_clone_into_a_target_and_the_demo_runs(tessel):
    """The clone's own build is taken, since another would take an hour."""
    tessel.environment.pop("TESSEL", None)
    tessel.start_other(sys.executable, "-m", "venv", "environment").wait()
    tessel.start_other("environment/bin/pip", "install", "--no-index", "--no-deps", "--no-cache-dir", "--config-settings", "build=no", "--target", "lib", ROOT).wait()
    script = "import tessel; print(tessel.command.executable(), tessel.Job('var x: [0..3] int = 7; fn get() = x').get())"
    found = tessel.start_other(sys.executable, "-c", script, env={"PYTHONPATH": "lib"}).wait().stdout
    assert found == f"{tessel.directory}/lib/libexec/tessel/bin/tessel [7 7 7]\n"
    assert "The answer is right" in tessel.start_other("lib/bin/tessel", "demo").wait().stdout
    model, truth = (np.load(tessel.directory / "tessel-demo" / name) for name in ("output/model.npy", "input/truth.npy"))
    assert np.corrcoef(model.ravel(), truth.ravel())[0, 1] > 0.9 and (tessel.directory / "tessel-demo/report.html").exists()
    assert "is there already" in tessel("demo", status=1).stderr


@pytest.mark.parametrize("install, from_the_system", [(unpack_tarball, f"{NOT_BUNDLED}|{GLIBC}"), (install_wheel_beside_an_old_glibc, NOT_BUNDLED)],
                         ids=["tarball", "wheel"])
def test_it_runs_from_a_home_directory_with_its_own_libraries(home, packages, install, from_the_system):
    with Tessel(home) as shell:
        shell.environment = {"HOME": str(home), "PATH": "/usr/bin:/bin", "TESSEL_PIN": "0",
                             "TESSEL_TEST_MARK": shell.environment["TESSEL_TEST_MARK"]}
        prefix, python = install(shell, packages)
        tessel = [*AS_USER, prefix / "bin/tessel"]
        program = shell.write("""var x: [0..100] f64
            for k in 0..200 { [0..100] x = exp(-x) }
            output x
            iterate while sum(x) > 0 { x += 1 }""")
        job = shell.start_other(*tessel, "run", program, "-n", 6, "--simulate-machines", 3, "--job", "job", "--bind", "x=x.h5",
                                env={"TESSEL_RDMA": "posix", "UCX_POSIX_ERROR_HANDLING": "y"})  # UCX is loaded only then.
        wait_until(lambda: (home / "x.h5").exists() and "tessel-worker" in shell.processes().values(), "the output", 120)
        loaded = mapped_code(shell.processes())
        shell.start_other(*tessel, "stop", "job").wait()
        job.wait(status=75)

        with h5py.File(home / "x.h5") as file:
            np.testing.assert_allclose(file["x"][:], 0.5671432904097838)
        loaded |= loaded_for_hdf5(shell, prefix / "bin/tessel")
        own = " ".join(path for path in loaded if path.startswith(str(prefix)))
        assert all(name in own for name in ["libhdf5", "libucp", "libsleef"])
        assert not [path for path in loaded if path not in own and not re.search(from_the_system, path)]

        script = "import tessel; print(tessel.Job('var x: [0..3] int = 7; fn get() = x').get())"
        assert shell.start_other(*AS_USER, python, "-c", script).wait().stdout == "[7 7 7]\n"
        flags = shell.start_other("pkg-config", "--cflags", "--libs", "tessel", env={"PKG_CONFIG_PATH": f"{prefix}/lib/pkgconfig"}).wait().stdout
        source = shell.write("#include <tessel.h>\nint main() { return tessel_start(tessel_new(), \"empty.tsl\", 0); }", "caller.c")
        shell.write("", "empty.tsl")
        shell.start_other(*AS_USER, "gcc", source, *flags.split()).wait()
        shell.start_other(*AS_USER, "./a.out").wait()


@pytest.mark.parametrize("machines", [[], ["--simulate-machines", 2, "--allow-memory-scratch", "--job", "job"]], ids=["local", "simulated"])
def test_a_job_outlives_an_upgrade_in_place(home, packages, machines):
    with Tessel(home) as shell:
        shell.environment = {"HOME": str(home / "own"), "PATH": "/usr/bin:/bin", "TESSEL_PIN": "0",
                             "TESSEL_TEST_MARK": shell.environment["TESSEL_TEST_MARK"]}
        home.chmod(0o1777)  # Nothing is run from a folder that others could replace.
        prefix, _ = unpack_tarball(shell, packages)
        tessel = [*AS_USER, prefix / "bin/tessel"]
        build = re.search(r"build (\w+)", shell.start_other(*tessel, "--version").wait().stdout)[1]
        gate = shell.write(f'#include <unistd.h>\nlong gate(long x) {{ while (access("{home}/go", F_OK)) usleep(9999); return x; }}', "gate.c")
        shell.start_other(*AS_USER, "gcc", "-shared", "-fPIC", gate, "-o", "gate.so").wait()
        program = shell.write('extern fn gate(x: int) -> int from "./gate.so"\nvar u: [0..10] int = gate(7)\nwrite u to "u.h5"')
        job = shell.start_other(*tessel, "run", program, *machines)
        wait_until((home / "own/.local/share/tessel/builds" / build).exists, "the copy of the build", 120)

        installed = prefix / "lib/tessel/tessel"
        newer = installed.read_bytes().replace(build.encode(), b"0" * 12)
        installed.unlink()
        installed.write_bytes(newer)
        installed.chmod(0o755)
        (home / "go").touch()
        job.wait()
        with h5py.File(home / "u.h5") as file:
            assert file["u"][:].tolist() == [7] * 10


def test_a_kept_copy_that_lacks_a_file_is_made_again(home, packages):
    with Tessel(home) as shell:
        shell.environment = {"HOME": str(home / "own"), "PATH": "/usr/bin:/bin", "TESSEL_PIN": "0",
                             "TESSEL_TEST_MARK": shell.environment["TESSEL_TEST_MARK"]}
        home.chmod(0o1777)
        prefix, _ = unpack_tarball(shell, packages)
        command = [*AS_USER, prefix / "bin/tessel", "run", shell.write("print 1"), "--simulate-machines", 2, "--allow-memory-scratch"]
        shell.start_other(*command).wait()
        [kept] = home.glob("own/.local/share/tessel/builds/*/lib/tessel/tessel")
        kept.unlink()
        assert shell.start_other(*command).wait().stdout == "1\n" and kept.exists()


def test_the_library_needs_no_glibc_after_2_28():
    symbols = subprocess.check_output(["objdump", "-T", ROOT / "build/lib/libtessel.so"], text=True)
    assert max(int(minor) for minor in re.findall(r"GLIBC_2\.(\d+)", symbols)) <= 28


def test_installing_into_a_prefix(tessel):
    subprocess.run(["cmake", "--install", ROOT / "build", "--prefix", tessel.directory], check=True, capture_output=True)
    assert tessel.start_other("bin/tessel", "--version").wait().stdout == tessel("--version").stdout
    assert (tessel.directory / "share/tessel/docs/tutorial.md").exists()


@pytest.mark.skipif(not AS_USER, reason="only root can act as another user")
def test_a_copy_of_the_command_runs_nothing_that_a_stranger_put_near_it(home, packages):
    with Tessel(home) as shell:
        prefix, _ = unpack_tarball(shell, packages)
        shell.start_other(*AS_USER, "sh", "-c", f"mkdir alice linked; cp {prefix}/bin/tessel alice; ln -s {prefix}/bin/tessel linked").wait()
        planted = "mkdir -p lib/tessel; cp /bin/echo lib/tessel/tessel"
        shell.start_other("setpriv", "--reuid=4321", "--regid=4321", "--clear-groups", "sh", "-c", planted).wait()
        assert "another user" in shell.start_other(*AS_USER, "alice/tessel", "--version").wait(1).stderr
        assert shell.start_other(*AS_USER, "linked/tessel", "--version").wait().stdout.startswith("tessel ")
