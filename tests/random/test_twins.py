"""Random programs with closures and tuples of arrays must do what their twins do without them."""

import pytest

from compare import QUICK_COMPILER
from programs import generate
from twins import NEW, PLAIN, only


def run(tessel, seed, mark, *options):
    text = generate(seed, without=("inputs", "mistakes", "rounding"), twinned=True).text
    program = tessel.write("\n".join(only(mark, text.splitlines())))
    sizes = [word for size in ("nx=4", "ny=3", "nz=2") for word in ("--set", size)]
    printed = tessel("run", program, "--output", ".", *sizes, *options).stdout
    return printed, {path.name: path.read_bytes() for path in tessel.directory.glob("*.npy")}


@pytest.mark.parametrize("seed", range(150))
def test_twins_agree(tessel, seed):
    assert run(tessel, seed, NEW, "--interpret") == run(tessel, seed, PLAIN, "--interpret")


@pytest.mark.parametrize("seed", range(4))
def test_compiled(tessel, seed, monkeypatch):
    monkeypatch.setenv("TESSEL_CXX", QUICK_COMPILER)
    assert run(tessel, seed, NEW, "-n", 3) == run(tessel, seed, PLAIN, "--interpret")
