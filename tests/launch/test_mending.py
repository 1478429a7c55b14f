"""A job that has failed goes on from its last save once the cause is mended."""

import os
import subprocess
import time

import h5py
import numpy as np
import pytest

from held import SIMULATED
from lives import on_one_and_on_two, step_until_saved
from support import wait_until

DAYS = """print "stacking"
var u: [0..4] f64
iterate k in 0..130 { u += 1 + held(k) }
var day: [0..4] f64
let name = if max(u) > 0 then "day" else "night"
read day from "{name}.npy"
if max(day) > 100 { write day to "event.npy" }
assert held(int(max(u))) == 0
assert max(day) < 1000
print max(u + day)
"""


def run_to_the_day(held, machines, more=""):
    held.write(DAYS + more)
    run = held.submit(*machines)
    step_until_saved(held, 1)
    held.allow(130)
    return run


@on_one_and_on_two
@pytest.mark.parametrize("flaw", ["garbled", "cut short"])
def test_an_input_that_no_line_rests_on_may_be_mended(held, machines, flaw):
    np.save(held.directory / "day.npy", np.full(4, 1e9))
    if flaw == "cut short":
        os.truncate(held.directory / "day.npy", 140)
    run = run_to_the_day(held, machines)
    held.allow()
    run.wait(1)
    held.submit(*machines).wait(1)
    np.save(held.directory / "day.npy", np.ones(4))
    result = held.submit(*machines).wait()
    assert result.stdout == "stacking\n131\n" and held.events("resumed")[-1]["iteration"] > 0
    assert not list(held.out.glob("*.npy")) and bool(list(held.out.glob("unpublished-*/event.npy"))) == (flaw == "garbled")


SURVEY = """var u: [0..4] f64
iterate k in 0..130 { u += 1 + held(k) }
write u to "best.npy"
for d in 0..4 {
  input day: [0..4] f64 from "day{d}.npy"
  if not exists("out/once{d}.npy") { write day to "once{d}.npy" }
  write day to "latest.npy"
  write day to "all.h5:latest"
  write day to "all.h5:day{d}"
  if max(day) > 100 {
    write day to "event.npy"
    write day to "best.npy"
    write day to "all.h5:event"
  }
  assert max(day) < 1000
}
"""


def save_days(held, last):
    for d, value in enumerate([1, 2, 3, last]):
        np.save(held.directory / f"day{d}.npy", np.full(4, float(value)))


def outputs(folder):
    return {path.name: path.read_bytes() for path in folder.glob("[!.]*") if path.is_file()}


def fail_on_the_last_day(held, machines, more):
    held.write(more + SURVEY)
    save_days(held, 1e9)
    run = held.submit(*machines)
    step_until_saved(held, 1)
    held.allow()
    run.wait(1)
    assert "event.npy" not in outputs(held.out) and list(held.out.glob("unpublished-*/event.npy"))


with_and_without_a_tunable = pytest.mark.parametrize("more", ["", "tunable unused = 1\n"], ids=["plain", "tunable"])


@on_one_and_on_two
@with_and_without_a_tunable
def test_retries_take_no_file_away_and_end_with_the_bytes_of_a_clean_run(held, machines, more):
    fail_on_the_last_day(held, machines, more)
    left = outputs(held.out)
    for missing in 3, 1:
        (held.directory / f"day{missing}.npy").unlink()
        assert held.submit(*machines, "--pause-limit", 1).wait(None).returncode != 0
        assert set(outputs(held.out)) >= set(left)
    save_days(held, 4)
    held.submit(*machines).wait()
    held.out.rename(held.directory / "mended")
    held.tessel("run", *held.arguments())
    assert outputs(held.directory / "mended") == outputs(held.out)


