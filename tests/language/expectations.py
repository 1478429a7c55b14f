#!/usr/bin/python3
"""A language test is a program with its expectations in comments:

    // output: TEXT       a line that it prints
    // set: a=1 b=2       its parameters
    // tiles: 5 1000      tile counts to try, besides those that every test gets
    // approximate        its files equal the interpreter's only to rounding
    // compiled only      the interpreter, which evaluates only what is needed, does not fail
    // plan: 2 rounds     of a trip of its one `iterate` loop
    // error: TEXT        it fails, with this in the message
    // index: (1, 5)      ... which names this index
    ...  // fails here    ... and this line

Run on some tests, this file rewrites their `output` lines from the interpreter, to review as a diff.
"""

import re
import subprocess
import sys
from pathlib import Path


class Expectations:
    def __init__(self, path):
        self.path = Path(path)
        self.lines = self.path.read_text().splitlines()

    def all(self, key):
        found = (re.fullmatch(rf"// {key}(?::(?: |$)(.*))?", line) for line in self.lines)
        return [match[1] or "" for match in found if match]

    def words(self, key):
        return " ".join(self.all(key)).split()

    def command(self):
        """Files are written to, and read back from, the current directory."""
        settings = [word for setting in self.words("set") for word in ("--set", setting)]
        return ["run", self.path, "--input", ".", "--output", ".", *settings]

    def failing_line(self):
        return next(
            (n for n, line in enumerate(self.lines, 1) if line.endswith("// fails here")), None
        )

    def rewrite(self, tessel, directory):
        command = [tessel, *self.command(), "--interpret"]
        printed = subprocess.run(command, cwd=directory, stdout=subprocess.PIPE, text=True).stdout
        kept = [line for line in self.lines if not line.startswith("// output:")]
        new = [f"// output: {line}".rstrip() for line in printed.splitlines()]
        self.path.write_text("\n".join(kept + new) + "\n")


if __name__ == "__main__":
    import tempfile

    for argument in sys.argv[1:]:
        with tempfile.TemporaryDirectory() as scratch:
            tessel = Path(__file__).resolve().parents[2] / "build/bin/tessel"
            Expectations(Path(argument).resolve()).rewrite(tessel, scratch)
