"""Fixtures for the end-to-end tests, which use Tessel only through its command.

TESSEL names the program to test, by default build/bin/tessel.
"""

import ctypes
import os
import signal
from pathlib import Path

import pytest

from support import ROOT, Tessel, locked, yardstick


@pytest.fixture(scope="session")
def shared_directory(tmp_path_factory):
    """One directory for all the processes of a test run."""
    own = tmp_path_factory.getbasetemp()
    return own.parent if "PYTEST_XDIST_WORKER" in os.environ else own


@pytest.fixture(scope="session", autouse=True)
def environment(shared_directory):
    """Kernels are cached for the next test run too. Tests run side by side, so none pins cores."""
    os.environ.setdefault("TESSEL_CACHE", str(ROOT / "build" / "test-cache"))
    os.environ["TESSEL_BUILDS"] = str(shared_directory / "builds")
    os.environ.setdefault("TESSEL_PIN", "0")
    # A shell starts background commands deaf to Ctrl-C, and their children would inherit that.
    # `signal.signal` would work only in the main thread, which xdist does not always use.
    if signal.getsignal(signal.SIGINT) == signal.SIG_IGN:
        ctypes.CDLL(None).signal(signal.SIGINT, ctypes.c_void_p(signal.SIG_DFL.value))
    for name in [name for name in os.environ if name.startswith("SLURM_")]:
        del os.environ[name]


@pytest.fixture(autouse=True)
def lockstep(request, monkeypatch):
    """Where programs vary most, workers check that they decide alike. That costs a message a step."""
    if request.path.parent.name in ("language", "library", "random", "runtime", "sparse"):
        monkeypatch.setenv("TESSEL_LOCKSTEP", "1")


@pytest.fixture(autouse=True)
def turn_of_heavy_test(request, shared_directory):
    if request.node.get_closest_marker("heavy"):
        with locked(shared_directory / "heavy.lock"):
            yield
    else:
        yield


@pytest.fixture
def tessel(tmp_path):
    """Runs commands in the test's own directory. Whatever they leave running is killed."""
    with Tessel(tmp_path) as command:
        yield command


@pytest.fixture(scope="session")
def yardstick_input(shared_directory):
    """A function from a shape's name, and perhaps a size, to the directory of its inputs."""

    def make(shape, *size):
        directory = Path(shared_directory, "-".join(map(str, [shape, *size])))
        with locked(directory.with_suffix(".lock")):
            if not directory.exists():
                yardstick.generate(shape, directory.with_suffix(".new"), size).rename(directory)
        return directory

    return make


@pytest.fixture(scope="session")
def tiny(yardstick_input):
    return yardstick_input("tiny")
