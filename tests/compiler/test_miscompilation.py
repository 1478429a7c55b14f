"""Kernels are right even where the C++ compiler is known to be wrong."""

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
