"""A finished or stopped job is given its command again, after its user has tidied up, moved it, upgraded or rebooted."""

import json
import os
import re
import shutil
import subprocess
import tempfile

import numpy as np
import pytest
from held import SIMULATED, elsewhere, printed

from support import TESSEL, facts, wait_until

OWN_MACHINE = ["--simulated", "--allow-memory-scratch"]
BANDS = """var model, data: [0..100] f64
iterate k in 0..120 {
  if k == 0 or k == 116 { read data from "band{k}.npy" }
  model = model * 0.5 + data + f64(k)
  if k == 10 { write model to "early.npy" }
  if k == 10 or k == 115 or k == 119 { write model to "model.npy" }
}
write data to "last.npy"
"""


@pytest.mark.parametrize("lost, status", [("", 0), ("early.npy", 1), ("last.npy", 75)])
def test_a_rerun_that_lacks_an_input_spoils_no_result(tessel, tmp_path, lost, status):
    for k in 0, 116:
        np.save(tmp_path / f"band{k}.npy", np.arange(100.0) + k)
    command = ["run", tessel.write(BANDS), *SIMULATED, "--job", "job", "--output", "out"]
    tessel(*command)
    model = (tmp_path / "out/model.npy").read_bytes()
    (tmp_path / "band116.npy").rename(tmp_path / "away")
    if lost:
        (tmp_path / "out" / lost).unlink()
    if lost == "last.npy":
        wait_until(lambda: not tessel.processes(), "the nodes to leave")
        shutil.rmtree(tmp_path / "job/scratch")
    tessel(*command, "--pause-limit", 1, status=status)
    assert (tmp_path / "out/model.npy").read_bytes() == model
    (tmp_path / "away").rename(tmp_path / "band116.npy")
    tessel(*command, "--accept-older", status=int(lost == "early.npy"))
    assert (tmp_path / "out/model.npy").read_bytes() == model and (tmp_path / "out" / lost).exists() == (lost != "early.npy")


def test_nor_does_one_that_repeats_only_the_end(tessel, tmp_path):
    # No iteration, and so no save, comes between the last two writes.
    program = BANDS.replace("iterate", 'read data from "first.npy"\niterate')
    program += 'write data to "model.npy"\nread data from "late.npy"\nwrite model to "model.npy"'
    for name in "first", "band0", "band116", "late":
        np.save(tmp_path / f"{name}.npy", np.arange(100.0))
    command = ["run", tessel.write(program), *SIMULATED, "--job", "job", "--output", "out"]
    tessel(*command)
    model = (tmp_path / "out/model.npy").read_bytes()
    (tmp_path / "out/last.npy").unlink()
    (tmp_path / "late.npy").rename(tmp_path / "away")
    failure = tessel(*command, status=1)
    assert (tmp_path / "out/model.npy").read_bytes() == model and "late.npy" in failure.stderr
    (tmp_path / "away").rename(tmp_path / "late.npy")
    (tmp_path / "first.npy").unlink()
    tessel(*command, "--accept-older")
    assert (tmp_path / "out/model.npy").read_bytes() == model and (tmp_path / "out/last.npy").exists()


def test_outputs_that_are_written_once_are_repeated_without_an_input(tessel, tmp_path):
    np.save(tmp_path / "start.npy", np.arange(100.0))
    program = 'var u, v: [0..100] f64\nread u from "start.npy"\niterate k in 0..120 { u += 1; v += u }\noutput u\noutput v'
    command = ["run", tessel.write(program), *SIMULATED, "--job", "job", "--output", "out"]
    tessel(*command)
    for name in "start.npy", "out/v.npy":
        (tmp_path / name).unlink()
    tessel(*command)
    assert (tmp_path / "out/v.npy").exists()


@pytest.mark.parametrize("first, then", [([], ["--pieces"]), (["--pieces"], [])], ids=["added", "dropped"])
def test_a_finished_job_does_not_ignore_a_change_of_pieces(tessel, first, then):
    program = tessel.write('var u: [0..200000] f64\niterate k in 0..60 { u += 1 }\nwrite u to "other.h5"\noutput u')
    command = ["run", program, *SIMULATED, "--job", "job", "--output", "out"]
    tessel(*command, *first)
    assert "--pieces" in tessel(*command, *then, status=75).stderr
    assert "finished earlier" in tessel(*command, *first).stderr


def test_the_checkpoint_in_a_scratch_that_only_the_nodes_were_given_is_used(held):
    held.allow()
    held.submit_and_join().wait()
    held.wait_until_gone()
    (held.out / "u.npy").unlink()
    assert held.submit_and_join().wait().stdout == printed()
    assert held.events("resumed")[0]["iteration"] >= 250 and (held.out / "u.npy").exists()


