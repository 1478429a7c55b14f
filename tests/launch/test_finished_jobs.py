"""No command takes a finished job's results back, or passes old ones off for new."""

import os
import shutil
import signal
import subprocess
from pathlib import Path

import h5py
import numpy as np
import pytest

from held import SIMULATED, printed
from lives import ONE_MACHINE, on_one_and_on_two, run_and_kill, step_until_saved
from support import facts, wait_until
from test_tunables import step_until

UPDATING = "input model: [0..?] f64\niterate k in 0..60 { model += 1 }\nprint max(model)\noutput model\noutput other = model"


def run(tessel, *options, **how):
    return tessel("run", "program.tsl", "-n", 2, "--job", "job", *options, **how)


@on_one_and_on_two
def test_a_job_is_never_applied_to_its_own_result(tessel, tmp_path, machines):
    tessel.write(UPDATING)
    np.save(tmp_path / "model.npy", np.zeros(4))
    assert run(tessel, *machines).stdout == run(tessel, *machines).stdout == "60\n"
    (tmp_path / "other.npy").unlink()
    assert "model.npy" in run(tessel, *machines, status=75).stderr
    np.save(tmp_path / "model.npy", np.zeros(4))
    assert run(tessel, *machines).stdout == "60\n" and (tmp_path / "other.npy").exists()


def test_nor_if_it_dies_on_one_machine_between_replacing_two_inputs(tessel, tmp_path):
    killer = tessel.write("""#define _GNU_SOURCE
        #include <signal.h>
        #include <string.h>
        #include <sys/syscall.h>
        #include <unistd.h>
        int rename(const char* old, const char* name) {
          if (strstr(name, "/b.npy")) raise(SIGKILL);
          return syscall(SYS_rename, old, name);
        }""", "killer.c")
    subprocess.run(["cc", "-shared", "-fPIC", killer, "-o", tmp_path / "killer.so"], check=True)
    tessel.write("input a, b: [0..4] f64\na += 1\nb += 1\noutput a, b")
    for name in "ab":
        np.save(tmp_path / name, np.zeros(4))
    order = tessel.environment.get("ASAN_OPTIONS", "") + ":verify_asan_link_order=0"
    run(tessel, env={"LD_PRELOAD": str(tmp_path / "killer.so"), "ASAN_OPTIONS": order}, status=-9)
    assert tessel.status("job")["state"] != "finished"
    run(tessel)
    assert [np.load(tmp_path / f"{name}.npy")[0] for name in "ab"] == [1, 1] and not list(tmp_path.glob(".tessel-*"))


@on_one_and_on_two
def test_a_job_whose_results_stand_computes_nothing_even_after_a_move(tessel, tmp_path, machines):
    (tmp_path / "first").mkdir()
    tessel.write('var u: [0..9] int\niterate k in 0..60 { u += 1; if k % 5 == 4 { write u to "u.npy" } }\nprint max(u)', "first/program.tsl")
    run(tessel, *machines, prefix=["env", "-C", "first"])
    wait_until(lambda: not tessel.processes(), "the nodes to leave")
    shutil.rmtree(tmp_path / "first/job/scratch", ignore_errors=True)
    written = (tmp_path / "first/u.npy").stat().st_mtime_ns
    for name in "first", "second":
        project = (tmp_path / "first").rename(tmp_path / name)
        assert run(tessel, *machines, prefix=["env", "-C", name]).stdout == "60\n"
        assert (project / "u.npy").stat().st_mtime_ns == written


def test_computing_a_lost_output_again_puts_no_earlier_version_over_another(held):
    held.allow()
    held.submit(*SIMULATED).wait()
    held.wait_until_gone()
    shutil.rmtree(held.job / "scratch")
    for name in "out/u.npy", "events":
        (held.directory / name).unlink()
    (held.directory / "trace").write_text("")
    held.allow(0)
    again = held.submit(*SIMULATED, "--accept-older")
    held.run_to(190)
    held.tessel("stop", "job")
    again.wait(75)
    assert np.load(held.out / "latest.npy")[0] == 300


