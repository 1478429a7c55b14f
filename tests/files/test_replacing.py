"""How an output takes the place of the user's file."""

import ctypes
import fcntl
import os
import signal
import stat
import struct
import subprocess

import h5py
import numpy as np
import pytest
from test_changed_files import build_library

from faults.jobs import library
from support import wait_until

WAYS = pytest.mark.parametrize("way", [["-n", 2], ["--interpret"], ["-n", 2, "--simulate-machines", 2]], ids=["workers", "interpreter", "saving"])
ENDINGS = ["npy", "npz", "mtx", "h5", "sgy", "bin:float64"]
EVERY_FORMAT = "param value = 1\nvar m: [0..4, 0..4] f64 = value\n" + "".join(f'write m to "m.{ending}"\n' for ending in ENDINGS)
NAMES = ["m." + ending.split(":")[0] for ending in ENDINGS]
as_root = pytest.mark.skipif(os.geteuid() != 0, reason="only root can act as another user")

# Notes each sync, and each name that is given, with the file's inode and its mode at the time. For a write to m.npy, also its folder's.
SPY = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <libgen.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>
static void note(const char* what, struct stat* status) {
  int log = open(getenv("SPY"), O_WRONLY | O_APPEND | O_CREAT, 0600);
  dprintf(log, "%s %lu %o\n", what, status->st_ino, status->st_mode & 0777);
  close(log);
}
#define NEXT(f) ((typeof(&f))dlsym(RTLD_NEXT, #f))
int fsync(int file) { struct stat s; fstat(file, &s); note("sync", &s); return NEXT(fsync)(file); }
int fdatasync(int file) { struct stat s; fstat(file, &s); note("sync", &s); return NEXT(fdatasync)(file); }
ssize_t pwrite(int file, const void* bytes, size_t count, off_t at) {
  struct stat s;
  char link[64], path[4096] = "";
  fstat(file, &s);
  note("write", &s);
  sprintf(link, "/proc/self/fd/%d", file);
  if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, "m.npy") && !stat(dirname(path), &s)) note("folder", &s);
  return NEXT(pwrite)(file, bytes, count, at);
}
int rename(const char* from, const char* to) { struct stat s; if (!stat(from, &s)) note("name", &s); return NEXT(rename)(from, to); }
"""


def spied(tessel, *command):
    build_library(tessel.directory / "spy.so", SPY)
    tessel(*command, env={"LD_PRELOAD": str(tessel.directory / "spy.so"), "SPY": str(tessel.directory / "spied")})
    return [(what, int(inode), int(mode, 8)) for what, inode, mode in map(str.split, (tessel.directory / "spied").read_text().splitlines())]


@WAYS
def test_a_file_is_synced_before_it_takes_the_name_and_its_directory_after(tessel, tmp_path, way):
    program = tessel.write(EVERY_FORMAT)
    tessel("run", program, "--output", "out")
    calls = [call[:2] for call in spied(tessel, "run", program, *way, "--output", "out")]
    for name in NAMES:
        inode = (tmp_path / "out" / name).stat().st_ino
        named = max(i for i, call in enumerate(calls) if call == ("name", inode))
        assert [what for what, file in calls[:named] if file == inode and what != "name"][-1] == "sync"
        assert ("sync", (tmp_path / "out").stat().st_ino) in calls[named:]


@WAYS
def test_an_output_is_never_more_readable_than_the_old_file(tessel, tmp_path, way):
    program = tessel.write(EVERY_FORMAT)
    tessel("run", program)
    group = 4321 if os.geteuid() == 0 else os.getegid()
    for name in NAMES:
        os.chown(tmp_path / name, -1, group)
        os.chmod(tmp_path / name, 0o640)
    calls = spied(tessel, "run", program, *way)
    for status in [(tmp_path / name).stat() for name in NAMES]:
        assert (stat.S_IMODE(status.st_mode), status.st_gid) == (0o640, group)
    assert {mode for what, inode, mode in calls if what == "folder"} == {0o700}


def test_an_output_has_the_old_files_acl_and_not_the_directorys(tessel, tmp_path):
    def acl(user):
        entries = [(0x01, 6, -1), (0x02, 4, user), (0x04, 0, -1), (0x10, 4, -1), (0x20, 0, -1)]
        return struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *entry) for entry in entries)

    program = tessel.write(EVERY_FORMAT)
    tessel("run", program, "--output", "out")
    try:
        os.setxattr(tmp_path / "out/m.npy", "system.posix_acl_access", acl(1234))
        os.setxattr(tmp_path / "out", "system.posix_acl_default", acl(4321))
    except OSError:
        pytest.skip("this file system has no ACLs")
    tessel("run", program, "--output", "out")
    assert os.getxattr(tmp_path / "out/m.npy", "system.posix_acl_access") == acl(1234)
    assert "system.posix_acl_access" not in os.listxattr(tmp_path / "out/m.h5")


@pytest.mark.parametrize("group", [None, pytest.param(5000, marks=as_root)], ids=["own group", "project's group"])
def test_in_a_container_that_cannot_name_those_of_the_acl_it_is_private(tessel, tmp_path, group):
    if subprocess.run(["unshare", "-r", "true"]).returncode:
        pytest.skip("there are no user namespaces here")
    np.save(tmp_path / "m.npy", [0.0])
    os.chown(tmp_path / "m.npy", -1, group or -1)
    entries = [(0x01, 6, -1), (0x02, 6, 1234), (0x04, 0, -1), (0x10, 6, -1), (0x20, 0, -1)]
    try:
        os.setxattr(tmp_path / "m.npy", "system.posix_acl_access", struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *entry) for entry in entries))
    except OSError:
        pytest.skip("this file system has no ACLs")
    tessel("run", tessel.write("output m = [1.0]"), "--interpret", prefix=["unshare", "-r"])
    assert np.load(tmp_path / "m.npy") == [1] and stat.S_IMODE((tmp_path / "m.npy").stat().st_mode) == 0o600


@WAYS
def test_a_protected_file_is_refused(tessel, tmp_path, way):
    np.save(tmp_path / "m.npy", np.zeros(2))
    os.chmod(tmp_path / "m.npy", 0o444)
    assert "write-protected" in tessel("run", tessel.write(EVERY_FORMAT), *way, status=1).stderr
    assert np.load(tmp_path / "m.npy").tolist() == [0, 0]


@WAYS
def test_an_output_goes_through_the_users_links(tessel, tmp_path, way):
    program = tessel.write(EVERY_FORMAT + 'var back: [0..4, 0..4] f64\nread back from "m.npy"\nprint sum(back)')
    tessel("run", program, "--output", "project")
    (tmp_path / "project/m.mtx").unlink()
    for name in NAMES:
        (tmp_path / f"to-{name}").symlink_to(f"project/{name}")
        (tmp_path / name).symlink_to(f"to-{name}")
    assert tessel("run", program, *way, "--set", "value=2").stdout == "32\n"
    assert all((tmp_path / name).is_symlink() for name in NAMES) and sorted(os.listdir(tmp_path / "project")) == sorted(NAMES)
    with h5py.File(tmp_path / "project/m.h5") as file:
        assert file["m"][0, 0] == np.load(tmp_path / "project/m.npy")[0, 0] == 2


def test_only_a_regular_file_is_replaced(tessel, tmp_path):
    os.mkfifo(tmp_path / "pipe")
    (tmp_path / "m.npy").symlink_to("pipe")
    assert "not a regular file" in tessel("run", tessel.write(EVERY_FORMAT), status=1).stderr
    assert (tmp_path / "pipe").is_fifo()


@as_root
def test_another_users_link_is_not_followed(tessel, tmp_path):
    (tmp_path / "thesis").write_text("five years")
    (tmp_path / "m.npy").symlink_to("thesis")
    os.lchown(tmp_path / "m.npy", 4321, 4321)
    assert "another user's link" in tessel("run", tessel.write(EVERY_FORMAT), status=1).stderr
    assert (tmp_path / "thesis").read_text() == "five years"


def test_runs_that_write_one_hdf5_file_at_once_keep_each_others_datasets(tessel, tmp_path):
    program = tessel.write('param shot = 0\nvar gather: [0..1000] f64 = shot\nfor k in 0..20 { write gather to "shots.h5:s{shot}/k{k}" }')
    tessel("run", program, "--output", "warm")
    for run in [tessel.start("run", program, "--set", f"shot={shot}", "--output", "out") for shot in range(6)]:
        run.wait()
    with h5py.File(tmp_path / "out/shots.h5") as file:
        assert all(file[f"s{shot}/k{k}"][-1] == shot for shot in range(6) for k in range(20))
    assert os.listdir(tmp_path / "out") == ["shots.h5"]


# With HOLD, a run waits for the file `go` before it renames its output. With HURRY, each pause takes it an hour.
TWO_RUNS = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>
#define NEXT(f) ((typeof(&f))dlsym(RTLD_NEXT, #f))
static int pauses;
int rename(const char* from, const char* to) {
  if (getenv("HOLD") && strncmp(basename(to), "m.", 2) == 0)
    while (close(creat("HERE/held", 0600)), access("HERE/go", F_OK)) usleep(1000);
  return NEXT(rename)(from, to);
}
int nanosleep(const struct timespec* time, struct timespec* left) { return ++pauses, NEXT(nanosleep)(time, left); }
int clock_gettime(clockid_t clock, struct timespec* time) {
  const int result = NEXT(clock_gettime)(clock, time);
  if (getenv("HURRY")) time->tv_sec += 3600 * pauses;
  return result;
}
"""


