"""A reader that is slower than the program."""

import fcntl
import os
import subprocess

from support import TESSEL


def test_a_pipe_that_does_not_block_gets_every_line(tessel):
    outlet, inlet = os.pipe()
    fcntl.fcntl(inlet, fcntl.F_SETPIPE_SZ, 4096)
    os.set_blocking(inlet, False)
    program = tessel.write("for i in 0..50_000 { print i }")
    with subprocess.Popen([TESSEL, "run", program, "--interpret"], stdout=inlet, cwd=tessel.directory) as run:
        os.close(inlet)
        text = b"".join(iter(lambda: os.read(outlet, 1), b""))
    os.close(outlet)
    assert run.returncode == 0 and text.split() == [b"%d" % i for i in range(50_000)]