def test_if_it_is_gone_the_job_starts_again_only_when_told_to(held):
    held.allow()
    held.submit_and_join("--spares", 1, names="abc").wait()
    held.wait_until_gone()
    (held.out / "u.npy").unlink()
    shutil.rmtree(held.directory / "scratch")
    assert "was saved, but" in held.submit_and_join("--spares", 1, "--pause-limit", 1, names="abc").wait(75).stderr
    held.wait_until_gone()
    assert len(held.events("started")) == 1
    assert held.submit_and_join("--spares", 1, "--accept-older", names="abc").wait().stdout == printed() and (held.out / "u.npy").exists()


@pytest.mark.parametrize("carry", [shutil.move, lambda old, new: shutil.copytree(old, new, symlinks=True)], ids=["moved", "copied"])
def test_a_job_on_two_disks_is_carried_elsewhere(held, carry):
    held.write(
        """var u: [0..2000000] int
        [i in 0..2000000] u = i * 6364136223846793005
        iterate k in 0..60 {
          let step = 1 + held(k)
          u = 6364136223846793005 * u + u div 65536 + step
        }"""
    )
    disks = lambda place: [*SIMULATED, "--scratch", f"{place}/1", "--scratch", f"{place}/2"]
    stripes = lambda place: {path: path.stat().st_size for path in (held.directory / place).glob("2/*/*/*.copy")}
    held.submit(*disks("old"))
    held.run_to(55)
    held.kill_everything()
    assert any(stripes("old").values())
    carry(held.directory / "old", held.directory / "elsewhere")
    left = stripes("old")
    for scratch in (held.directory / "elsewhere/1").iterdir():
        assert f"read from {held.directory}/old/2/" in held.tessel("verify", scratch).stdout
    held.allow()
    held.submit(*disks("elsewhere"), "--pause-limit", 30).wait()
    assert held.events("resumed")[0]["iteration"] > 0 and stripes("old") == left


@pytest.mark.parametrize("is_moved", [False, True], ids=["one left out", "moved and out of order"])
def test_a_job_on_three_disks_outlasts_other_lists_of_them(held, is_moved):
    held.write(
        """var u: [0..3000000] int
        [i in 0..3000000] u = i * 6364136223846793005
        iterate k in 0..60 {
          let step = 1 + held(k)
          u = 6364136223846793005 * u + u div 65536 + step
        }"""
    )
    submit = lambda disks: held.submit(*SIMULATED, *(f"--scratch={disk}" for disk in disks))
    submit("abc")
    held.run_to(55)
    held.kill_everything()
    if is_moved:
        for old, new in "bx", "cy":
            (held.directory / old).rename(held.directory / new)
        submit("ayx")
        wait_until(lambda: any("damaged" in event["what"] for event in held.events("failed")), "the wrong order to show")
        held.kill_everything()
    held.allow()
    run = submit("axy" if is_moved else "ac")
    wait_until(lambda: held.events("resumed") or "damaged" in run.stderr, "the checkpoint to be read")
    assert "damaged" not in run.stderr and held.events("resumed")[0]["iteration"] > 0
    run.wait()


def test_the_tools_do_not_deny_the_saves_of_another_build(held, tessel):
    held.submit(*SIMULATED)
    held.run_to(120)
    tessel("stop", "job")
    held.wait_until_gone()
    saved = tessel.status("job")["saved"]
    for name, change in ("state.json", lambda fields: fields.pop("boot")), ("job.json", lambda fields: fields.update(version="0.0.1")):
        fields = json.loads((held.job / name).read_text())
        change(fields)
        (held.job / name).write_text(json.dumps(fields))
    (vote,) = facts(held.job, "voted")
    vote.rename(vote.with_suffix(".another format"))
    status = tessel.status("job")
    assert status["saved"] == saved > 0 and "0.0.1" in status["reason"]


def test_verify_says_where_it_has_not_looked(held, tessel):
    held.allow()
    held.submit(*SIMULATED).wait()
    assert "one machine's scratch" in tessel("verify", "job/scratch").stdout
    if os.geteuid() == 0:
        held.wait_until_gone()
        with tempfile.TemporaryDirectory() as place:
            shutil.copytree(held.job / "scratch/machine0", place, dirs_exist_ok=True)
            subprocess.run(["chown", "-R", "65534", place], check=True)
            assert "intact" in tessel("verify", place).stdout


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can give a folder away")
def test_root_verifies_its_own_job_in_a_folder_of_anothers(held, tessel):
    held.allow()
    held.submit(*SIMULATED).wait()
    os.chown(held.job / "scratch/machine0", 65534, 65534)
    assert "intact" in tessel("verify", "job/scratch/machine0").stdout


def another_build(tessel):
    """Returns its path, and this build's version."""
    version = re.search(r"\S+ \(build (\w+)\)", tessel("--version").stdout)
    other = tessel.directory / "other"
    other.write_bytes(TESSEL.read_bytes().replace(version[1].encode(), b"0" * 12))
    other.chmod(0o700)
    return other, version[0]


