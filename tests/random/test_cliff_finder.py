"""The programs that bench/cliffs composes mean what their twins do, in every spelling."""

import subprocess
import sys

import pytest

from support import ROOT, TESSEL

sys.path.append(str(ROOT / "bench" / "cliffs"))
from compositions import TASKS  # noqa: E402
from writers import SPELLINGS  # noqa: E402

RESPELLINGS = list(SPELLINGS)[1:]


def find(seed, *options, tessel=TESSEL):
    sizes = ["-n", 2, "--rows", 80, "--columns", 12, "--steps", 1]
    command = [sys.executable, ROOT / "bench/cliffs/find.py", seed, *sizes, "--counts-only", "--tessel", tessel, *options]
    return subprocess.run(list(map(str, command)), capture_output=True, text=True, check=False)


@pytest.mark.parametrize("seed", range(len(TASKS)))
def test_answers_agree_with_the_twins(seed):
    done = find(seed, "--spellings", RESPELLINGS[seed % len(RESPELLINGS)])
    assert "flagged, of 1 programs" in done.stdout, done.stderr


def test_a_wrong_answer_is_noticed(tmp_path):
    wrong = tmp_path / "wrong"
    wrong.write_text("#!/bin/sh\necho 1.5\n")
    wrong.chmod(0o755)
    done = find(0, tessel=wrong)
    assert (done.returncode, "1.5, but the twin gives" in done.stderr) == (2, True)