@on_one_and_on_two
def test_a_bad_inputs_dataset_never_reaches_a_file_that_others_add_to(held, machines):
    fail_on_the_last_day(held, machines, "")
    with h5py.File(held.out / "all.h5", "a") as file:
        file["mine"] = [1]
    save_days(held, 4)
    held.submit(*machines).wait()
    with h5py.File(held.out / "all.h5") as file:
        assert file["mine"][0] == 1 and file["day3"][0] == file["latest"][0] == 4 and "event" not in file


def test_a_bad_file_may_be_taken_out_of_a_folder_on_one_machine(tessel, tmp_path):
    tessel.write('var t = 0.0\nfor p in glob("s*.npy") { input a: [0..2] f64 from p; t += sum(a) }\nprint t')
    for name, length in ("s1", 2), ("s2", 3):
        np.save(tmp_path / name, np.ones(length))
    tessel("run", "program.tsl", "--job", "job", status=1)
    (tmp_path / "s2.npy").unlink()
    assert tessel("run", "program.tsl", "--job", "job").stdout == "2\n"


@on_one_and_on_two
def test_but_not_after_a_kill(held, machines):
    np.save(held.directory / "day.npy", np.full(4, 200.0))
    run_to_the_day(held, machines)
    held.run_to(130, saves=False)
    wait_until(lambda: (held.job / "inputs").exists() and "day.npy" in "".join(path.read_text() for path in [held.job / "inputs", *held.job.glob("inputs.workers/*")]), "the input")
    held.kill_everything()
    np.save(held.directory / "day.npy", np.ones(4))
    held.allow()
    assert "day.npy has changed" in held.submit(*machines).wait(75).stderr


@on_one_and_on_two
def test_a_tunable_mends_a_job_whose_library_aborts(tessel, tmp_path, machines):
    source = tessel.write("#include <stdlib.h>\nlong checked(long x) { if (x >= 80) abort(); return x; }", "checked.c")
    subprocess.run(["cc", "-shared", "-fPIC", source, "-o", tmp_path / "checked.so"], check=True)
    tessel.write('extern fn checked(x: int) -> int from "./checked.so"\ntunable dt = 1\nvar u: [0..9] int\n'
                 "iterate k in 0..120 { print k, max(u) < 80; u = checked(u + dt) }")
    command = ["run", "program.tsl", "-n", 2, "--job", "job", *machines]
    tessel(*command, status=70)
    assert tessel(*command, "--set", "dt=0").stdout == "".join(f"{k} true\n" for k in range(120))


def test_a_change_cuts_no_line_of_a_save_that_was_under_way(tessel):
    """Its first snapshot is of iteration 25, after more lines than a checkpoint keeps. The next iteration fails."""
    tessel.write("tunable bad = 25\nvar u: [0..2000000] f64\n[i in 0..2000000] u = random(1, i)\niterate k in 0..30 {\nassert k != bad\nu *= 1.1\n"
                 f'for q in 0..20 {{ print k, bad, "{"x" * 9000}" }}\n}}\nassert max(u) > 0')
    command = ["run", "program.tsl", "-n", 2, "--job", "job", *SIMULATED]
    tessel(*command, status=1)
    lines = tessel(*command, "--set", "bad=-1").stdout.replace(" " + "x" * 9000, "").splitlines()
    assert lines == [f"{k} {25 if k < 25 else -1}" for k in range(30) for _ in range(20)]


def test_an_input_that_made_a_library_abort_can_be_mended(tessel, tmp_path):
    source = tessel.write("#include <stdlib.h>\ndouble checked(double x) { if (x > 9) abort(); return x; }", "checked.c")
    subprocess.run(["cc", "-shared", "-fPIC", source, "-o", tmp_path / "checked.so"], check=True)
    tessel.write('extern fn checked(x: f64) -> f64 from "./checked.so"\n'
                 'for day in 0..60 { input u: [0..9] f64 from "day{day}.npy"; print sum(checked(u)) }')
    for day in range(60):
        np.save(tmp_path / f"day{day}", np.full(9, 10.0 if day == 45 else 1.0))
    command = ["run", "program.tsl", "-n", 2, "--job", "job", *SIMULATED]
    tessel(*command, status=70)
    np.save(tmp_path / "day45", np.ones(9))
    tessel(*command)