def test_a_job_starts_no_process_of_another_build(tessel):
    other, version = another_build(tessel)
    program = tessel.write('var u: [0..10] int\nwrite u to "u.h5"')
    assert "no longer Tessel" in tessel("run", program, env={"TESSEL_COMMAND": str(other)}, status=75).stderr
    assert "no longer Tessel" in tessel.start_other(other, "--as-zygote", version).wait(75).stderr


def test_nodes_that_wait_do_not_get_the_job_of_another_build(tessel):
    program = tessel.write("print 1")
    command = ["run", program, "-n", 2, "--machines", 2, "--interface", "lo", "--job", "job", "--checkpoint", "off"]
    options = ["--scratch", "scratch/%n", "--simulated", "--allow-memory-scratch", "--interface", "lo"]
    join = lambda names: [tessel.start("node", "--join", "job", "--name", name, *options) for name in names]
    run = tessel.start(*command)
    wait_until(lambda: "waiting for" in run.stderr, "the invitation")
    for process in *join("ab"), run:
        process.wait()
    nodes = join("cd")
    wait_until(lambda: len(list(tessel.directory.glob("job/addresses/[cd].*"))) == 2, "the nodes")
    run = tessel.start_other(another_build(tessel)[0], *command)
    for node in nodes:
        node.wait(None)
    assert not run.stdout and "running on" not in run.stderr
    wait_until(lambda: "waiting for" in run.stderr, "the invitation")
    tessel("stop", "job")
    run.wait(75)


def reboot_without_a_network(held, tessel):
    """Returns a prefix for commands on that machine, and functions that run `ip`, the job and a node there."""
    holder = tessel.start_other(*elsewhere(), "sh", "-c", "echo ready && exec sleep 600")
    wait_until(lambda: holder.stdout, "the namespace")
    inside = ["nsenter", "--target", holder.pid, "--user", "--preserve-credentials", "--net"]
    ip = lambda words: tessel.start_other(*inside, "sh", "-c", f"PATH=$PATH:/usr/sbin:/sbin; ip {words}").wait(None)
    if ip("link add wire type veth peer name end").returncode:
        pytest.skip("there are no virtual links here")
    ip("addr add 10.201.0.1/24 dev wire")
    ip("link set wire up")
    submit = lambda: tessel.start("run", "held.tsl", "-n", 2, "--machines", 2, "--job", "job", prefix=inside)
    join = lambda name, *more: tessel.start("node", "--join", "job", "--name", name, "--scratch", "scratch/%n", *OWN_MACHINE, *more, prefix=inside)
    run = submit()
    wait_until(lambda: "waiting for" in run.stderr, "the invitation")
    held.kill_submitter(run)
    ip("link set wire down")
    return inside, ip, submit, join


@pytest.mark.parametrize("emptied", [0, 25, 2000])
def test_after_a_reboot_the_commands_may_come_before_the_network(held, tessel, emptied):
    inside, ip, submit, join = reboot_without_a_network(held, tessel)
    if emptied:  # As by a power cut, which spares only those that were synced.
        (held.job / "addresses/client").rename(held.job / "addresses/heard.0")
        for name in "client", *(f"later.{n}" for n in range(1, emptied)):
            (held.job / "addresses" / name).touch(0o600)
    assert "no network" in join("a", "--patience", 1).wait(75).stderr
    run, *_ = submit(), join("a"), join("b")
    join("c", "--patience", 1).wait(75)  # The others have had as long to take a wrong address.
    ip("link set wire up")
    held.run_to(10)
    assert all(one["address"].startswith("10.") for one in json.loads(tessel("status", "job", "--json", prefix=inside).stdout)["machines"])
    assert (held.job / "addresses/client").read_text().startswith("10.")
    held.allow()
    assert run.wait().stdout == printed()


def test_also_if_a_power_cut_has_emptied_every_address(held, tessel):
    inside, ip, submit, join = reboot_without_a_network(held, tessel)
    for address in (held.job / "addresses").iterdir():
        address.write_text("")
    run = submit()
    wait_until(lambda: (held.job / "addresses/client").read_text() or run.process.poll() is not None, "an address")
    assert not (held.job / "addresses/client").read_text().startswith("127.")


def test_a_command_that_waits_for_the_network_can_be_stopped(held, tessel):
    inside, ip, submit, join = reboot_without_a_network(held, tessel)
    run = submit()

    def is_stop_ordered():
        """A stop that comes before the command finds no keeper, and ends."""
        stop = tessel.start("stop", "job", prefix=inside)
        wait_until(lambda: stop.process.poll() is not None or facts(held.job, "stop"), "the stop")
        return stop.process.poll() is None or run.process.poll() is not None

    wait_until(is_stop_ordered, "the order")
    ip("link set wire up")
    join("a"), join("b")
    held.allow()
    run.wait(75)
