#!/usr/bin/python3
"""Runs a command, and fails if any process that it started outlives it.

As a subreaper, this process inherits the command's orphans, however they have detached or renamed
themselves. So it finds them all, and ends nobody else's.
"""

import ctypes
import os
import signal
import subprocess
import sys
import time
from contextlib import suppress
from pathlib import Path

PR_SET_CHILD_SUBREAPER = 36
GRACE_SECONDS = 15  # A process that was just killed may take a while to go.


def living_children():
    """Each one's command line, by its id."""
    with suppress(ChildProcessError):
        while os.waitpid(-1, os.WNOHANG)[0]:
            pass
    found = {}
    for path in Path("/proc").glob("[0-9]*"):
        with suppress(OSError):
            if int((path / "stat").read_text().rpartition(")")[2].split()[1]) == os.getpid():
                found[int(path.name)] = (path / "cmdline").read_text(errors="replace").replace("\0", " ")
    return found


def main(words, grace=GRACE_SECONDS):
    ctypes.CDLL(None).prctl(PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0)
    command = subprocess.Popen(words)
    signal.signal(signal.SIGINT, signal.SIG_IGN)  # The command gets it too, and ends first.
    while (ended := os.wait())[0] != command.pid:
        pass
    deadline = time.monotonic() + grace
    while (left := living_children()) and time.monotonic() < deadline:
        time.sleep(0.1)
    for pid, line in left.items():
        print(f"left behind: {pid} {line}", file=sys.stderr)
    while living := living_children():
        for pid in living:
            os.kill(pid, signal.SIGKILL)
    return os.waitstatus_to_exitcode(ended[1]) or int(bool(left))


if __name__ == "__main__":
    sys.exit(main(sys.argv[1:]))
