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
long crash_last(long i) { if (i == 3) abort(); return 0; }
long linger(long i) { if (i == 0) sleep(8); return 0; }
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


@pytest.mark.parametrize("options", [[], [*SIMULATED, "--checkpoint", "off"]])
def test_however_long_rank_0_takes_and_whoever_misses_the_dead_worker_meanwhile(tessel, options):
    path = library(tessel, "crasher.so", CRASHER)
    program = tessel.write(f"""extern fn crash_last(i: int) -> int from "{path}"
        extern fn linger(i: int) -> int from "{path}"
        var u, v: [0..4] int
        for k in 0..2 {{ [i in 0..4] u += linger(i + k); print k }}
        [i in 0..4] u += crash_last(i)
        [i in 1..2] v = u[i + 2]
        output v""")
    result = tessel("run", program, "-n", 4, *options, status=70)
    assert result.stdout.split() == ["0", "1"] and "`crash_last`" in result.stderr