def spying(tessel, manner):
    return {"LD_PRELOAD": str(library(tessel, "spy.so", TWO_RUNS)), "ASAN_OPTIONS": "verify_asan_link_order=0", manner: "1"}


def start_and_hold(tessel, name, way):
    """Returns the run, and the command without its options."""
    command = ["run", tessel.write(f'param value = 1\nvar m: [0..4, 0..4] f64 = value\nwrite m to "{name}"'), "--output", "out"]
    tessel(*command)
    first = tessel.start(*command, *way, "--set", "value=2", env=spying(tessel, "HOLD"))
    wait_until((tessel.directory / "held").exists, "the first run")
    return first, command


@pytest.mark.parametrize("name", ["m.npz", "m.mtx", "m.npy"])
@pytest.mark.parametrize("way", [["-n", 2], ["-n", 2, "--simulate-machines", 2, "--checkpoint", "off"]], ids=["workers", "machines"])
def test_runs_that_write_one_file_of_another_format_at_once_both_succeed(tessel, tmp_path, name, way):
    """Neither waits, and the file is the whole of the one that came last."""
    reader = ["run", tessel.write("input m: [0..4, 0..4] f64\nprint sum(m)", "reader.tsl"), "--interpret", "--input", "out"]
    first, command = start_and_hold(tessel, name, way)
    tessel(*command, "--interpret", "--set", "value=3")
    assert tessel(*reader).stdout == "48\n"
    (tmp_path / "go").touch()
    first.wait()
    assert tessel(*reader).stdout == "32\n" and os.listdir(tmp_path / "out") == [name]


