"""A survivor keeps its operators and inputs in memory, but only those that the checkpoint has, and only if they are intact."""

import re
from pathlib import Path

import numpy as np
import pytest
import scipy.sparse as sparse

from faults.conftest import Program
from faults.jobs import Job
from faults.test_kept_inputs import ELEMENTS, NONZEROS, Run
from support import files_in

MARK = 0.7071234567891
OPENING = """
extern fn pace(iteration: int, last: int) -> int from "SABOTEUR"
region Line = [0..1000]
var m: [Line] f64 = 1
"""
# What is declared, and a statement that reads it.
FORMS = {
    "elements": ("input c: [Line] f64", "m = sin(m + c)"),
    "an operator": ("input A: [Line, Line] f64", "[i in Line] m = sin(1 + sum[j in Line](A[i, j] * m[j]))"),
    "entries": ("input A: [Line, Line] f64", "m = sin(m + sum[Line, Line](sin(A * k)))"),
}


def job_with(tessel, saboteur, declaration, statement):
    inputs, chance = tessel.directory / "inputs", np.random.default_rng(1)
    inputs.mkdir()
    matrix = sparse.random(1000, 1000, 0.01, "csr", random_state=1)
    matrix.data[::7] = MARK
    sparse.save_npz(inputs / "A.npz", matrix)
    np.save(inputs / "c.npy", np.where(np.arange(1000) % 7, chance.normal(size=1000), MARK))
    for number in range(3):
        np.save(inputs / f"c{number}.npy", chance.normal(size=1000))
    text = f"{OPENING}{declaration}\nvar all: [Line] f64\niterate k in 0..1600 {{\n{statement}\nall += m\nassert pace(k + 1, 1600) == 0\n}}\noutput all"
    arguments = [tessel.write(text.replace("SABOTEUR", str(saboteur))), "--input", "inputs", "--tiles", 4]
    printed = tessel("run", *arguments, "-n", 1, "--output", "expected").stdout
    return Job(tessel, Program(arguments, saboteur, files_in(tessel.directory / "expected"), printed))


def bytes_read_by(pid):
    return int(re.search(r"rchar: (\d+)", Path(f"/proc/{pid}/io").read_text())[1])


def test_it_does_not_load_them_again(tessel):
    run = Run(tessel)
    run.wait_until_kept()
    survivor = run.working()[0]["workers"][0]["pid"]
    before = bytes_read_by(survivor)
    run.kill("machine")
    assert bytes_read_by(survivor) - before < min(10 * NONZEROS, 8 * ELEMENTS) / 4  # Half of its share of either.
    run.finish()


@pytest.mark.parametrize("form", FORMS)
def test_one_that_has_changed_since_the_save_is_not_used(tessel, integers, form):
    declaration, statement = FORMS[form]
    change = 'read c from "c{k % 3}.npy"' if form == "elements" else "A *= 1.01"
    job = job_with(tessel, integers.saboteur, declaration, f"if k % 40 == 20 {{ {change} }}\n{statement}").start(processes=4)
    for iteration in range(145, 700, 120):  # Five trips after a change.
        job.set_trap("kill", "iteration", f"at-{iteration}.")
        job.wait_for_trap()
        job.wait_for("resumed")
    job.finish()


def flip_marks(pid):
    mark, flipped = np.float64(MARK).tobytes(), np.float64(MARK / 2).tobytes()
    count = 0
    with open(f"/proc/{pid}/mem", "r+b", buffering=0) as memory:
        for line in Path(f"/proc/{pid}/maps").read_text().splitlines():
            begin, end = (int(word, 16) for word in line.split()[0].split("-"))
            if line.split()[1] != "rw-p" or end - begin > 1 << 28:
                continue
            memory.seek(begin)
            for found in re.finditer(re.escape(mark), memory.read(end - begin)):
                memory.seek(begin + found.start())
                count += memory.write(flipped) // 8
    return count


@pytest.mark.parametrize("form", FORMS)
def test_nor_is_one_whose_bits_flip_while_the_worker_stands_by(tessel, integers, form):
    job = job_with(tessel, integers.saboteur, *FORMS[form]).start(machines=3, spares=0, processes=3)
    victim = job.followers()[0]
    survivor = job.worker(job.working().index(job.followers()[1]))
    job.kill(victim)
    job.wait_for("paused")
    assert flip_marks(survivor) > 20
    job.start_node(victim)
    job.wait_for_recovery()
    job.finish(may_pause=True)