def test_values_change_only_after_the_last_iteration(tessel):
    tessel.write("tunable limit = 30, step = 1\nvar u: [0..9] int\niterate k in 0..limit { u += step }\n"
                 "print max(u)")
    run(tessel, *SIMULATED)
    assert run(tessel, *SIMULATED, "--set", "limit=40", "--set", "step=100").stdout == "1030\n"


def test_only_the_last_of_two_loops_can_go_on(tessel):
    tessel.write("tunable first = 30, second = 30\nvar u: [0..9] int\niterate k in 0..first { u += 1 }\niterate k in 0..second { u += 1000 }\nprint max(u)")
    for settings, total in ([], 30030), (["--set", "second=40"], 40030):
        assert run(tessel, *SIMULATED, *settings).stdout == f"{total}\n"
    for first in 10, 50:
        assert "`first`" in run(tessel, *SIMULATED, f"--set=first={first}", status=75).stderr
    assert run(tessel, *SIMULATED).stdout == "40030\n"


def test_a_finished_job_on_one_machine_goes_on_when_its_limit_is_raised(held):
    held.write('tunable limit = 130, step = 1\nvar u: [0..9] int\nwrite u to "first.npy"\nwrite u to "back.npy"\n'
               'iterate k in 0..limit { read u from "back.npy"; u += step + held(k); write u to "back.npy"; print k }\nprint max(u)\noutput u')
    first = held.submit(*ONE_MACHINE)
    step_until_saved(held, 1)
    held.allow()
    first.wait()
    for resumptions, (limit, step, trips, total) in enumerate([(140, 1, 140, 140), (150, 1, 150, 150), (120, 1, 150, 150), (160, 2, 160, 170)], 1):
        result = held.submit(*ONE_MACHINE, f"--set=limit={limit}", *[f"--set=step={step}"] * (step > 1)).wait()
        assert result.stdout == "".join(f"{line}\n" for line in [*range(trips), total]) == (held.job / "log").read_text()
        assert {path.name: np.load(path)[0] for path in held.out.iterdir()} == {"first.npy": 0, "back.npy": total, "u.npy": total}
        assert len(held.events("resumed")) == resumptions


def test_a_raised_limit_needs_no_new_start_in_a_job_that_reads_its_own_file(tessel):
    tessel.write('tunable limit = 130\nvar u: [0..9] int\nwrite u to "u.npy"\n'
                 'iterate k in 0..limit { read u from "u.npy"; write u + 1 to "u.npy" }\nprint max(u) + 1')
    run(tessel, *SIMULATED)
    result = run(tessel, *SIMULATED, "--set", "limit=140")
    assert result.stdout == "140\n" and "from the start" not in result.stderr and "from iteration 0" not in result.stderr


def test_a_changed_dataset_counts_although_the_job_wrote_to_its_file(tessel, tmp_path):
    tessel.write('input speed: [0..4] f64 from "survey.h5"\nvar model = speed\niterate k in 0..60 { model = 2 * speed }\nwrite model to "survey.h5"\nprint sum(model)')
    with h5py.File(tmp_path / "survey.h5", "w") as file:
        file["speed"] = np.ones(4)
    assert run(tessel, *SIMULATED).stdout == run(tessel, *SIMULATED).stdout == "8\n"
    with h5py.File(tmp_path / "survey.h5", "r+") as file:
        file["speed"][...] = 2
    assert "speed" in run(tessel, *SIMULATED, status=75).stderr


def install_library(tessel, gain):
    folder = tessel.directory / f"lib{gain}"
    folder.mkdir()
    source = tessel.write(f"long gain(long k) {{ return {gain}; }}", "gain.c")
    subprocess.run(["cc", "-shared", "-fPIC", source, "-o", folder / "libgain.so"], check=True)
    tessel.environment["LD_LIBRARY_PATH"] = str(folder)


GAINING = """extern fn gain(k: int) -> int from "libgain.so"
var u: [0..9] int
iterate k in 0..300 { u += gain(k) + held(k) }
print max(u)
write u to "u.h5"
"""


