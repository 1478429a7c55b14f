"""Kernels are right even where the C++ compiler is known to be wrong."""

import itertools
import platform
import random
import subprocess

import numpy as np
import pytest

from support import ROOT

# The loops of spmv.h keep clear of GCC's bug 114375 for speed's sake. This compiler lets them meet it.
UNGUARDED = """#!/bin/sh
for word in "$@"; do
  [ -f "$word/base/kernel/spmv.h" ] && sed -i 's/^ *stay_scalar();//' "$word/base/kernel/spmv.h"
done
exec g++ "$@"
"""


def test_a_unit_whose_masked_loads_were_vectorised_as_a_group_is_rebuilt(tessel):
    compiler = tessel.write(UNGUARDED, "unguarded-g++")
    compiler.chmod(0o755)
    settings = {"TESSEL_CXX": str(compiler), "TESSEL_CACHE": str(tessel.directory / "cache")}
    program = ROOT / "tests/language/sparse/complex_dense_lines.tsl"
    assert tessel("run", program, "-n", 1, env=settings).stdout == "true true\n"


def check_shuffles(tessel, type, orders, **options):
    """Each order picks components of a small array. A vectorised loop makes a different shuffle of each."""
    size = len(orders[0])
    lines = ["param n = 111", "region X = [0..n]", f"var b, c: [X] {type}[{size}]",
             f"[i in X] b[i] = [{', '.join(f'{type}({size} * i + {k})' for k in range(size))}]",
             f"[i in X] c[i] = [{', '.join(f'{type}(i + {k + 1})' for k in range(size))}]"]
    for number, order in enumerate(orders):
        products = ", ".join(f"b[i][{source}] * c[i][{k}]" for k, source in enumerate(order))
        lines += [f"var a{number}: [X] {type}[{size}]", f"[i in X] a{number}[i] = [{products}]", f"output a{number}"]
    tessel("run", tessel.write("\n".join(lines)), "-n", 1, "--no-fusion", "--output", "out", **options)
    b, c = np.arange(111 * size).reshape(111, size), np.add.outer(np.arange(111), np.arange(size) + 1)
    results = (np.load(tessel.directory / f"out/a{number}.npy") for number in range(len(orders)))
    assert [order for order, a in zip(orders, results) if not np.array_equal(a, b[:, order] * c)] == []


@pytest.mark.parametrize("type", ["f64", "f32", "int", "i32"])
@pytest.mark.parametrize("size", [2, 3, 4, 6])
def test_components_may_be_shuffled_in_any_way(tessel, type, size):
    orders = list(itertools.product(range(size), repeat=size))
    check_shuffles(tessel, type, random.Random(size).sample(orders, min(len(orders), 27)))


def test_a_constant_that_ends_in_zeros_is_not_broadcast(tessel):
    """In memory the first range is 1, 1, 1, and the second starts with 0. GCC's bug 108599 made that a 1."""
    program = tessel.write("""region Shots = [1..2, 0..2]
        region Grid = [0..2, 1..10]
        print sum[(a, b, c, d) in [Shots, Grid]](b)""")
    assert tessel("run", program, "-n", 1).stdout == "18\n"


@pytest.mark.skipif(platform.machine() != "x86_64", reason="the bug is in GCC's code for x86")
def test_tessel_itself_may_be_built_for_a_processor_with_wide_vectors(tessel):
    tessel.write("""#include <cstring>
        static const long kConstant[8] = {1, 1, 1, 1, 1, 1, 0, 0};
        void copy(long* into) { std::memcpy(into, kConstant, sizeof kConstant); }""", "copy.cpp")
    tessel.write(f"""cmake_minimum_required(VERSION 3.25)
        project(Copy CXX)
        include([[{ROOT}/cmake/components.cmake]])
        add_library(copy OBJECT copy.cpp)""", "CMakeLists.txt")
    for command in (["cmake", "-G", "Ninja", "-B", "build", "-DCMAKE_CXX_FLAGS=-O2 -march=skylake-avx512"], ["cmake", "--build", "build"]):
        subprocess.run(command, cwd=tessel.directory, check=True, capture_output=True)
    assert b"broadcast" not in subprocess.check_output(["objdump", "-d", tessel.directory / "build/CMakeFiles/copy.dir/copy.cpp.o"])


def test_a_large_temporary_need_not_be_aligned_for_vectors(tessel):
    program = tessel.write("""record Both { p: [0..400] f64, q: [0..200] f64 }
        var m = Both(0.25, 0.5)
        reduction least(x: f64) {
          state { v: f64[200, 100], n: int }
          identity { for a in 0..200 { for b in 0..100 { v[a, b] = inf } } }
          accumulate { v[3, index % 100] = min(v[3, index % 100], x); n += 1 }
          combine(r) { for a in 0..200 { for b in 0..100 { v[a, b] = min(v[a, b], r.v[a, b]) } }; n += r.n }
          finalize { assert n < 1000; return v }
        }
        let found = least(m)
        print found[3, 4]""")
    assert tessel("run", program, "-n", 2, env={"TESSEL_CACHE": f"{tessel.directory}/cache"}).stdout == "0.25\n"
