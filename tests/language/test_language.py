"""Runs every program of this folder in the interpreter, and compiled under several layouts."""

import json
import platform
import shutil
from pathlib import Path

import numpy as np
import pytest

from expectations import Expectations
from support import events_in

HERE = Path(__file__).parent
PROGRAMS = [path for path in sorted(HERE.rglob("*.tsl")) if "lib" not in path.relative_to(HERE).parts]
MORE_TILES_THAN_ELEMENTS = 120


def each(programs):
    names = [f"{path.parent.name}/{path.stem}" for path in programs]
    return pytest.mark.parametrize("expected", map(Expectations, programs), ids=names)


def run(tessel, expected, *options):
    """Checks what is printed and any error, and gives the arrays that were written."""
    result = tessel(*expected.command(), *options, status=1 if expected.all("error") else 0)
    assert result.stdout.splitlines() == expected.all("output"), options
    for text in expected.all("error"):
        assert text in result.stderr, options
    for index in expected.all("index"):
        assert f"at index {index}" in result.stderr, options
    if line := expected.failing_line():
        assert result.stderr.count(f"{expected.path.name}:{line}:") == 1, (options, result.stderr)
    arrays = {}
    for path in tessel.directory.glob("*.npy"):
        arrays[path.name] = np.load(path)
        path.unlink()
    return arrays


def bits(arrays):
    return {name: (array.dtype, array.shape, array.tobytes()) for name, array in arrays.items()}


@each(PROGRAMS)
def test_meaning(tessel, expected):
    assert expected.all("output") or expected.all("error") or expected.all("approximate")
    meant = {} if expected.all("compiled only") else run(tessel, expected, "--interpret")

    def run_compiled(*options):
        arrays = run(tessel, expected, *options)
        assert arrays.keys() == meant.keys()
        for name, array in arrays.items():
            if expected.all("approximate"):
                np.testing.assert_allclose(
                    array, meant[name], rtol=1e-11, err_msg=f"{name} {options}"
                )
            else:
                np.testing.assert_array_equal(array, meant[name], f"{name} {options}", strict=True)
        return bits(arrays)

    for processes in (1, 2, 3, 7):
        run_compiled("-n", processes)
    run_compiled("-n", 3, "--tiles", MORE_TILES_THAN_ELEMENTS)
    for tiles in map(int, expected.words("tiles") or [4]):
        first = run_compiled("--tiles", tiles, "-n", 1, "--threads", 3)
        assert run_compiled("--tiles", tiles, "-n", min(tiles, 5)) == first
        assert run_compiled("--tiles", tiles, "-n", min(tiles, 2), "--no-fusion") == first


@each([path for path in PROGRAMS if Expectations(path).all("plan")])
def test_rounds(tessel, expected):
    """The program has a parameter `trips`, so that one more trip shows what a trip really costs."""
    rounds = int(expected.words("plan")[0])
    (loop,) = json.loads(tessel("explain", expected.path, "--json").stdout)["loops"]
    assert loop["rounds"] == rounds
    for trips in (3, 4):
        tessel(*expected.command(), "-n", 3, "--set", f"trips={trips}", "--events", f"{trips}.json")
    fewer, more = (events_in(tessel.directory / f"{trips}.json", "finished")[0] for trips in (3, 4))
    assert more["rounds"] - fewer["rounds"] == rounds


FLOAT_PROGRAMS = "elementary floats no_fused_multiply_add random rounding_follows_the_tiles".split()


@pytest.mark.skipif(platform.machine() != "x86_64", reason="the levels are those of x86")
@each([path for path in PROGRAMS if path.stem in FLOAT_PROGRAMS])
def test_an_older_processor_gives_the_same_bits(tessel, expected):
    native = run(tessel, expected, "-n", 2)
    compiler = tessel.write('#!/bin/sh\nexec g++ "$@" -march=x86-64-v2\n', "older-g++")
    compiler.chmod(0o755)
    tessel.environment |= {"TESSEL_CXX": str(compiler), "TESSEL_CACHE": f"{compiler}.cache"}
    assert bits(run(tessel, expected, "-n", 2)) == bits(native)


@pytest.mark.parametrize("compiler", ["g++-11", "clang++"])
@each([path for path in PROGRAMS if path.stem in FLOAT_PROGRAMS])
def test_another_compiler_gives_the_same_bits(tessel, expected, compiler):
    if not shutil.which(compiler):
        pytest.skip(f"{compiler} is not installed")
    usual = run(tessel, expected, "-n", 2)
    tessel.environment |= {"TESSEL_CXX": compiler, "TESSEL_CACHE": str(tessel.directory / "cache")}
    assert bits(run(tessel, expected, "-n", 2)) == bits(usual)
