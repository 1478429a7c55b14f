"""`status` shows the line that each stalled worker is on."""

import re
import subprocess

import pytest

from support import wait_until

LIBRARY = '#include <unistd.h>\nlong hold(long i) { while (i == 11 && access("%s", F_OK) == 0) usleep(1000); return 0; }'
PROGRAM = """extern fn hold(i: int) -> int from "./hold.so"
print "begun"
print sum[i in 0..12](hold(i))
"""


@pytest.mark.parametrize("machines", [[], ["--simulate-machines", 2]])
def test_the_worker_that_hangs_is_told_from_those_that_wait(tessel, machines):
    hold = tessel.write("", "hold")
    subprocess.run(["cc", "-shared", "-fPIC", tessel.write(LIBRARY % hold, "hold.c"), "-o", tessel.directory / "hold.so"], check=True)
    run = tessel.start("run", tessel.write(PROGRAM).name, "-n", 4, "--job", "job", *machines)
    wait_until(lambda: "begun" in run.stdout, "the start")
    shown = [r"workers 0 to \d: waiting for \d+ s at program.tsl:3\n", r"worker 3: busy for \d+ s at program.tsl:3\n"]
    wait_until(lambda: all(re.search(part, tessel("status", "job").stdout) for part in shown), "the stalls")
    (hung,) = (worker for machine in tessel.status("job")["machines"] for worker in machine["workers"] if worker["rank"] == 3)
    assert hung["stalled"]["line"] == "program.tsl:3" and not hung["stalled"]["waits"]
    hold.unlink()
    run.wait()
