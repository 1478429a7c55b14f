"""--pieces: outputs that stay on the machines, as HDF5 virtual datasets."""

import contextlib
import os
import resource
import shutil
import signal

import h5py
import netCDF4
import numpy as np
import pytest
from machines import machines  # noqa: F401
from test_changed_files import Apart, job, kill_first_machine  # noqa: F401
from test_replacing import as_root

from faults.jobs import library
from support import SANITIZED, facts, wait_until

SHAPES = """
param shift = 0
record Pick { used: i32, time: f64 }
var cube: [0..70, 0..60, 0..70] f32 border 0
var vectors: [0..300, 0..600 by 2] f64[3]
var picks: [0..200000] Pick
[(i, j, k) in region_of(cube)] cube = i + 100 * j + 10000 * k + shift
cube = cube + cube@(0, 0, 1)
[(i, j) in region_of(vectors)] vectors = [i, j, shift]
[i in 0..200000] picks = Pick(i32(i % 3), i)
output cube, vectors, picks, small = [1, 2, 3]
write cube to "100%.h5:a/b"
write vectors to "100%.h5:a/c"
"""


def tree(folder):
    return {str(path.relative_to(folder)): path.read_bytes() for path in folder.rglob("*") if path.is_file()}


def test_h5py_and_tessel_read_the_pieces_as_one_array(tessel, tmp_path):
    program = tessel.write(SHAPES)
    tessel("run", program, "--output", "whole")
    tessel("run", program, "-n", 2, "--tiles", 12, "--pieces", "--output", "out", "--set", "shift=1")
    for processes, folder in (3, "out"), (1, "other"):
        tessel("run", program, "-n", processes, "--tiles", 12, "--pieces", "--output", folder)
    assert tree(tmp_path / "out").keys() == tree(tmp_path / "other").keys()  # The first run's pieces are gone.
    assert tree(tmp_path / "out/cube.h5.pieces") == tree(tmp_path / "other/cube.h5.pieces")
    moved = (tmp_path / "out").rename(tmp_path / "moved")
    for name in "cube", "vectors", "picks", "small":
        with h5py.File(moved / f"{name}.h5") as file:
            assert file[name].is_virtual == (name != "small") and (moved / f"{name}.h5").stat().st_size < 20000
            np.testing.assert_array_equal(file[name][:], np.load(tmp_path / f"whole/{name}.npy"))
    with h5py.File(moved / "100%.h5") as file, h5py.File(tmp_path / "whole/100%.h5") as whole:
        for name in "a/b", "a/c":
            np.testing.assert_array_equal(file[name][:], whole[name][:])

    reader = ["run", tessel.write("input cube: [0..?, 0..?, 0..?] f32\nprint sum(f64(cube))", "reader.tsl"), "-n", 2, "--input"]
    assert tessel(*reader, "moved").stdout == tessel(*reader, "whole").stdout
    next((moved / "cube.h5.pieces/cube").glob("7-*")).unlink()
    assert "a part of this virtual dataset" in tessel(*reader, "moved", status=1).stderr
    with h5py.File(moved / "cube.h5") as file, pytest.raises(OSError):
        file["cube"][:]


STEPS = """var m: [0..600, 0..600] f64
    iterate k in 0..120 {
      [(i, j) in region_of(m)] m += i + 0.001 * j + held(k, at)
      if k == 3 { write m to "early.h5" }
    }
    output m"""


def test_no_recovery_depends_on_a_piece_that_only_one_machine_has(job):  # noqa: F811
    machines = Apart(job)
    machines.copy()
    job.expect(STEPS)
    machines.start(79, "--pieces")
    wait_until((job.directory / "reached").exists, "the iteration")
    lost = job.first_machine()["name"][-1]
    kill_first_machine(job)
    assert sorted(os.listdir(job.data)) == ["early.h5", "m.h5"] and (job.data / "m.h5").stat().st_size < 20000
    assert (job.data / "early.h5").read_bytes() == (job.directory / "expected/early.h5").read_bytes()
    for name in set("abc") - {lost}:
        shutil.copytree(job.directory / name / "m.h5.pieces", job.data / "m.h5.pieces", dirs_exist_ok=True)
    with h5py.File(job.data / "m.h5") as file:
        np.testing.assert_array_equal(file["m"][:], np.load(job.directory / "expected/m.npy"))


