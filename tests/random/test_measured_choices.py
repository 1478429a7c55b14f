"""What is chosen from the data must give NumPy's answer, and bits that depend only on the number of tiles."""

import os
import subprocess
from pathlib import Path

import numpy as np
import pytest
from measured import MAKERS

from support import events_in, files_in

HERE = Path(__file__).parent
SEEDS = range(int(os.environ.get("TESSEL_MEASURED", "3")))


@pytest.fixture(autouse=True)
def low_thresholds(monkeypatch):
    monkeypatch.setenv("TESSEL_LOW_THRESHOLDS", "1")
    monkeypatch.setenv("TESSEL_CXX", str(HERE / "quick-g++"))


def draw(tessel, maker, seed):
    drawn = maker(np.random.default_rng(seed))
    for name, value in drawn.inputs.items():
        np.save(tessel.directory / name, value)
    return drawn


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize("maker", MAKERS)
def test_a_loop_agrees_with_its_twin(tessel, maker, seed):
    drawn, tiles = draw(tessel, maker, seed), [3, 7, 1, 2, 12][seed % 5]
    words = [tessel.write("param trips = 7\n" + drawn.text.replace("BEAT", "")), "--input", ".", "--tiles", tiles]
    tessel("run", *words, "-n", min(tiles, 3), "--output", "many", env={"TESSEL_LOCKSTEP": "1"})
    for name, meant in drawn.twin(7).items():
        assert np.load(tessel.directory / "many" / f"{name}.npy") == pytest.approx(meant, abs=1e-5)
    tessel("run", *words, "-n", 1, "--no-fusion", "--output", "one")
    assert files_in(tessel.directory / "one") == files_in(tessel.directory / "many")
    assert any(drawn.path in tessel("explain", *words, "-n", 1, *more).stdout for more in ([], ["--dump-ir"]))


@pytest.mark.parametrize("maker", MAKERS)
def test_the_bits_outlast_a_kill_and_a_move_to_other_processes(tessel, maker):
    library = tessel.directory / "strike.so"
    subprocess.run(["cc", "-shared", "-fPIC", HERE / "strike.c", "-o", library], check=True)
    head = f'extern fn beat(count: int) -> int from "{library}"\nparam trips = 200\n'
    program = tessel.write(head + draw(tessel, maker, 100).text.replace("BEAT", "assert beat(t) == 0"))
    command = ["run", program, "--input", ".", "--tiles", 6]
    tessel(*command, "-n", 1, "--output", "calm")

    command += ["--simulate-machines", 2, "--job", "job", "--events", "events", "--output", "struck"]
    strikes = {"STRIKES": "60:w:0 130:s:0", "STRUCK": str(tessel.directory)}
    tessel(*command, "-n", 4, env=strikes, status=75)
    tessel(*command, "-n", 2, "--allow-resize")
    assert events_in(tessel.directory / "events", "resumed")[-1]["iteration"] >= 80
    assert files_in(tessel.directory / "struck") == files_in(tessel.directory / "calm")
