"""A worker that crashes takes no line with it that was printed before."""

import pytest
from held import SIMULATED

from faults.jobs import library

# Whoever is given the last element crashes. The others are slow, once.
CRASHER = """
#include <stdlib.h>
#include <unistd.h>
long crash(long i) { if (i == 1) abort(); return 0; }
long dawdle(long i) { if (i == 0) usleep(700000); return 0; }
"""


@pytest.mark.parametrize("options", [[], [*SIMULATED, "--job", "job"]])
def test_lines_that_come_before_a_crash_are_printed(tessel, options):
    path = library(tessel, "crasher.so", CRASHER)
    program = tessel.write(f"""extern fn crash(i: int) -> int from "{path}"
        extern fn dawdle(i: int) -> int from "{path}"
        var u: [0..2] int
        [i in 0..2] u = dawdle(i)
        for k in 0..3000 {{ print k }}
        [i in 0..2] u += crash(i)
        output u""")
    result = tessel("run", program, "-n", 2, *options, status=70)
    assert result.stdout.split() == [str(k) for k in range(3000)] and "`crash`" in result.stderr