def test_so_does_another_library_on_the_path(held):
    held.write(GAINING)
    held.allow()
    install_library(held.tessel, 1)
    held.submit(*SIMULATED).wait()
    install_library(held.tessel, 2)
    assert "lib2/libgain.so" in held.submit(*SIMULATED).wait(75).stderr


def test_also_at_a_restart_point(held):
    held.write(GAINING)
    install_library(held.tessel, 1)
    run_and_kill(held, 1, *ONE_MACHINE)
    install_library(held.tessel, 2)
    held.allow()
    assert "libgain.so has changed" in held.submit(*ONE_MACHINE).wait(75).stderr
    held.tessel.environment["LD_LIBRARY_PATH"] = str(held.directory / "lib1")
    assert held.submit(*ONE_MACHINE).wait().stdout == "300\n" and held.events("resumed")


def test_a_failed_job_may_get_a_mended_input_but_not_one_that_its_checkpoint_rests_on(tessel, tmp_path):
    tessel.write('input start: [0..4] f64\nvar u = start\niterate k in 0..130 { u += 1 }\n'
                 'var late: [0..4] f64\nread late from "late.npy"\nassert min(late) > 0\nprint max(u * late)')
    for name in "start", "late":
        np.save(tmp_path / name, np.zeros(4))
    run(tessel, *SIMULATED, status=1)
    for name in "start", "late":
        np.save(tmp_path / name, np.ones(4))
    for _ in range(2):
        assert "start.npy has changed" in run(tessel, *SIMULATED, status=75).stderr
    np.save(tmp_path / "start", np.zeros(4))
    assert run(tessel, *SIMULATED).stdout == "130\n"


def test_a_job_whose_output_was_lost_keeps_its_checkpoint(held):
    held.write('var u: [0..9] int\niterate k in 0..130 { u += 1 }\noutput u\nu += held(max(u))\nprint max(u)')
    first = held.submit(*SIMULATED, "--scratch", "scratch")
    held.run_to(130)
    shutil.rmtree(wait_until(lambda: next(held.out.glob(".tessel-*/1-*u.npy"), None), "the write").parent)
    held.allow()
    first.wait(75)
    held.wait_until_gone()
    for disk in (held.directory / "scratch").iterdir():
        held.tessel("clean", "--scratch", disk)
    held.submit(*SIMULATED, "--scratch", "scratch").wait()
    assert held.events("resumed")[-1]["iteration"] >= 80


@pytest.mark.parametrize("option", ["--pieces", "--scratch=scratch", "--archive=archive"])
def test_a_finished_job_that_leaves_a_checkpoint_keeps_its_build(tessel, tmp_path, option):
    tessel.write('var u: [0..200000] f64\niterate k in 0..9 { u += 1 }\nwrite u to "u.h5"')
    run(tessel, *SIMULATED, option, env={"TESSEL_BUILDS": str(tmp_path / "builds")})
    assert [path for path in tmp_path.glob("builds/*.jobs/*") if str(tmp_path / "job") in path.read_text()]


def test_so_does_one_that_could_not_publish(held):
    builds = held.directory / "builds"
    held.write("var u: [0..9] int\niterate k in 0..30 { u += 1 }\noutput u\nu += held(max(u))\nprint max(u)")
    first = held.submit(*SIMULATED, env={"TESSEL_BUILDS": str(builds)})
    wait_until(lambda: list(held.out.glob(".tessel-*/1-*u.npy")), "the write")
    (held.out / "u.npy").mkdir()
    held.allow()
    assert first.wait(None).returncode != 0
    held.wait_until_gone()
    assert list(builds.glob("*.jobs/*"))