def test_in_a_shared_directory_a_recovery_leaves_the_same_pieces(job):  # noqa: F811
    job.expect(STEPS.replace("k == 3", "k % 20 == 3"))
    job.tessel("run", job.program, "-n", 2, "--pieces", "--output", "undisturbed")
    job.start(85, "--pieces")
    os.kill(job.first_machine()["workers"][0]["pid"], signal.SIGKILL)
    job.release()
    job.run.wait()
    assert (job.data / "early.h5.pieces").exists() and tree(job.data) == tree(job.directory / "undisturbed")


@pytest.mark.skipif(SANITIZED, reason="UBSan needs spare descriptors to check a thrown object")
def test_too_few_descriptors_for_the_pieces_is_an_error(tessel):
    tessel("run", tessel.write("var m: [0..400, 0..400] f64 = 1\noutput m"), "-n", 2, "--tiles", 60, "--pieces")
    reader = tessel.write("input m: [0..?, 0..?] f64\nprint sum(m)", "reader.tsl")
    assert tessel("run", reader).stdout == "160000\n"
    assert "ulimit -n" in tessel("run", reader, prefix=["prlimit", "--nofile=50"], status=1).stderr


MODEL = "param value = 1\nvar model: [0..400, 0..400] f64 = value\noutput model"


@pytest.mark.parametrize("tiles", [257, 1100])
def test_h5py_reads_any_number_of_tiles_within_the_usual_limit_on_open_files(tessel, tmp_path, tiles):
    program = tessel.write(SHAPES)
    tessel("run", program, "--output", "whole")
    for processes in 3, 1:
        tessel("run", program, "-n", processes, "--tiles", tiles, "--pieces", "--output", f"out{processes}")
    assert tree(tmp_path / "out3") == tree(tmp_path / "out1")
    limits = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (min(1024, limits[0]), limits[1]))
    try:
        for name in "cube", "vectors", "picks":
            with h5py.File(tmp_path / f"out3/{name}.h5") as file:
                np.testing.assert_array_equal(file[name][:], np.load(tmp_path / f"whole/{name}.npy"))
            assert len(os.listdir(tmp_path / f"out3/{name}.h5.pieces/{name}")) <= 256 + 1  # And the index.
    finally:
        resource.setrlimit(resource.RLIMIT_NOFILE, limits)
    reader = ["run", tessel.write("input cube: [0..?, 0..?, 0..?] f32\nprint sum(f64(cube))", "reader.tsl"), "-n", 2, "--input"]
    assert tessel(*reader, "out3").stdout == tessel(*reader, "whole").stdout


def test_only_pieces_that_nothing_names_are_removed(tessel, tmp_path):
    command = ["run", tessel.write(MODEL), "-n", 2, "--tiles", 2, "--pieces", "--set"]
    folder = tmp_path / "model.h5.pieces/model"
    tessel(*command, "value=1")
    (folder / "notes.txt").touch()
    with h5py.File(tmp_path / "model.h5", "a") as file:
        file.move("model", "first")
    tessel(*command, "value=2")
    shutil.copy(tmp_path / "model.h5", tmp_path / "model.h5.bak")
    tessel(*command, "value=3")
    tessel(*command, "value=4")
    for path, name, value in ("model.h5", "first", 1), ("model.h5.bak", "model", 2), ("model.h5", "model", 4):
        with h5py.File(tmp_path / path) as file:
            assert (file[name][:] == value).all()
    assert len(os.listdir(folder)) == 3 * (2 + 1) + 1


@pytest.mark.parametrize("name, user_block", [("model.old", 0), ("first", 0), ("first.dat", 1024), ("model.partial-result.h5", 0)])
def test_an_output_that_is_renamed_keeps_its_pieces_whatever_its_ending(tessel, tmp_path, name, user_block):
    command = ["run", tessel.write(MODEL), "-n", 2, "--tiles", 2, "--pieces", "--set"]
    h5py.File(tmp_path / "model.h5", "w", userblock_size=user_block).close()
    (tmp_path / "empty").touch()
    os.mkfifo(tmp_path / "pipe")
    tessel(*command, "value=1")
    (tmp_path / "model.h5").rename(tmp_path / name)
    for value in 2, 3:
        tessel(*command, f"value={value}")
    with h5py.File(tmp_path / name) as file:
        assert (file["model"][:] == 1).all()
    assert len(os.listdir(tmp_path / "model.h5.pieces/model")) == 2 * (2 + 1)


