"""A job's directory is copied or moved, and its stores are cleaned, copied or left behind."""

import shutil
import subprocess

import numpy as np
import pytest
from held import SIMULATED, printed
from test_shared_hosts import with_mock_ssh
from test_upgrades import Installed

from support import TESSEL, wait_until

needs_namespaces = pytest.mark.skipif(subprocess.run(["unshare", "-rm", "true"], check=False).returncode != 0,
                                      reason="there are no mount namespaces here")
LARGE = "var c: [0..4_000_000] f64\n[i in 0..4_000_000] c = sin(i * i)\niterate k in 0..90 { c[k] = c[k + 1] }\n"


def hiding(folder):
    return f"exec unshare -rm sh -c 'mount -t tmpfs none {folder}; exec sh'"


def stop_at(held, run, k, job="job"):
    held.run_to(k)
    stop = held.tessel.start("stop", job)
    wait_until(lambda: held.allow(max(held.trace()) + 1) or stop.process.poll() is not None, "the stop")
    run.wait(75)
    held.wait_until_gone()
    return held.tessel.status(job)["saved"]


def test_clean_knows_a_store_that_was_made_again(held, tessel):
    run = held.submit(*SIMULATED, "--scratch", "scratch")
    held.run_to(60)
    stores = list(held.directory.glob("scratch/*/job-*"))
    for i, store in enumerate(stores):
        shutil.rmtree(store.rename(held.directory / f"taken{i}"))
    wait_until(lambda: all((store / "job").exists() for store in stores), "the notes to be left again")
    assert tessel("clean", "--scratch", "scratch").stdout.count("is running") == 2
    held.allow()
    run.wait()
    held.wait_until_gone()
    tessel("clean", "--scratch", "scratch")
    assert not any(store.exists() for store in stores)


@needs_namespaces
def test_clean_finds_the_second_disk_of_a_host_that_shares_nothing(tessel):
    hosts = with_mock_ssh(tessel, hiding(tessel.directory / "job"))
    tessel("run", tessel.write(LARGE + "print sum(c)"), "-n", 2, "--job", "job", "--interface", "lo", *hosts, "--scratch", "second")
    wait_until(lambda: not tessel.processes(), "the nodes to leave")
    assert list(tessel.directory.glob("second/**/*.copy"))
    tessel("clean", "--scratch", "second")
    assert not list(tessel.directory.glob("second/**/*.copy"))


def test_disks_that_were_copied_through_their_links_can_be_exported(tessel):
    def disks(top):
        return ["--scratch", f"{top}/a", "--scratch", f"{top}/b"]

    tessel("run", tessel.write(LARGE + "assert sum(c) > 1e9"), "-n", 2, "--job", "job", *SIMULATED, *disks("there"), status=1)
    wait_until(lambda: not tessel.processes(), "the nodes to leave")
    shutil.copytree(tessel.directory / "there", tessel.directory / "here")
    shutil.rmtree(tessel.directory / "there")
    tessel("export", "job", "c", "--output", "now", *disks("here"))
    assert np.allclose(np.load(tessel.directory / "now/c.npy")[90:], np.sin(np.arange(90, 4_000_000) ** 2))


@pytest.mark.parametrize("is_renamed", [False, True])
def test_a_backup_is_exported_as_it_was(held, tessel, is_renamed):
    options = [*SIMULATED, "--archive", "job/archive", *["--scratch", "scratch"] * is_renamed]
    saved = stop_at(held, held.submit(*options), 20)
    shutil.copytree(held.job, held.directory / "backup/job")
    assert stop_at(held, held.submit(*options), saved + 10) > saved
    if is_renamed:
        held.job.rename(held.directory / "renamed")
    assert tessel("export", "backup/job", "u", "--output", "now").stderr == ""
    assert np.load(held.directory / "now/u.npy").tolist() == [saved] * 100


@needs_namespaces
def test_so_it_is_if_the_original_saves_in_the_default_scratch(held, tessel):
    options = [*SIMULATED, "--archive", "job/archive", "--scratch", "var/tessel-0"]
    (held.directory / "var/tessel-0").mkdir(parents=True, mode=0o700)
    saved = stop_at(held, held.submit(*options), 20)
    shutil.copytree(held.job, held.directory / "backup/job")
    stop_at(held, held.submit(*options), saved + 10)
    as_default = ["unshare", "-rm", "sh", "-ec", 'mount --bind var /var/tmp; exec "$@"', "-"]
    tessel("export", "backup/job", "u", "--output", "now", prefix=as_default)
    assert np.load(held.directory / "now/u.npy").tolist() == [saved] * 100