@pytest.mark.parametrize("fate", ["wakes", "is killed"])
def test_one_that_is_frozen_in_its_turn_at_an_hdf5_file_loses_nobodys_dataset(tessel, tmp_path, fate):
    first, _ = start_and_hold(tessel, "m.h5", ["-n", 2])
    other = ["run", tessel.write('write 3 to "m.h5:other"', "other.tsl"), "--interpret", "--output", "out"]
    assert "suspended" in tessel(*other, env=spying(tessel, "HURRY"), status=75).stderr
    if fate == "wakes":
        (tmp_path / "go").touch()
        first.wait()
    else:
        first.signal(signal.SIGKILL)
        first.wait(None)
    tessel(*other)
    with h5py.File(tmp_path / "out/m.h5") as file:
        assert file["m"][0, 0] == (2 if fate == "wakes" else 1) and file["other"][0] == 3
    assert not list(tmp_path.glob("out/.*"))


@as_root
@pytest.mark.parametrize("owner", [4322, 0], ids=["another's folder", "own folder"])
@pytest.mark.parametrize("name", ["m.npy", "m.h5"])
def test_no_run_waits_for_a_user_who_could_not_replace_the_file(tessel, tmp_path, owner, name):
    command = ["run", tessel.write(f'write 1 to "{name}"'), "--interpret", "--output", "out"]
    tessel(*command)
    os.chown(tmp_path / "out", owner, -1)
    os.chmod(tmp_path / "out", 0o1777)
    with open(tmp_path / f"out/.{name}.partial-his", "w+") as draft, open(tmp_path / f"out/.{name}.turn", "w+") as turn:
        for his in draft, turn:
            os.fchown(his.fileno(), 4321, 4321)
            fcntl.lockf(his, fcntl.LOCK_EX)
        tessel(*command, env=spying(tessel, "HURRY"))