# Before it removes its first old piece, a run makes the file `reached` and waits for `go`.
HELD_BEFORE_REMOVING = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <string.h>
#include <unistd.h>
int unlinkat(int folder, const char* name, int flags) {
  if (strlen(name) == strlen("0-0123456789abcdef.h5") && name[1] == '-')
    while (close(creat("HERE/reached", 0600)), access("HERE/go", F_OK)) usleep(1000);
  return ((typeof(&unlinkat))dlsym(RTLD_NEXT, "unlinkat"))(folder, name, flags);
}
"""


@pytest.mark.parametrize("then", ["goes on", "is killed"])
def test_an_old_piece_that_another_run_writes_again_is_not_removed(tessel, tmp_path, then):
    command = ["run", tessel.write(MODEL), "-n", 1, "--tiles", 2, "--pieces", "--set"]
    tessel(*command, "value=1")
    first = tessel.start(*command, "value=2", env={"LD_PRELOAD": str(library(tessel, "spy.so", HELD_BEFORE_REMOVING)), "ASAN_OPTIONS": "verify_asan_link_order=0"})
    wait_until((tmp_path / "reached").exists, "the removal")
    other = tessel.start(*command, "value=1")
    wait_until(lambda: len(list(tmp_path.glob(".tessel-*-stage-*"))) == 2, "the other run's write")
    (tmp_path / "go").touch() if then == "goes on" else first.signal(signal.SIGKILL)
    first.wait(None)
    other.wait()
    with h5py.File(tmp_path / "model.h5") as file:
        assert (file["model"][:] == 1).all()
    tessel(*command, "value=3")
    assert len(os.listdir(tmp_path / "model.h5.pieces/model")) == 2 + 1 and not list(tmp_path.glob(".*"))


@pytest.mark.parametrize("way", [[], ["--simulate-machines", 2]], ids=["one machine", "saving"])
def test_a_job_that_comes_back_to_earlier_values_keeps_only_its_last_pieces(tessel, tmp_path, way):
    program = tessel.write('var u: [0..200000] f64\niterate k in 0..120 { u = k % 20; if k % 10 == 9 { write u to "u.h5" } }')
    tessel("run", program, "-n", 2, "--pieces", *way)
    with h5py.File(tmp_path / "u.h5") as file:
        assert (file["u"][:] == 19).all()
    assert len(os.listdir(tmp_path / "u.h5.pieces/u")) == 2 + 1


HELD_BEFORE_DELIVERY = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <string.h>
#include <unistd.h>
int rename(const char* from, const char* to) {
  if (strstr(to, "-model.h5"))
    while (close(creat("HERE/reached", 0600)), access("HERE/hold", F_OK) == 0) usleep(1000);
  return ((typeof(&rename))dlsym(RTLD_NEXT, "rename"))(from, to);
}
"""


def start_apart(machines, name, options, prefix=()):
    run = machines.tessel.start("run", "program.tsl", "-n", 1, "--machines", 1, "--checkpoint", "off", "--interface", "lo", "--job", name,
                                "--output", "view/data", *options)
    wait_until(lambda: "tessel node --join" in run.stderr, "the invitation")
    own_view = ["unshare", "-rm", "sh", "-c", 'mount --bind view-a view && exec "$@"', "sh"]
    machines.tessel.start("node", "--join", name, "--scratch", "scratch", "--simulated", "--interface", "lo", prefix=[*prefix, *own_view])
    return run


def test_a_job_has_its_pieces_although_another_has_meanwhile_delivered_the_old_values(machines, tmp_path):
    def start(name, value, *prefix):
        return start_apart(machines, name, ["--pieces", "--set", f"value={value}"], prefix)

    own = machines.own_folder("a")
    machines.write(MODEL)
    start("first", 1).wait()
    (tmp_path / "hold").touch()
    held = start("held", 2, "env", f"LD_PRELOAD={library(machines.tessel, 'spy.so', HELD_BEFORE_DELIVERY)}", "ASAN_OPTIONS=verify_asan_link_order=0")
    wait_until((tmp_path / "reached").exists, "the pieces")
    (machines.data / "model.h5").unlink()
    start("again", 1).wait()
    (tmp_path / "hold").unlink()
    held.wait()
    shutil.copytree(own / "model.h5.pieces", machines.data / "model.h5.pieces")
    assert machines.tessel("run", machines.tessel.write("input model: [0..?, 0..?] f64\nprint sum(model)", "reader.tsl"), "--input", "data").stdout == "320000\n"


