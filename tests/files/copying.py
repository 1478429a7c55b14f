"""Drives copy_array.cpp, which reads a file in parts and writes it to another."""
import json
import os
import subprocess
from pathlib import Path

import numpy as np

BUILD = Path(os.environ.get("TESSEL_BUILD", Path(__file__).parents[2] / "build"))
DTYPES = {"bool": "?", "i32": "i4", "int": "i8", "f32": "f4", "f64": "f8", "c64": "c8", "c128": "c16"}
WAYS = [("boxes", 1), ("boxes", 3), ("runs", 7), ("entries", 5)]


def _run(source, target, shape, element, factors, by, parts):
    request = {"from": str(source), "to": str(target), "element": element, "shape": list(shape),
               "factors": list(factors), "by": by, "parts": parts}
    return subprocess.run([BUILD / "tests/copy_array", json.dumps(request)],
                          capture_output=True, errors="replace", timeout=60)


def copy(source, target, shape, element="f64", factors=(), by="boxes", parts=2):
    """Returns how many entries each part had, if copying is by entries."""
    done = _run(source, target, shape, element, factors, by, parts)
    assert done.returncode == 0 and not done.stderr, done.stderr
    return [int(count) for count in done.stdout.split()]


def _beside(source):
    return Path(str(source).split(":")[0]).with_name("copy.npy")


def read(source, shape, element="f64", **options):
    copy(source, _beside(source), shape, element, **options)
    return np.load(_beside(source))


def refusal(source, shape, element="f64", factors=(), by="entries", parts=3, target=None):
    """The one line with which the copy is refused."""
    done = _run(source, target or _beside(source), shape, element, factors, by, parts)
    assert done.returncode == 1 and done.stderr.count("\n") == 1, done
    assert str(target or source).split(":")[0] in done.stderr
    return done.stderr


def assert_reads_as(source, expected, element="f64", **options):
    """Every way of reading gives the same array."""
    for by, parts in WAYS:
        found = read(source, expected.shape, element, by=by, parts=parts, **options)
        assert found.dtype == DTYPES[element] and found.shape == expected.shape
        np.testing.assert_array_equal(found, expected, err_msg=f"by {by} in {parts}")


def random_array(shape, dtype="f8"):
    """Small whole numbers, which every type holds exactly."""
    return np.random.default_rng(1).integers(0, 100, shape).astype(dtype)
