"""What a job's earlier changes come to when it runs from the start."""

import numpy as np
import pytest
from held import SIMULATED
from lives import ONE_MACHINE, run_and_kill


def run(tessel, *settings):
    return tessel("run", "program.tsl", "-n", 2, "--job", "job", *SIMULATED, *[f"--set={one}" for one in settings]).stdout


@pytest.mark.parametrize("trip", [
    "let m = most; iterate k in 0..m { u += 1 }",
    'let m = (most, 1); work(m[0]); if most < 0 { print "only {most}" }',
    "iterate k in 0..99 { u += 1; if k + 1 == most { break } }",
    "let m = trips(); iterate k in 0..m { u += 1 }",
], ids=["let", "argument", "break", "function"])
def test_a_raised_limit_outlasts_a_run_from_the_start(tessel, trip):
    tessel.write(f"""tunable warm = 50, passes = 2, most = 3
        var u, v: [0..9] int
        fn trips() = most
        fn work(n: int) {{ iterate k in 0..n {{ u += 1 }} }}
        iterate k in 0..warm {{ v += 1 }}
        for p in 0..passes {{ {trip} }}
        v += most
        print max(v), max(u)""")
    run(tessel)
    run(tessel, "passes=4", "most=10")
    assert run(tessel, "warm=20") == "30 40\n"


def test_a_weight_in_a_let_keeps_its_place_although_it_bounds_a_loop(tessel):
    tessel.write("""tunable passes = 2, step = 1, last = 1
        var u: [0..9] int
        for p in 0..passes { let s = step; iterate k in 0..s { u += s }; if p > 9 * last { break } }
        print max(u)""")
    run(tessel)
    assert run(tessel, "passes=4", "step=3") == run(tessel, "last=2") == "20\n"


@pytest.mark.parametrize("loop, value, status", [
    ("iterate k in 0..n { u += n + held(k) }", 300, 75),
    ("iterate k in 0..n { u += 1 + held(k) }", 0, 75),
    ("iterate k in 0..n { u += 1 + held(k) }", 300, 0),
], ids=["also a weight", "lowered", "raised"])
def test_another_option_does_not_change_the_result_of_a_steered_limit(held, loop, value, status):
    held.write(f"tunable n = 200\nvar u: [0..9] int\n{loop}\noutput u")
    run_and_kill(held, 1, *ONE_MACHINE)
    held.allow()
    held.submit(*ONE_MACHINE, f"--set=n={value}").wait()
    steered = np.load(held.out / "u.npy")[0]
    held.submit(*ONE_MACHINE, "--no-fusion").wait(status)
    assert np.load(held.out / "u.npy")[0] == steered


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/shorter_run_from_the_start_moves_a_weights_change.md")
def test_a_shorter_run_does_not_move_a_weights_change_for_good(tessel):
    tessel.write("""tunable passes = 30, weight = 1, most = 99
        var u: [0..9] int
        iterate k in 0..passes { u += weight; if k + 1 == most { break } }
        print max(u)""")
    run(tessel)
    assert run(tessel, "passes=40", "weight=10") == "130\n"
    run(tessel, "most=5")
    assert run(tessel, "most=99") == "130\n"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/retry_without_a_flag_reads_a_write_that_it_takes_back.md")
def test_a_retry_without_its_flag_file_leaves_the_file_that_it_read(tessel, tmp_path):
    command = "run", "program.tsl", "-n", 2, "--job", "job"
    tessel.write("""tunable unused = 1
        var x: [0..1] f64
        for k in 0..1 { if exists("flag") { write x + 5 to "w{k}.npy" } else { read x from "w{k}.npy" } }
        assert not exists("flag")
        print max(x)""")
    np.save(tmp_path / "w0", [1.0])
    (tmp_path / "flag").touch()
    tessel(*command, status=1)
    (tmp_path / "flag").unlink()
    assert float(tessel(*command).stdout) == np.load(tmp_path / "w0.npy")[0]