def test_a_moved_project_is_exported_although_its_old_name_is_in_use(held, tessel):
    for folder in "run/data", "run/job":
        (held.directory / folder).mkdir(parents=True)
    options = ["--job", "run/job", "--input", "run/data", "--archive", "run/job/archive", "--scratch", "scratch", *SIMULATED]
    saved = stop_at(held, tessel.start("run", *held.arguments(*options)), 20, "run/job")
    shutil.rmtree(held.directory / "scratch")
    (held.directory / "run").rename(held.directory / "old")
    for folder in "run/data", "run/job/archive":
        (held.directory / folder).mkdir(parents=True)
    tessel("export", "old/job", "u", "--output", "now")
    assert np.load(held.directory / "now/u.npy").tolist() == [saved] * 100
    assert "has inputs or outputs in" in tessel("export", "old/job", "--output", "old/data", status=1).stderr


@needs_namespaces
def test_a_second_copy_is_refused_although_the_hosts_see_neither(held, tessel):
    jobs = held.directory / "jobs"
    jobs.mkdir()
    hosts = with_mock_ssh(tessel, hiding(jobs))

    def start(name):
        return tessel.start("run", *held.arguments("--job", jobs / name, *hosts))

    saved = stop_at(held, start("first"), 20, jobs / "first")
    shutil.copytree(jobs / "first", jobs / "copy")
    (jobs / "first").rename(jobs / "moved")
    stop_at(held, start("moved"), saved + 10, jobs / "moved")
    held.allow()
    assert f"is a copy of the job in {jobs / 'moved'}" in start("copy").wait(75).stderr


@needs_namespaces
def test_hosts_with_homes_of_their_own_use_the_build_that_they_kept(held, tessel):
    subprocess.run(["strip", "-o", held.directory / "small", TESSEL], check=True)
    installed = Installed(held, held.directory / "small")
    installed.builds.mkdir(mode=0o700)
    hosts = with_mock_ssh(tessel, f"export TESSEL_BUILDS={held.directory}/theirs\n{hiding(installed.builds)}")
    command = ["run", *held.arguments("--job", "job", *hosts)]
    stop_at(held, installed(*command), 20)
    installed.upgrade()
    held.allow()
    installed(*command).wait()
    assert (held.job / "log").read_text() == printed()


def test_a_stop_is_asked_for_by_the_name_that_format_1_knows(held, tessel):
    run = held.submit()
    held.run_to(20, saves=False)
    tessel.start("stop", "job")
    wait_until(lambda: list(held.job.glob("job.facts/1.stop*")), "the request")
    assert [path.name for path in held.job.glob("job.facts/1.stop*")] == ["1.stop."]
    held.allow()
    run.wait(None)


def test_a_backup_at_an_old_place_is_no_original(held, tessel):
    saved = stop_at(held, held.submit(*SIMULATED), 20)
    shutil.copytree(held.job, held.directory / "work")
    shutil.rmtree(held.job)
    command = ["run", *held.arguments("--job", "work", *SIMULATED)]
    stop_at(held, tessel.start(*command), saved + 10, "work")
    shutil.copytree(held.directory / "work", held.job)
    held.allow()
    tessel(*command)
    assert (held.directory / "work/log").read_text() == printed()


def test_a_short_trial_needs_no_room_for_the_default_limit(tessel):
    program = tessel.write("""tunable limit = 10_000_000
        var history: [0..10_000_000, 0..100_000] f64
        iterate k in 0..limit { [i in 0..100_000] history[k, i] = 1 + i % 2 }
        print int(sum(history))""")
    assert tessel("run", program, "-n", 2, "--set", "limit=10").stdout == "1500000\n"


@pytest.mark.parametrize("stores", ["[0..limit, 0..limit] A = 1", "[0..10, 0..10] A = 1; if limit > 100 { A = 1 }"])
def test_nor_does_a_tunable_make_a_thin_array_dense(tessel, stores):
    program = tessel.write(f"tunable limit = 10\nvar A: [0..1_000_000, 0..1_000_000] f64\n{stores}\nprint sum(A)")
    assert tessel("run", program, "-n", 1).stdout == "100\n"


@pytest.mark.parametrize("declaration", ["tunable limit = 100", "tunable limit: int"])
def test_a_historys_storage_does_not_depend_on_the_first_limit(tessel, declaration):
    program = tessel.write(declaration + """
        region Line = [0..4096]
        var history: [0..4096, Line] f64
        iterate k in 0..limit { if k % 4 == 0 { [i in Line] history[k div 4, i] = random(k, i) } }
        print sum(history), norm(history), variance(history)""")

    def run(job, limit):
        return tessel("run", program, "-n", 2, *SIMULATED, "--job", job, "--set", f"limit={limit}").stdout

    run("raised", 100)
    assert run("raised", 200) == run("straight", 200)