def test_a_command_that_waited_for_anothers_late_change_prints_each_line_once(held):
    held.write('tunable limit = 30\nvar u: [0..9] int\niterate k in 0..limit { u += 1; print k }\nu += held(max(u))\nwrite u to "u.h5"')
    watcher = held.submit(*SIMULATED)
    held.run_to(30)
    first = held.submit(*SIMULATED, "--set", "limit=40")
    wait_until(lambda: "29" in first.stdout, "the change to be asked for")
    wait_until(lambda: "attached" in first.stderr, "it to leave the door")
    first.signal(signal.SIGSTOP)
    held.allow()
    watcher.wait()
    held.submit(*SIMULATED).wait()
    first.signal(signal.SIGCONT)
    assert first.wait().stdout == "".join(f"{k}\n" for k in range(40))


def test_nodes_that_wait_do_not_unfinish_it(held):
    held.allow()
    assert held.submit(*SIMULATED).wait().stdout == printed()
    held.wait_until_gone()
    held.tessel.start("node", "--join", "job", "--name", "late", "--scratch", "late", "--simulated", "--allow-memory-scratch", "--interface", "lo")
    wait_until(lambda: any(name.startswith("late.") for name in os.listdir(held.job / "addresses")), "the node")
    assert held.tessel.status("job")["state"] == "finished" and facts(held.job, "published")


def test_a_rerun_on_one_machine_keeps_its_tunables_if_resized_or_killed(held):
    held.write("tunable limit = 100\nvar u: [0..100] int\niterate k in 0..limit { u += 1 + held(k) }\nprint max(u)\noutput u")
    held.allow()
    assert held.submit().wait().stdout == "100\n" and held.submit("--set", "limit=140").wait().stdout == "140\n"
    words = ["run", "held.tsl", "--job", "job", "--output", "out", "-n", 3]
    assert held.tessel(*words).stdout == held.submit().wait().stdout == "140\n"
    (held.out / "u.npy").unlink()
    held.tessel.write("", "trace")
    held.allow(0)
    held.submit()
    held.run_to(5, saves=False)
    held.kill_everything()
    held.allow()
    assert held.submit().wait().stdout == "140\n"


OTHER_OPTIONS = ["-n 2 --trap-nan", "-n 2 --checkpoint off", "-n 2 --tiles 4", "-n 3"]


@pytest.mark.parametrize("options", OTHER_OPTIONS)
def test_another_option_does_not_replace_a_job_that_has_taken_a_change(tessel, options):
    tessel.write("tunable limit = 30\nvar u: [0..9] f64\niterate k in 0..limit { u += 1 }\noutput u")
    for limit in 35, 40:
        run(tessel, f"--set=limit={limit}")
    tessel("run", "program.tsl", "--job", "job", *options.split(), status=1 if options == "-n 3" else 75)
    assert [np.load(path)[0] for path in tessel.directory.rglob("u.npy")] == [40]


@pytest.mark.parametrize("options", OTHER_OPTIONS)
def test_nor_does_it_apply_one_to_its_own_result(tessel, tmp_path, options):
    tessel.write(UPDATING)
    np.save(tmp_path / "model.npy", np.zeros(4))
    run(tessel)
    assert "model.npy" in tessel("run", "program.tsl", "--job", "job", *options.split(), status=75).stderr
    assert run(tessel).stdout == "60\n" and np.load(tmp_path / "model.npy")[0] == 60


@on_one_and_on_two
def test_a_requeued_sweep_gives_each_output_its_own_value(tessel, tmp_path, machines):
    tessel.write("tunable limit = 0\nvar u: [0..9] int\niterate k in 0..limit { u += 1 }\nfor i in 0..2 { u += 0 }\noutput u")
    for requeues, limit in (0, 1), (0, 2), (1, 1), (1, 2):
        run(tessel, *machines, f"--set=limit={limit}", f"--output={limit}", env={"SLURM_JOB_ID": "7", "SLURM_RESTART_COUNT": str(requeues)})
        assert np.load(tmp_path / f"{limit}/u.npy")[0] == limit


@on_one_and_on_two
@pytest.mark.parametrize("body, total", [("iterate k in 0..n { u += 600 div n + held(k) }", 700),
                                         ("iterate k in 0..n { u += held(k) + 1 }\niterate k in 0..n { u += 1 }", 220)])
