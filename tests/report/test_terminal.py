"""What a person sees on a terminal of 80 columns."""
import fcntl
import os
import pty
import re
import struct
import subprocess
import termios
from contextlib import suppress

from support import TESSEL


def on_terminal(tessel, *arguments, until):
    """The lines that the command draws, up to the first that matches."""
    ours, theirs = pty.openpty()
    fcntl.ioctl(theirs, termios.TIOCSWINSZ, struct.pack("4H", 24, 80, 0, 0))
    command = subprocess.Popen([TESSEL, *map(str, arguments)], cwd=tessel.directory, env=tessel.environment,
                               stdin=theirs, stdout=theirs, stderr=theirs)
    os.close(theirs)
    drawn = ""
    with suppress(OSError):  # The terminal has closed.
        while not re.search(until, drawn):
            drawn += os.read(ours, 4096).decode()
    command.kill()
    command.wait()
    os.close(ours)
    return re.split(r"[\r\n]+", re.sub(r"\x1b\[\??\d*\w", "", drawn))


def test_the_progress_bar_fits_and_tells_all(tessel):
    program = tessel.write("var x: [0..9] int\niterate k in 0..9000000 { x += 1 }\noutput x")
    lines = on_terminal(tessel, "run", program, "--simulate-machines", 2, until=r"left, saved \d+\x1b")
    bar = next(line for line in lines if "left" in line)
    assert re.fullmatch(r"\[#*-*\] iteration \d+ of 9000000, [\d.]+/s, .* left, saved \d+", bar) and len(bar) <= 80


def test_the_profile_fits(tessel):
    program = tessel.write(f"var x: [0..9] int\niterate k in 0..99 {{ x += sum(x){' + 1' * 40} }}\noutput x")
    lines = on_terminal(tessel, "run", program, "-n", 2, "--profile", until="Busy time")
    table = lines[next(i for i, line in enumerate(lines) if "max/mean" in line):-2]
    assert any("x += sum(x) + 1" in line for line in table) and max(map(len, table)) <= 80