def retry(tessel, *options, status=0):
    return tessel("run", "program.tsl", "-n", 2, "--job", "job", *SIMULATED, *options, status=status)


def fail_on_the_third(tessel, program):
    tessel.write(program)
    for k, value in enumerate([1.0, 2.0, 99.0]):
        np.save(tessel.directory / f"s{k}", [value])
    retry(tessel, status=1)
    np.save(tessel.directory / "s2", [3.0])


def test_a_retry_does_not_find_the_failed_runs_folders(tessel, tmp_path):
    fail_on_the_third(tessel, 'for k in 0..3 { if exists("shot{k}") { continue }\n'
                      'input x: [0..1] f64 from "s{k}.npy"; write x to "shot{k}/image.npy"; assert max(x) < 9 }')
    retry(tessel)
    assert [np.load(tmp_path / f"shot{k}/image.npy")[0] for k in range(3)] == [1, 2, 3]


def test_it_does_find_a_file_that_its_user_has_replaced(tessel, tmp_path):
    fail_on_the_third(tessel, 'for k in 0..3 { input x: [0..1] f64 from "s{k}.npy"\n'
                      'if not exists("w{k}.npy") { write x to "w{k}.npy" }\nassert max(x) < 9 }')
    np.save(tmp_path / "w2", [7.0])
    retry(tessel)
    assert [np.load(tmp_path / f"w{k}.npy")[0] for k in range(3)] == [1, 2, 7]


def test_the_results_of_inputs_that_were_cleared_away_are_kept(tessel, tmp_path):
    fail_on_the_third(tessel, 'for p in glob("s*.npy") { input x: [0..1] f64 from p; assert max(x) < 9; write x to "out/{p}" }')
    (tmp_path / "s0.npy").unlink()
    retry(tessel)
    assert [np.load(next(tmp_path.glob(path)))[0] for path in ("out/**/s0.npy", "out/s1.npy", "out/s2.npy")] == [1, 2, 3]


def test_a_changed_job_reads_the_users_file_that_the_failed_run_wrote_over(tessel):
    fail_on_the_third(tessel, """tunable estimates = true
        var x: [0..1] f64
        for k in 0..3 { if estimates { write x to "s{k}.npy"; assert max(x) > 0 } else { read x from "s{k}.npy"; print max(x) } }""")
    assert retry(tessel, "--set", "estimates=false").stdout == "1\n2\n3\n"


def test_a_second_retry_keeps_what_the_first_has_saved(held):
    held.write("""var u: [0..4] f64
        iterate k in 0..60 {
          u += 1 + held(k)
          if k == 26 or k == 48 or k == 49 { input x: [0..4] f64 from "x{k}.npy"; write u + x to "all.h5:u{k}"; assert max(x) == 0 }
        }""")
    for k in 26, 48, 49:
        np.save(held.directory / f"x{k}", [float(k > 26)] * 4)
    run = held.submit(*SIMULATED)
    step_until_saved(held, 1)
    held.allow()
    run.wait(1)
    np.save(held.directory / "x48", np.zeros(4))
    held.allow(30)
    (held.directory / "trace").write_text("")
    run = held.submit(*SIMULATED, "--save-period", 1)
    for k in range(30, 48):
        held.run_to(k)
        if any(event["iteration"] > 26 for event in held.events("saved")):
            break
        time.sleep(0.5)  # Saves come by the clock.
    held.allow()
    run.wait(1)
    np.save(held.directory / "x49", np.zeros(4))
    held.submit(*SIMULATED).wait()
    with h5py.File(held.out / "all.h5") as file:
        assert {name: file[name][0] for name in file} == {"u26": 27, "u48": 49, "u49": 50}