def test_a_raised_limit_that_had_other_uses_leaves_those_as_they_were(held, machines, body, total):
    held.write(f"tunable n = 100\nvar u: [0..9] int\n{body}\nprint max(u)")
    run_and_kill(held, 1, *machines)
    held.allow()
    held.submit(*machines).wait()
    assert held.submit(*machines, "--set=n=120").wait().stdout == f"{total}\n"


def test_a_change_follows_the_shown_lines_although_the_restart_point_is_removed(held):
    held.write("tunable n = 1\nvar u: [0..9] int\niterate k in 0..200 { u += n + held(k); print max(u) }")
    first = held.submit(*ONE_MACHINE)
    k = step_until_saved(held, 1)
    wait_until(lambda: first.stdout.count("\n") == k, "the lines")
    held.kill_everything()
    shutil.rmtree(held.job / "restart.point")
    held.allow()
    assert held.submit(*ONE_MACHINE, "--set=n=2").wait().stdout.split() == [str(i + max(0, i - k)) for i in range(1, 201)]


def test_a_requeued_script_repeats_no_stage_and_drops_none(tessel):
    tessel.write("tunable gain = 0\nvar u: [0..9] int\niterate k in 0..3 { u += 1 }\nprint gain * max(u)")
    for requeues, gain, lines in (0, 1, "3\n"), (0, 2, "6\n"), (1, 1, ""), (1, 2, "6\n"), (1, 1, "3\n"):
        slurm = {"SLURM_JOB_ID": "7", "SLURM_RESTART_COUNT": str(requeues)}
        assert run(tessel, *SIMULATED, f"--set=gain={gain}", env=slurm, status=0 if lines else 75).stdout == lines


@on_one_and_on_two
def test_a_job_that_fails_in_its_first_added_iteration_can_be_mended(tessel, machines):
    tessel.write("tunable limit = 30, most = 30\nvar u: [0..9] int\niterate k in 0..limit { u += 1; assert k < most }\nprint max(u)\noutput u")
    run(tessel, *machines)
    run(tessel, *machines, "--set", "limit=40", status=1)
    assert run(tessel, *machines, "--set", "most=40").stdout == "40\n"


@pytest.mark.parametrize("outer, settings, total", [("iterate", ["--set=passes=2"], 150), ("for", ["--set=passes=2"], 180)])
def test_a_raised_inner_limit_counts_in_an_added_pass(tessel, outer, settings, total):
    tessel.write(f"tunable limit = 60, passes = 1\nvar u: [0..9] int\n{outer} s in 0..passes {{\n"
                 "var p: [0..9] int\niterate k in 0..limit { p += 1 }\nu += p\n}\nprint max(u)")
    run(tessel, *SIMULATED)
    assert run(tessel, *SIMULATED, "--set=limit=90", *settings).stdout == f"{total}\n"


COUNTING = 'tunable limit = 1000\nvar u: [0..9] int\nwrite u to "first.npy"\niterate k in 0..limit { u += 1 + held(k); print k }\nprint "done"\noutput u'


def test_a_limit_that_is_raised_while_a_lost_output_is_computed_takes_the_end_back(held):
    held.write(COUNTING)
    held.allow()
    held.submit(*SIMULATED).wait()
    held.wait_until_gone()
    shutil.rmtree(held.job / "scratch")
    for name in "out/u.npy", "events":
        (held.directory / name).unlink()
    held.tessel.write("", "trace")
    held.allow(0)
    again = held.submit(*SIMULATED, "--accept-older")
    k = step_until_saved(held, 1)
    again.signal(signal.SIGUSR1)
    step_until(held, k, lambda: again.process.poll() is not None)
    again.wait(75)
    held.allow()
    assert held.submit(*SIMULATED, "--set=limit=1020").wait().stdout.split() == [*map(str, range(1020)), "done"]


