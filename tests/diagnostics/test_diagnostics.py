#!/usr/bin/python3
"""Each program here ends with the whole of what `tessel check` says about it, in `//>` comments.

Run as `test_diagnostics.py --rewrite`, this file rewrites those comments, to review as a diff.
"""

import os
import re
import subprocess
import sys
from pathlib import Path

import pytest

HERE = Path(__file__).resolve().parent
ROOT = HERE.parents[1]
TESSEL = Path(os.environ.get("TESSEL", ROOT / "build" / "bin" / "tessel")).resolve()
PROGRAMS = sorted(HERE.glob("*.tsl"))


def split(path):
    program, _, rest = path.read_text().partition("//>")
    return program, "//>" + rest


def messages_for(path):
    result = subprocess.run([TESSEL, "check", path.name], cwd=HERE, capture_output=True, text=True, timeout=60)
    assert result.returncode == 1, result.stderr
    # Editing the library should not disturb tests that quote it.
    text = re.sub(r"(stdlib/\w+\.tsl):\d+:\d+\n( +\|\n) *\d+ \|", r"\1\n\2 . |", result.stderr)
    return "".join(f"//> {line}".rstrip() + "\n" for line in text.splitlines())


@pytest.mark.parametrize("path", PROGRAMS, ids=lambda path: path.stem)
def test_messages_are_as_recorded(path):
    assert messages_for(path) == split(path)[1]


def test_every_code_has_a_test_and_an_entry_in_the_manual():
    sources = "".join(path.read_text() for part in ("syntax", "check") for path in (ROOT / "src/front" / part).rglob("*.cpp"))
    codes = set(re.findall(r'\b(?:Mistake|fail)\(\s*"([a-z-]+)"', sources))
    tested = set(re.findall(r"error\[([a-z-]+)\]", "".join(split(path)[1] for path in PROGRAMS)))
    listed = set(re.findall(r"^\| `([a-z-]+)` \|", (ROOT / "src/front/CASES.md").read_text(), re.M))
    assert codes == tested
    assert codes == listed


if __name__ == "__main__" and sys.argv[1:] == ["--rewrite"]:
    for program in PROGRAMS:
        program.write_text(split(program)[0].rstrip() + "\n\n" + messages_for(program))