def test_nor_does_it_fail_if_that_happens_while_it_writes_a_piece(machines, tmp_path):
    own = machines.own_folder("a")
    machines.write(MODEL)
    (tmp_path / "hold").touch()
    spy = library(machines.tessel, "spy.so", HELD_BEFORE_DELIVERY.replace('strstr(to, "-model.h5")', 'strncmp(basename(to), "0-", 2) == 0'))
    held = start_apart(machines, "held", ["--pieces", "--set", "value=2"], ["env", f"LD_PRELOAD={spy}", "ASAN_OPTIONS=verify_asan_link_order=0"])
    wait_until((tmp_path / "reached").exists, "a piece")
    start_apart(machines, "other", ["--pieces"]).wait()
    (tmp_path / "hold").unlink()
    held.wait()
    shutil.copytree(own / "model.h5.pieces", machines.data / "model.h5.pieces")
    with h5py.File(machines.data / "model.h5") as file:
        assert (file["model"][:] == 2).all() and not list(own.rglob(".*.partial-*"))


def test_pieces_are_as_private_as_their_output(tessel, tmp_path):
    command = ["run", tessel.write(MODEL), "-n", 2, "--pieces", "--set"]
    tessel(*command, "value=1")
    os.chmod(tmp_path / "model.h5", 0o600)
    tessel(*command, "value=2")
    assert {path.stat().st_mode & 0o777 for path in (tmp_path / "model.h5.pieces/model").iterdir()} == {0o600}


@pytest.mark.parametrize("mode, folders", [(0o600, 0o700), (0o644, 0o755)])
def test_pieces_on_the_machines_are_as_private_as_the_submitters_output(job, mode, folders):  # noqa: F811
    machines = Apart(job)
    machines.copy()
    job.expect(STEPS)
    h5py.File(job.data / "m.h5", "w").close()
    (job.data / "m.h5").chmod(mode)
    machines.start(-1, "--pieces")
    job.run.wait()
    assert {path.stat().st_mode & 0o777 for path in job.directory.glob("[abc]/m.h5.pieces/m")} == {folders}


@pytest.mark.parametrize("trouble", ["a piece is lost", "four datasets are open"])
def test_h5py_gives_the_values_or_an_error(tessel, tmp_path, trouble):
    tessel("run", tessel.write("var a, b, c, d: [0..512, 0..400] f64 = 1\noutput a, b, c, d"), "-n", 2, "--tiles", 256, "--pieces")
    limits = resource.getrlimit(resource.RLIMIT_NOFILE)
    if trouble == "a piece is lost":
        next((tmp_path / "a.h5.pieces/a").glob("[0-9]*")).unlink()
    else:
        resource.setrlimit(resource.RLIMIT_NOFILE, (min(1024, limits[0]), limits[1]))
    with contextlib.ExitStack() as stack, contextlib.suppress(OSError):
        stack.callback(resource.setrlimit, resource.RLIMIT_NOFILE, limits)
        datasets = [stack.enter_context(h5py.File(tmp_path / f"{name}.h5"))[name] for name in "abcd"]
        assert all((dataset[:] == 1).all() for dataset in datasets)


@pytest.mark.parametrize("kind, value", [("f32", "1"), ("i32", "1"), ("int", "1"), ("c64", "1"), ("f64[2]", "[1, 1]"), ("Pick", "Pick(1, [1, 1])")])
def test_no_part_of_a_missing_or_cut_piece_is_read_as_any_type(tessel, tmp_path, kind, value):
    tessel("run", tessel.write(f"record Pick {{ count: i32, times: f32[2] }}\nvar a: [0..400000] {kind} = {value}\noutput a"), "--tiles", 4, "--pieces")
    next((tmp_path / "a.h5.pieces/a").glob("1-*")).unlink()
    os.truncate(next((tmp_path / "a.h5.pieces/a").glob("2-*")), 100000)
    with h5py.File(tmp_path / "a.h5") as file:
        whole = file["a"]
        views = [whole.fields(name) for name in whole.dtype.names or []] + [whole.astype(other) for other in ["f8", "i2"] if whole.dtype.kind in "if"]
        for view in whole, *views:
            assert view[:5].tobytes() == view[399995:].tobytes() and any(view[:5].tobytes())
            for part in np.s_[:], np.s_[150000], np.s_[299000:301000:7]:
                with pytest.raises(OSError):
                    view[part]


