"""The spellings that bench/spellings times against one another do mean the same."""

import sys

import pytest

from support import ROOT

sys.path.append(str(ROOT / "bench" / "spellings"))
from tasks import TASKS, spell  # noqa: E402


@pytest.mark.parametrize("seed", range(len(TASKS)))
def test_spellings_agree(tessel, seed):
    def result(number, *options):
        program = tessel.write(spell(seed, number)[1])
        return float(tessel("run", program, "--set", "n=5", "--set", "m=37", "--set", "steps=2", *options).stdout)

    plain = pytest.approx(result(0, "--interpret"), rel=1e-9, abs=1e-9)
    assert [result(number, "--interpret") for number in range(1, 5)] == [plain] * 4
    assert result(5, "-n", 2) == plain
