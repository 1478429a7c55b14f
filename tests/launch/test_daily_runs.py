"""One job's directory, used again and again while its inputs, program and tunables change."""

import numpy as np
import pytest
from held import SIMULATED


def run(tessel, *options, status=0):
    return tessel("run", "program.tsl", "-n", 2, "--job", "job", *options, status=status).stdout


def is_open(bug):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=f"journal/bugs/{bug}.md")


def test_an_edited_program_still_counts_its_earlier_results(tessel, tmp_path):
    source = 'var a: [0..1] f64\nfor p in glob("new*") { read a from p }\nlet n = size(glob("day*.npy"))\nwrite a to "day{n}.npy"'
    for day in range(5):
        tessel.write(source + "\nprint n" * (day >= 2))
        np.save(tmp_path / "new", [float(day)])
        run(tessel)
    assert [np.load(path)[0] for path in sorted(tmp_path.glob("day*"))] == [0, 1, 2, 3, 4]


def test_a_change_puts_the_users_file_back_although_a_bad_input_was_removed(tessel, tmp_path):
    tessel.write("""tunable estimates = true
        var x: [0..1] f64
        for k in 0..1 { if estimates { write x + 5 to "w{k}.npy" } else { read x from "w{k}.npy" } }
        for p in glob("s*.npy") { input y: [0..1] f64 from p; assert max(y) < 9 }
        print max(x)""")
    for name, value in ("w0", 1.0), ("s0", 1.0), ("s1", 99.0):
        np.save(tmp_path / name, [value])
    run(tessel, *SIMULATED, status=1)
    (tmp_path / "s1.npy").unlink()
    assert run(tessel, *SIMULATED, "--set=estimates=false") == "1\n" and np.load(tmp_path / "w0.npy")[0] == 1


@is_open("one_run_on_an_empty_folder_makes_all_later_runs_stack_their_results")
def test_a_run_on_an_empty_folder_changes_no_later_one(tessel, tmp_path):
    tessel.write("""var s: [0..1] f64
        let names = glob("*.npy")
        for p in names { input x: [0..1] f64 from p; s += x }
        write s to "stack_of_{size(names)}.npy"
        print sum(s)""")
    run(tessel)
    (tmp_path / "stack_of_0.npy").unlink()
    for shot, total in enumerate(["1\n", "11\n"]):
        np.save(tmp_path / f"s{shot}", [10.0**shot])
        assert run(tessel) == total