def test_booleans_are_written_whole(tessel, tmp_path):
    source = "record Pick { used: bool, time: f64 }\nvar a: [0..2000000] bool = true\nvar b: [0..200000] Pick = Pick(true, 1)\noutput a, b"
    tessel("run", tessel.write(source), "-n", 2, "--pieces")
    with h5py.File(tmp_path / "a.h5") as a, h5py.File(tmp_path / "b.h5") as b:
        assert a["a"][:].all() and b["b"]["used"].all() and not list(tmp_path.glob("*.pieces"))


def test_netcdf_reads_the_pieces_or_fails(tessel, tmp_path):
    tessel("run", tessel.write(MODEL), "--tiles", 4, "--pieces")
    with netCDF4.Dataset(tmp_path / "model.h5") as file:
        assert (file["model"][:] == 1).all()
    next((tmp_path / "model.h5.pieces/model").glob("[0-9]*")).unlink()
    with netCDF4.Dataset(tmp_path / "model.h5") as file, pytest.raises(RuntimeError):
        file["model"][:]


def test_a_file_keeps_no_trace_of_pieces_that_it_no_longer_has(tessel, tmp_path):
    command = ["run", tessel.write(MODEL), "--bind", "model=model.h5"]
    for value in 1, 2:
        tessel(*command, "--pieces", "--set", f"value={value}")
    with h5py.File(tmp_path / "model.h5") as file:
        assert len(file) == 2
    reader = tessel.write("input other: [0..?, 0..?] f64\nprint sum(other)", "reader.tsl")
    (tmp_path / "other.h5").symlink_to("model.h5")
    assert tessel("run", reader).stdout == "320000\n"
    tessel(*command)
    with h5py.File(tmp_path / "model.h5") as file:
        assert list(file) == ["model"]


@as_root
@pytest.mark.parametrize("planted", ["model.h5.pieces", "model.h5.pieces/model"])
def test_another_users_folder_for_the_pieces_is_refused(tessel, tmp_path, planted):
    for folder in "papers", "model.h5.pieces":
        (tmp_path / folder).mkdir()
    (tmp_path / "papers/thesis.txt").touch()
    (tmp_path / "model.h5.pieces/model").symlink_to(tmp_path / "papers")
    os.lchown(tmp_path / planted, 4321, 4321)
    assert "another user" in tessel("run", tessel.write(MODEL), "-n", 2, "--pieces", status=1).stderr
    assert os.listdir(tmp_path / "papers") == ["thesis.txt"] and not (tmp_path / "model.h5").exists()


# The first worker that is about to make a draft of a piece stays there, and leaves the draft's name, so that a test can make it late.
LATE_DRAFTER = r"""
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdarg.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
int open(const char* path, int flags, ...) {
  va_list rest;
  va_start(rest, flags);
  int mode = va_arg(rest, int);
  int is_first = (flags & O_CREAT) && (strstr(path, "/u/.0-") || strstr(path, "/u/.1-")) && symlink(path, "HERE/draft") == 0;
  while (is_first) pause();
  return syscall(SYS_openat, AT_FDCWD, path, flags, mode);
}
"""


def test_a_machine_that_wakes_after_the_end_leaves_no_draft_among_the_pieces(machines):
    drafter = library(machines.tessel, "drafter.so", LATE_DRAFTER)
    machines.write("var u: [0..300000] f64 = 1\noutput u")
    machines.submit("--pieces", "--spares", 2)
    machines.join("abcd", prefix=["env", f"LD_PRELOAD={drafter}", "ASAN_OPTIONS=verify_asan_link_order=0"])
    wait_until((machines.directory / "draft").is_symlink, "a draft")
    draft = machines.data / "u.h5.pieces/u" / (machines.directory / "draft").readlink().name
    rank = int(draft.name[1])
    status = wait_until(lambda: machines.tessel.status("job")["machines"], "the machines")
    sleeper = next(one for one in status if any(worker["rank"] == rank for worker in one["workers"]))
    os.killpg(sleeper["pid"], signal.SIGSTOP)
    machines.run.wait()
    draft.touch()
    (closed,), its_facts = facts(machines.directory / "job", "closed"), machines.directory / f"job-{sleeper['name']}/job.facts"
    its_facts.mkdir(0o700, exist_ok=True)
    shutil.copy(closed, its_facts)
    os.killpg(sleeper["pid"], signal.SIGCONT)
    machines.finish()
    assert not list(machines.data.rglob(".*.partial-*"))


