"""Crashes at exact moments, which the saboteur picks from inside the processes."""

import pytest


@pytest.mark.parametrize("deed", ["kill", "kill-machine"])
def test_a_crash_during_a_reduction(integer_job, deed):
    job = integer_job.start()
    job.set_trap(deed, "reduction", "at-")
    job.wait_for_recovery()
    job.finish()


@pytest.mark.parametrize("call, part", [("write", ".copy"), ("sync", ".copy"), ("sync", "/commit.")])
def test_a_crash_during_a_save(job, call, part):
    job.start().set_trap("kill-machine", call, part)
    job.wait_for_recovery()
    job.finish()


@pytest.mark.parametrize("call, part", [("sync", "/pledge."), ("read", ".copy"), ("write", "epoch-{next}-")])
def test_a_crash_during_a_recovery(job, call, part):
    victim = job.start(spares=2).worker(1)
    with job.standing_still():
        job.set_trap("kill-machine", call, part.format(next=job.verify("m0")["records"][0]["epoch"] + 1))
        job.kill_process(victim)
    job.wait_for_trap()
    job.wait_for_recovery()
    job.finish()
    assert sum(node.process.wait() < 0 for node in job.nodes.values()) == 1


@pytest.mark.parametrize("deed, call", [("kill", "write"), ("kill-machine", "write"), ("kill-machine", "rename")])
def test_a_crash_during_the_final_write(job, deed, call):
    job.start().set_trap(deed, call, "out/")
    job.hurry()
    job.wait_for("failed")
    job.finish()


def test_a_machine_that_freezes_in_the_final_write_and_wakes_after_the_end(job):
    job.start().set_trap("freeze-machine", "rename", "out/")
    job.finish()
    assert job.events("failed")


def test_a_draft_that_a_woken_machine_begins_after_the_end_is_removed(integer_job):
    job = integer_job.start()
    first = job.working()[0]
    job.set_trap("freeze-machine", "rename", "out/")
    job.hurry()
    job.wait_for_trap()
    (draft,) = (job.directory / "out").glob(".tessel-*/.*.partial-*")
    job.client.wait()
    draft.parent.mkdir(0o700)
    draft.with_name(draft.name + "0").touch()  # As its worker might make another, between waking and being killed.
    job.thaw(first)
    job.wait_until_gone()
    job.finish()


def test_a_crash_that_keeps_recurring_ends_with_a_diagnosis(integer_job):
    job = integer_job.start()
    job.set_trap("crash", "iteration", "at-1000.")
    job.hurry()
    message = job.client.wait(status=70).stderr
    assert "times in a row" in message and "SIGSEGV" in message
    assert not list((job.directory / "out").glob("*"))


def test_a_programs_own_error_is_reported_once_and_not_retried(tessel):
    program = tessel.write(
        "var a: [0..100] int\n"
        "iterate k in 0..500 {\n"
        '  print "{k}"\n'
        "  [i in 0..100] a = a + i div (120 - k)\n"
        "}\n"
        "output a\n"
    )
    options = ["-n", 4, "--simulate-machines", 2, "--spares", 1, "--job", "job", "--events", "events"]
    result = tessel("run", program, *options, status=1)
    assert result.stderr.count("program.tsl:4") == 1
    assert result.stdout.split()[:121] == [str(k) for k in range(121)]
    assert "resumed" not in (tessel.directory / "events").read_text()


@pytest.mark.parametrize("victim", ["worker", "coordinator", "follower"])
def test_with_checkpoints_off_a_failure_ends_the_run(integer_job, victim):
    job = integer_job.start(options=["--checkpoint", "off"], until="started")
    if victim == "worker":
        job.kill_worker(1)
    else:
        job.kill(job.coordinator() if victim == "coordinator" else job.followers()[0])
    assert "Checkpoints are off" in job.client.wait(status=75).stderr
    job.wait_until_gone()
    assert not job.events("saved") and not list((job.directory / "out").glob("*"))


def test_with_checkpoints_off_a_crash_in_the_final_write_leaves_no_draft(integer_job):
    job = integer_job.start(options=["--checkpoint", "off"], until="started")
    job.set_trap("kill-machine", "write", "out/")
    job.hurry()
    job.client.wait(status=75)
    assert not [path for path in (job.directory / "out").iterdir() if path.name.startswith(".")]


def test_a_finished_job_that_read_its_own_files_names_one_that_is_gone(tessel):
    program = tessel.write(
        "var a, old: [0..100] int\n"
        'write a to "latest.npy"\n'
        "iterate k in 0..130 {\n"
        '  read old from "latest.npy"\n'
        "  [i in 0..100] a = (3 * old + i + k) % 1009\n"
        '  write a to "latest.npy"\n'
        "}\n"
        "print sum(a)\n"
    )
    command = ["run", program, "-n", 2, "--simulate-machines", 2, "--job", "job", "--output", "out"]
    first, second = tessel(*command), tessel(*command)
    assert "finished earlier" in second.stderr and "running on" not in second.stderr
    (tessel.directory / "out" / "latest.npy").unlink()
    third = tessel(*command, status=1)
    assert "latest.npy" in third.stderr and "running on" not in third.stderr and first.stdout == second.stdout