@pytest.mark.parametrize("locking", [True, False])
def test_an_hdf5_file_is_not_replaced_under_a_program_that_writes_it(tessel, tmp_path, locking):
    with h5py.File(tmp_path / "m.h5", "w", locking=locking) as file:
        file["before"] = 1
        file.flush()
        assert "open for writing" in tessel("run", tessel.write(EVERY_FORMAT), status=75).stderr
        file["after"] = 2
    with h5py.File(tmp_path / "m.h5") as file:
        assert list(file) == ["after", "before"]


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can make another user's files")
def test_another_users_file_is_kept_since_a_writer_whose_locking_is_off_would_not_show(tessel, tmp_path):
    with h5py.File(tmp_path / "m.h5", "w", locking=False) as file:
        file.flush()
        os.chown(tmp_path / "m.h5", 65534, 65534)
        as_a_colleague = ["setpriv", "--bounding-set=-lease", "--inh-caps=-lease"]
        said = tessel("run", tessel.write('write 1 to "m.h5:other"\nwrite 2 to "m.h5:more"'), prefix=as_a_colleague).stderr
        file["after"] = 2
    [kept] = tmp_path.glob("m.replaced-*.h5")
    assert kept.name in said
    with h5py.File(kept) as old, h5py.File(tmp_path / "m.h5") as new:
        assert old["after"][()] == 2 and list(new) == ["more", "other"]