def copy_out(source, name, target):
    with h5py.File(source) as file, h5py.File(target, "a") as other:
        file.copy(name, other)


@pytest.mark.parametrize("kind", ["f64", "i32"])
def test_a_dataset_that_is_copied_into_a_file_beside_gives_its_values_or_an_error(tessel, tmp_path, kind):
    source = f"var t: [0..1000, 0..300] {kind}\n[(i, j) in region_of(t)] t = {kind}(300 * i + j)\nwrite t to \"100%.h5\""
    tessel("run", tessel.write(source), "-n", 2, "--tiles", 4, "--pieces", "--output", "out")
    copy_out(tmp_path / "out/100%.h5", "t", tmp_path / "out/all.h5")
    (tmp_path / "out/100%.h5").unlink()
    folder = (tmp_path / "out").rename(tmp_path / "moved")
    expected = np.arange(300000).reshape(1000, 300)
    reader = ["run", tessel.write(f"input t: [0..?, 0..?] {kind}\nprint sum(int(t))", "reader.tsl"), "-n", 2, "--bind", "t=moved/all.h5"]
    for library_file in h5py.File, netCDF4.Dataset:
        with library_file(folder / "all.h5") as file:
            np.testing.assert_array_equal(np.asarray(file["t"][:]), expected)
    assert tessel(*reader).stdout == f"{expected.sum()}\n"

    next((folder / "100%.h5.pieces/t").glob("2-*")).unlink()
    for library_file in h5py.File, netCDF4.Dataset:
        with library_file(folder / "all.h5") as file, pytest.raises((OSError, RuntimeError)):
            file["t"][:]
    assert "a part of this virtual dataset" in tessel(*reader, status=1).stderr
    shutil.rmtree(folder / "100%.h5.pieces")
    assert "a part of this virtual dataset" in tessel(*reader, status=1).stderr


def test_the_pieces_of_such_a_copy_stay_as_long_as_it_does(tessel, tmp_path):
    command = ["run", tessel.write(MODEL), "-n", 2, "--tiles", 2, "--pieces", "--set"]
    tessel(*command, "value=1")
    copy_out(tmp_path / "model.h5", "model", tmp_path / "all.h5")
    tessel(*command, "value=2")
    with h5py.File(tmp_path / "all.h5") as file:
        assert (file["model"][:] == 1).all()
    (tmp_path / "all.h5").unlink()
    tessel(*command, "value=3")
    assert len(os.listdir(tmp_path / "model.h5.pieces/model")) == 2 + 1


def test_a_copy_fails_with_the_pieces_of_any_one_machine(job):  # noqa: F811
    machines = Apart(job)
    machines.copy()
    job.expect(STEPS)
    machines.start(-1, "--pieces")
    job.run.wait()
    copy_out(job.data / "m.h5", "m", job.data / "all.h5")
    folders = list(job.directory.glob("[abc]/m.h5.pieces"))
    assert len(folders) > 1
    for folder in folders:
        shutil.copytree(folder, job.data / "m.h5.pieces")
        with h5py.File(job.data / "all.h5") as file, pytest.raises(OSError):
            file["m"][:]
        shutil.rmtree(job.data / "m.h5.pieces")


def test_a_dataset_that_is_copied_away_from_its_pieces_reads_as_any_virtual_one_does(tessel, tmp_path):
    """The library gives the fill value for sources that it cannot find. Ours is one that nobody takes for data."""
    tessel("run", tessel.write(MODEL), "-n", 2, "--pieces", "--output", "out")
    with h5py.File(tmp_path / "out/part.h5", "w") as part, h5py.File(tmp_path / "out/plain.h5", "w") as plain:
        part["x"] = np.ones(4)
        layout = h5py.VirtualLayout((4,), "f8")
        layout[:] = h5py.VirtualSource("part.h5", "x", (4,))
        plain.create_virtual_dataset("plain", layout)
    for name in "model", "plain":
        copy_out(tmp_path / f"out/{name}.h5", name, tmp_path / "all.h5")
    with h5py.File(tmp_path / "all.h5") as other:
        assert not other["plain"][()].any() and np.isnan(other["model"][()]).all()
