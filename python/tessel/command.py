"""Finds the `tessel` command, and runs it."""
import os
import shutil
import signal
import subprocess
import sys
import tempfile
from pathlib import Path

from .errors import Error, error_for


def companion(of, levels_up, *steps):
    """A file that was built or installed along with `of`, if it is there. A copy of `of` may lie in a
    shared folder, so each step must belong to its owner, to this user or to the administrator."""
    of = Path(of).resolve()
    path = of.parents[min(levels_up, len(of.parents)) - 1]
    for step in steps:
        path /= step
        if not os.path.lexists(path) or path.lstat().st_uid not in (of.stat().st_uid, os.geteuid(), 0):
            return None
    return path.resolve()


def executable():
    """The `tessel` command: $TESSEL, the one that came with this package, or the one on PATH."""
    if "TESSEL" in os.environ:
        return os.environ["TESSEL"]
    in_a_target = companion(__file__, 2, "libexec", "tessel", "bin", "tessel")  # By `pip install --target`.
    for built_or_installed in in_a_target, companion(__file__, 3, "build", "bin", "tessel"), companion(__file__, 5, "bin", "tessel"):
        if built_or_installed and built_or_installed.is_file():
            return str(built_or_installed)
    found = shutil.which("tessel", path=os.pathsep.join(filter(os.path.isabs, os.get_exec_path())))
    if not found:
        raise Error("cannot find the `tessel` command: put it on PATH, or set TESSEL to its path")
    return found


def call(arguments, echo=False):
    """Returns the command's standard output and standard error."""
    lines = []
    with tempfile.TemporaryFile("w+", encoding="utf-8", errors="replace") as messages, tempfile.NamedTemporaryFile("r") as told:
        with subprocess.Popen([executable(), *map(str, arguments)], stdin=subprocess.DEVNULL, stdout=subprocess.PIPE,
                              stderr=messages, encoding="utf-8", errors="replace",
                              env={**os.environ, "TESSEL_STATUS_FILE": told.name}) as process:
            try:
                for line in process.stdout:
                    lines.append(line)
                    if echo:
                        sys.stdout.write(line)
                process.wait()
            except BaseException:
                # An interrupt may have reached only Python, or the command too, which at a second would not save.
                process.send_signal(signal.SIGUSR1)
                process.communicate()
                raise
        messages.seek(0)
        said = messages.read()
        # If this process ignores SIGCHLD, or reaps its children elsewhere, `returncode` is always 0.
        status = process.returncode or int(told.read() or -1)
    if status != 0:
        raise error_for(status, said, "".join(lines))
    return "".join(lines), said