# A run makes the file `reached` before it renames its output, and waits for `go`.
# Its tenth pause after that makes the file `paused`, and each pause takes STEP seconds by its clock.
AROUND_PUBLISHING = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>
#define NEXT(f) ((typeof(&f))dlsym(RTLD_NEXT, #f))
static int has_published, pauses;
static void hold(void) { while (close(creat("HERE/reached", 0600)), access("HERE/go", F_OK)) usleep(1000); }
int rename(const char* from, const char* to) {
  if (strcmp(basename(to), "m.h5")) return NEXT(rename)(from, to);
  hold();
  const int result = NEXT(rename)(from, to);
  return has_published = 1, result;
}
int nanosleep(const struct timespec* time, struct timespec* left) {
  if (has_published && ++pauses == 10) close(creat("HERE/paused", 0600));
  return NEXT(nanosleep)(time, left);
}
int clock_gettime(clockid_t clock, struct timespec* time) {
  if (!has_published) return NEXT(clock_gettime)(clock, time);
  return *time = (struct timespec){(1L << 30) + pauses * atoi(getenv("STEP"))}, 0;
}
"""


def hold_at_the_rename(tessel, **manner):
    h5py.File(tessel.directory / "m.h5", "w").close()
    spy = {"LD_PRELOAD": str(library(tessel, "spy.so", AROUND_PUBLISHING)), "ASAN_OPTIONS": "verify_asan_link_order=0"}
    run = tessel.start("run", tessel.write('let m: [0..4] f64 = 1\nwrite m to "m.h5"'), "--interpret", env=spy | manner)
    wait_until((tessel.directory / "reached").exists, "the rename")
    return run


def test_one_that_has_just_opened_it_cannot_lock_the_file_that_was_replaced(tessel, tmp_path):
    """These are the HDF5 library's two steps. The run's clock stands still."""
    run = hold_at_the_rename(tessel, STEP="0")
    with open(tmp_path / "m.h5", "r+") as old:
        (tmp_path / "go").touch()
        wait_until((tmp_path / "paused").exists, "the write")
        with pytest.raises(BlockingIOError):
            fcntl.flock(old, fcntl.LOCK_EX | fcntl.LOCK_NB)
    run.wait()
    assert not list(tmp_path.glob("m.replaced*"))


@pytest.mark.parametrize("is_killed", [False, True])
def test_if_it_stands_still_between_the_two_what_it_writes_has_a_visible_name(tessel, tmp_path, is_killed):
    run = hold_at_the_rename(tessel, STEP="0" if is_killed else "1")
    with open(tmp_path / "m.h5", "r+b") as old:
        (tmp_path / "go").touch()
        if is_killed:
            wait_until((tmp_path / "paused").exists, "the write")
            run.signal(signal.SIGKILL)
        run.wait(None if is_killed else 0)
        with h5py.File(old, "r+") as file:
            file["late"] = 2
    [kept] = tmp_path.glob("m.replaced-*.h5")
    with h5py.File(kept) as file:
        assert file["late"][()] == 2


@WAYS
def test_what_was_written_is_read_back_by_any_spelling(tessel, tmp_path, way):
    np.save(tmp_path / "m.npy", np.zeros(2))
    program = tessel.write('var m: [0..2] f64 = 1\nwrite m to "m.npy"\nread m from "./m.npy"\nprint m')
    assert tessel("run", program, *way, "--output", "out").stdout == "[1 1]\n"


@WAYS
@pytest.mark.parametrize("statement", ["output m", 'write m to "m.npy"'])
def test_a_write_protected_output_is_refused_before_the_work(tessel, tmp_path, way, statement):
    np.save(tmp_path / "m.npy", np.zeros(4))
    os.chmod(tmp_path / "m.npy", 0o444)
    result = tessel("run", tessel.write(f'var m: [0..4] f64\nprint "at work"\n{statement}'), *way, status=1)
    assert "write-protected" in result.stderr and result.stdout == ""


@WAYS
def test_an_old_hdf5_file_that_is_not_kept_never_has_a_second_visible_name(tessel, tmp_path, way):
    program = tessel.write('var m: [0..4] f64\nwrite m to "survey.h5:/m"\n')
    (tmp_path / "out").mkdir()
    with h5py.File(tmp_path / "out" / "survey.h5", "w") as file:
        file["picks"] = [1, 2]
    libc, made_or_moved_here = ctypes.CDLL(None), 0x180
    with open(libc.inotify_init(), "rb", buffering=0) as watch:
        libc.inotify_add_watch(watch.fileno(), bytes(tmp_path / "out"), made_or_moved_here)
        tessel("run", program, *way, "--output", "out")
        news, names = watch.read(2**20), set()
    while news:
        end = 16 + struct.unpack_from("12xI", news)[0]
        names.add(news[16:end].rstrip(b"\0").decode())
        news = news[end:]
    assert {name for name in names if name.startswith("survey")} == {"survey.h5"}