def test_a_backup_that_is_unpacked_over_its_job_is_refused(held):
    held.write(COUNTING)
    held.allow()
    held.submit(*SIMULATED).wait()
    held.wait_until_gone()
    shutil.copytree(held.job, held.directory / "backup")
    held.submit(*SIMULATED, "--set=limit=1010").wait()
    held.wait_until_gone()
    shutil.copytree(held.directory / "backup", held.job, dirs_exist_ok=True)
    assert "from one backup" in held.submit(*SIMULATED, "--set=limit=1020").wait(75).stderr


def test_outputs_on_one_machine_are_known_by_their_contents(tessel, tmp_path):
    tessel.write('var u: [0..200000] f64\niterate k in 0..9 { u += 1 }\nwrite u to "u.npy"\nwrite u to "u.h5"')
    run(tessel, "--pieces")
    Path(shutil.copy(tmp_path / "u.npy", tmp_path / "copy")).rename(tmp_path / "u.npy")
    assert "to run it afresh" in run(tessel, "--pieces").stderr
    piece = next(tmp_path.glob("u.h5.pieces/**/0-*.h5"))
    piece.unlink()
    run(tessel, "--pieces")
    assert piece.exists()


def test_a_result_that_rests_on_a_removed_input_says_so(tessel, tmp_path):
    tessel.write('var t = 0.0\nfor p in glob("s*.npy") { input a: [0..?] f64 from p; t += sum(a) }\nprint t')
    for name in "s1", "s2":
        np.save(tmp_path / name, [1.0])
    run(tessel)
    (tmp_path / "s2.npy").unlink()
    assert "s2.npy, which is no longer there" in run(tessel).stderr


@on_one_and_on_two
def test_a_run_from_the_start_does_not_find_its_own_result(tessel, tmp_path, machines):
    tessel.write('var u: [0..9] int\nif exists("u.npy") { u += 100 }\nwrite u to "first.npy"\niterate k in 0..3 { u += 1 }\nprint max(u)\noutput u')
    run(tessel, *machines)
    (tmp_path / "first.npy").unlink()
    assert run(tessel, *machines).stdout == "3\n" and np.load(tmp_path / "first.npy")[0] == 0


def test_a_mistyped_command_does_not_make_a_job_forget_that_it_has_replaced_its_input(tessel, tmp_path):
    tessel.write("param step = 1\n" + UPDATING)
    np.save(tmp_path / "model.npy", np.zeros(4))
    run(tessel)
    assert "replaced the input" in run(tessel, "--set=step=2", status=75).stderr
    assert run(tessel).stdout == "60\n" and np.load(tmp_path / "model.npy")[0] == 60
    np.save(tmp_path / "model.npy", np.zeros(4))
    assert run(tessel, "--set=step=2").stdout == "60\n"


def test_a_while_on_one_machine_goes_on_when_its_limit_is_raised(held):
    held.write("tunable limit = 130\nvar u: [0..9] int\nvar k = 0\niterate while k < limit { u += 1 + held(k); k += 1 }\nprint max(u)")
    run_and_kill(held, 1, *ONE_MACHINE)
    held.allow()
    held.submit(*ONE_MACHINE).wait()
    assert "resumed from" in held.submit(*ONE_MACHINE, "--set=limit=140").wait().stderr


def test_outputs_that_are_put_back_to_an_earlier_finish_do_not_end_with_zero(tessel, tmp_path):
    tessel.write('tunable limit = 3, most = 100\nvar u: [0..9] int\niterate k in 0..limit { u += 1; if k < 5 { write u to "{k}.npy" }; assert k < most }')
    run(tessel, *SIMULATED, "--output=out")
    backup = shutil.copytree(tmp_path / "out", tmp_path / "backup")
    run(tessel, *SIMULATED, "--output=out", "--set=limit=120", status=1)
    shutil.rmtree(tmp_path / "out")
    backup.rename(tmp_path / "out")
    assert run(tessel, *SIMULATED, "--output=out", "--set=most=120", status=None).returncode == 75
    said = run(tessel, *SIMULATED, "--output=out", status=1).stderr
    assert "out/3.npy" in said and "out/4.npy" in said
