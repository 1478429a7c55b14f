"""The counts of bench/real_size, at sizes that one host can afford."""

import importlib.util
import subprocess
import sys

import pytest

from support import ROOT, SANITIZED, TESSEL, events_in

sys.path.append(str(ROOT / "bench" / "real_size"))
from rays import Survey, mistakes

spec = importlib.util.spec_from_file_location("real_size", ROOT / "bench" / "real_size" / "run.py")
spec.loader.exec_module(real_size := importlib.util.module_from_spec(spec))


def test_the_benchmark_checks_its_answers_and_counts_bytes_between_machines(tessel):
    counts = real_size.counts(tessel, Survey.typical(48), ["-n", 4, "--simulate-machines", 2, "--checkpoint", "off"], 20)
    assert 0 < counts["of those, between machines"] < counts["bytes sent an iteration"]


def test_the_check_notices_a_lost_nonzero_and_a_drift():
    sums = Survey.typical(16).exact_sums()
    right = f"forward {sums['forward']}\nback {sums['back']}\ne_drift 1e-15\nr_drift 1e-14\nmisfit 0.5"
    assert not mistakes(right, sums)
    assert mistakes(right, sums | {"back": sums["back"] + 1})
    assert mistakes(right.replace("1e-14", "1e-4"), sums)


@pytest.mark.skipif(SANITIZED, reason="a sanitizer's kernels take minutes over these trips")
def test_work_imbalance_shows_that_one_process_does_all_the_work(tessel):
    program = """
    fn chaos(trips: int) -> f64 { var x = 0.3; for k in 0..trips { x = 3.9 * x * (1 - x) }; return x }
    print sum[i in 0..4](chaos(if i == 2 then 200000000 else 1))
    """
    tessel("run", tessel.write(program), "-n", 4, "--events", "events")
    assert 3 < events_in(tessel.directory / "events", "finished")[0]["work_imbalance"] <= 4


@pytest.mark.parametrize("tiles, tiles_a_machine, most_between_machines", [(544, 4, 2.05e9), (8192, 32, 2.6e9)])
def test_the_real_size_is_balanced_and_its_tiles_are_compact(tiles, tiles_a_machine, most_between_machines):
    words = [TESSEL.parents[1] / "tests" / "count_balance", 2714, 2_600_000, tiles, tiles_a_machine, 4]
    printed = subprocess.run(list(map(str, words)), capture_output=True, text=True, check=True).stdout
    counts = {name: float(value) for name, value in map(str.split, printed.splitlines())}
    assert counts["work_imbalance"] < 1.2 and counts["work_imbalance_with_cheap_cells"] < 1.25
    assert counts["nonzero_imbalance"] < 6  # So none is displaced.
    assert counts["byte_imbalance_of_machines"] < 2
    assert counts["bytes_between_machines"] < most_between_machines
    assert counts["chosen_cuts"] < 2000
