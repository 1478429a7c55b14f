"""A path means one file and dataset: to the job, to its members, to the interpreter, to `glob` and to the next run."""

import ctypes
import os
import random
import re
import sys

import h5py
import netCDF4
import numpy as np
import pytest
from machines import Machines
from test_changed_files import build_library

from support import ROOT, TESSEL, wait_until

WAYS = pytest.mark.parametrize("way", [["--interpret"], ["-n", 2], ["--simulate-machines", 2]], ids=str)
LOOPS = pytest.mark.parametrize("loop", ["for", "each"])


def hdf5(path, **contents):
    path.parent.mkdir(exist_ok=True)
    with h5py.File(path, "w") as file:
        file.update({name: [float(value)] if isinstance(value, int) else value for name, value in contents.items()})


WRITE_THEN_READ = """param target = "", source = ""
LOOP k in 0..1 {
  let mask: [0..1] f64 = 1
  write mask to target
  input model: [0..1] f64 from source
  print model[0]
}"""
# The datasets of in/model.h5 and of out/model.h5 (None if the folders are one), the two paths, and what is read.
CASES = [
    ({"model": 5}, None, "model.h5", "model.h5", 5),
    ({"vp": 5}, None, "model.h5", "model.h5", None),
    ({"mask": 5}, None, "model.h5", "model.h5", 1),
    (None, None, "model.h5", "model.h5", 1),
    ({"v2/m": 5, "new": h5py.SoftLink("/v2")}, None, "model.h5:v2/m", "model.h5:new/m", 1),
    ({"v2/m": 5, "new": h5py.SoftLink("/v2")}, None, "model.h5:new/a/b", "model.h5:v2/a/b", 1),
    ({"m": 5, "start": h5py.SoftLink("/m")}, None, "model.h5:m", "model.h5:start", 1),
    ({"m": 5, "start": h5py.SoftLink("/m")}, None, "model.h5:start", "model.h5:m", 5),
    ({"v2/m": 5, "v2/best": h5py.SoftLink("m"), "latest": h5py.SoftLink("/v2/best")}, None, "model.h5:v2/m", "model.h5:latest", 1),
    ({"b": 5, "latest": h5py.SoftLink("/v3/m")}, None, "model.h5:v3/m", "model.h5:latest", 1),
    ({"b": 5}, {"b": 6}, "model.h5:a", "model.h5:b", 5),
    ({"vp": 5}, {}, "model.h5", "model.h5", 5),
    (None, {"b": 6}, "model.h5:a", "model.h5:b", None),
    ({"b": 5}, {}, "../in/model.h5:b", "model.h5:b", 1),
]


@WAYS
@LOOPS
def test_a_read_after_a_write_gets_the_dataset_that_it_names(tessel, tmp_path, way, loop):
    program = tessel.write(WRITE_THEN_READ.replace("LOOP", loop))
    for number, (inputs, outputs, target, source, expected) in enumerate(CASES):
        (here := tmp_path / str(number)).mkdir()
        for folder, contents in ("in", inputs), ("out", outputs):
            (here / folder).mkdir()
            if contents:
                hdf5(here / folder / "model.h5", **contents)
        folders = "--input", here / "in", "--output", here / ("in" if outputs is None else "out")
        run = tessel("run", program, *way, *folders, "--set", f"target={target}", "--set", f"source={source}", status=None)
        assert run.stdout == f"{expected}\n" if expected else "has no dataset" in run.stderr, (number, run)


@WAYS
@LOOPS
def test_whatever_is_written_reads_back_the_same_in_the_job_and_in_the_next(tessel, way, loop):
    chance, writes, reads, expected = random.Random(5), [], [], ""
    for k, path in enumerate(["a.npy", "a.npz", "a.mtx", "a.csv", "a.tsv", "a.txt", "a.sgy", "a.h5:x", "a.h5:g/x", "a.nc:y", "a.nc:z", "a.bin:TYPE"]):
        kind, dtype = chance.choice([("f32", "float32"), ("f64", "float64"), ("i32", "int32"), ("int", "int64")])
        rows, columns, path = chance.randint(1, 3), chance.randint(1, 3), path.replace("TYPE", dtype)
        box, over = f"[0..{rows}, 0..{columns}]", f"[i in 0..{rows}, j in 0..{columns}]"
        writes.append(f'var w{k}: {box} {kind}\n{over} w{k} = {kind}(3 * i - j + {k})\nwrite w{k} to "{path}"\n')
        spelling = chance.choice(["", "./", "../out/"]) + path
        reads.append(f'input r{k}: {box} {kind} from "{spelling}"\nprint sum{over}(int(r{k} == {kind}(3 * i - j + {k})))\n')
        expected += f"{rows * columns}\n"
    for statements, inputs in (writes + reads, "."), (reads, "out"):
        program = tessel.write(f"{loop} k in 0..1 {{\n{''.join(statements)}}}")
        assert tessel("run", program, *way, "--input", inputs, "--output", "out").stdout == expected


@WAYS
@LOOPS
def test_exists_finds_a_written_file_by_any_way_to_it(tessel, tmp_path, way, loop):
    (tmp_path / "out/real").mkdir(parents=True)
    (tmp_path / "out/link").symlink_to("real")
    program = tessel.write(loop + """ k in 0..1 {
      write 1 to "../out/link/c.npy"
      for folder in ["../out/link", "link", "real", "real/../link", "out/real"] { print exists("{folder}/c.npy"), glob("{folder}/c.npy")[0] == "{folder}/c.npy" }
      print exists("link/c.npy/"), exists("real/d.npy")
    }""")
    assert tessel("run", program, *way, "--output", "out").stdout == "true true\n" * 5 + "false false\n"


def test_glob_passes_over_tessels_own_files_unless_it_names_them(tessel, tmp_path):
    for name in "day1", "unpublished-0123abcd", "m.h5.pieces":
        (tmp_path / name).mkdir()
    for name in "day1/notes", "shot.h5", "shot.replaced-0123abcd.h5":
        (tmp_path / name).touch()
    program = tessel.write('print size(glob("*/")), size(glob("shot*.h5")), size(glob("*.replaced-*"))\noutput total = 1')
    for options in [], ["--job", "jobs/mine", "--output", "day1"]:
        assert tessel("run", program, "--simulate-machines", 2, *options).stdout == "1 1 1\n"


def test_an_old_file_that_is_not_kept_never_shows(tessel, tmp_path):
    hdf5(tmp_path / "out/all.h5", first=1)
    libc, made_or_moved_in = ctypes.CDLL(None), 0x180
    with open(libc.inotify_init(), "rb", buffering=0) as watch:
        libc.inotify_add_watch(watch.fileno(), bytes(tmp_path / "out"), made_or_moved_in)
        tessel("run", tessel.write('for k in 0..3 { write k to "all.h5:k{k}" }'), "--interpret", "--output", "out")
        assert set(re.findall(rb"\0(all[^\0]*)", watch.read(1 << 16))) == {b"all.h5"}


@pytest.mark.parametrize("ending, is_edited", [("output model", False), ('write model to "model.npy"', False), ("output model", True), ("", True)])
def test_a_table_gives_way_only_to_a_file_that_may_have_been_made_from_it(tessel, tmp_path, ending, is_edited):
    (tmp_path / "model.csv").write_text("5\n")
    np.save(tmp_path / "model.npy", [1.0])
    os.utime(tmp_path / ("model.npy" if is_edited else "model.csv"), (1e9, 1e9))
    command = "run", tessel.write("input model: [0..1] f64\nprint model[0]\n" + ending), "--interpret"
    assert "model.csv or" in tessel(*command, status=1).stderr
    assert tessel(*command, "--bind", "input:model=model.csv").stdout == "5\n"


def test_a_finished_job_goes_on_although_its_output_lies_beside_its_table(tessel, tmp_path):
    (tmp_path / "x.csv").write_text("1\n1\n")
    program = tessel.write("tunable n = 60\ninput x: [0..2] f64\nvar m = x\niterate k in 0..n { m += x }\nprint sum(m)\noutput x = m")
    for n in 60, 100:
        assert tessel("run", program, "--simulate-machines", 2, "--job", "job", "--set", f"n={n}").stdout == f"{2 * n + 2}\n"
    tessel("clean", "job")


def test_a_resident_job_sees_that_its_caller_has_removed_an_output(tessel):
    caller = tessel.write("""import os, tessel
with tessel.Job('fn make() { write 1 to "t.npy" }\\nfn count() = size(glob("*.txt")) + int(exists("t.npy"))', processes=2) as job:
    job.make()
    open("mine.txt", "w").close()
    print(job.count())
    os.remove("t.npy")
    os.remove("mine.txt")
    print(job.count())""", "caller.py")
    run = tessel.start_other(sys.executable, "-B", caller, env={"PYTHONPATH": str(ROOT / "python"), "TESSEL": str(TESSEL)})
    assert run.wait().stdout == "2\n0\n"


def test_a_link_is_seen_in_a_file_of_any_name(tessel, tmp_path):
    hdf5(tmp_path / "model.h5", m=1)
    hdf5(tmp_path / "project.hdf", m=h5py.ExternalLink("model.h5", "/m"))
    program = tessel.write('input m: [0..1] f64 from "project.hdf"\nwrite m to "model.h5"\nread m from "project.hdf"')
    assert "it links to" in tessel("run", program, "--simulate-machines", 2, status=1).stderr


@LOOPS
def test_lines_of_an_output_is_refused_in_its_own_words(tessel, loop):
    program = tessel.write(f'write 7 to "good.txt"\n{loop} k in 0..1 {{ print size(lines("good.txt")) }}')
    assert "`lines` reads only inputs" in tessel("run", program, "--simulate-machines", 2, status=1).stderr


def test_a_member_resolves_a_bounded_number_of_paths_for_each_file(tessel, tmp_path):
    build_library(tmp_path / "count.so", r"""
      #include <fcntl.h>
      #include <sys/syscall.h>
      #include <unistd.h>
      ssize_t readlink(const char* path, char* text, size_t size) {
        const int tally = open("tally", O_WRONLY | O_APPEND);
        if (write(tally, "", 1) == 1) close(tally);
        return syscall(SYS_readlinkat, AT_FDCWD, path, text, size);
      }""".replace('"tally"', f'"{tmp_path}/tally"'))
    np.save(tmp_path / "trace.npy", [1.0])
    program = tessel.write('param days = 1\neach s in 0..1 { for d in 0..days { input t: [0..1] f64 from "trace.npy"; write t to "{days}/{d}.npy" } }')

    def calls(days):
        (tmp_path / "tally").write_text("")
        tessel("run", program, "-n", 1, "--set", f"days={days}", env={"LD_PRELOAD": str(tmp_path / "count.so"), "ASAN_OPTIONS": "verify_asan_link_order=0"})
        return (tmp_path / "tally").stat().st_size

    assert 200 < calls(200) < 5 * calls(50)


def test_writes_that_are_put_off_in_many_folders_need_few_descriptors(tessel, tmp_path):
    program = tessel.write('var u: [0..140000] f64\nfor s in 0..70 { write u to "{s}/r.h5"; write s to "{s}/r.h5" }')
    tessel("run", program, "-n", 1, prefix=["prlimit", "--nofile=160"])
    for shot in range(70):
        with h5py.File(tmp_path / f"{shot}/r.h5") as file:
            assert list(file) == ["s", "u"]


def test_the_submitters_array_comes_before_the_machines_table(tessel):
    machines = Machines(tessel)
    (machines.data / "speed.csv").write_text("1\n")
    for name in "ab":
        machines.own_folder(name)
    np.save(machines.data / "speed.npy", [2.0])
    with netCDF4.Dataset(machines.data / "topo.grd", "w") as file:
        file.createVariable("z", "f8")[:] = 7
    machines.write("input speed, topo: [0..1] f64\nprint speed[0], topo[0]")
    machines.submit("--bind", "topo=view/data/topo.grd:z")
    machines.join("ab")
    assert machines.finish().stdout == "2 7\n"


@pytest.mark.parametrize("have_copies", [False, True])
def test_a_new_input_on_the_submitter_is_kept_by_a_run_that_replaces_the_old(tessel, have_copies):
    machines = Machines(tessel)
    np.save(machines.data / "model.npy", [1.0])
    for name in "ab":
        copy = machines.own_folder(name) / "model.npy"
        if not have_copies:
            copy.unlink()
    machines.write("input model: [0..1] f64\niterate k in 0..2 { model += 1 + held(k) }\noutput model")
    machines.pace.hold(1)
    machines.submit("--checkpoint", "off")
    machines.join("ab")
    wait_until(lambda: machines.pace.has_reached(1), "the second iteration")
    np.save(machines.data / "model.npy", [77.0])
    machines.pace.release(1)
    machines.finish()
    assert sorted(np.load(path)[0] for path in machines.data.glob("*.npy")) == [3, 77]


def records(path):
    with netCDF4.Dataset(path, "w") as file:
        file.createDimension("t", None)
        for name in "ab":
            file.createVariable(name, "f8", ["t"])[:] = [1, 2]


GROW = 'let a: [0..n] f64 = 9\nwrite a to "m.nc"\n'
UPDATE = 'let c: [0..2] f64 = 1.5\nwrite c to "m.nc:b"\n'
LOOK = 'input b: [0..?] f64 from "m.nc"\nprint size(b), count(b != b), nansum(b)\n'


@WAYS
@pytest.mark.parametrize("outside, inside", [(GROW + LOOK, ""), ("", GROW + LOOK), (GROW, LOOK), (UPDATE, GROW + LOOK), ("", UPDATE + GROW + LOOK)],
                         ids=["job", "member", "job grows", "job updates", "member updates"])
def test_a_variable_is_not_read_at_its_old_length_after_its_dimension_has_grown(tessel, tmp_path, way, outside, inside):
    program = tessel.write(f"param n = 2\n{outside}each k in 0..1 {{\n{inside}}}")
    for length in 2, 4:
        records(tmp_path / "m.nc")
        assert tessel("run", program, *way, "--set", f"n={length}").stdout == f"{length} {length - 2} 3\n"


def test_a_member_may_not_read_a_variable_that_an_earlier_one_made_longer(tessel, tmp_path):
    records(tmp_path / "m.nc")
    program = tessel.write(f"param n = 4\neach k in 0..2 {{ if k == 0 {{ {GROW} }} else {{ {LOOK} }} }}")
    assert "another member has written" in tessel("run", program, "-n", 2, status=1).stderr


def test_inner_members_read_their_outer_members_file_side_by_side(tessel):
    program = tessel.write("""each s in 0..1 on 3 tiles {
      var u: [0..1000] f64 = 1
      var total = 0.0
      write u to "u.h5"
      each k in 0..12 { input v: [0..?] f64 from "u.h5:u"; total += sum(v) }
      print total
    }""")
    assert tessel("run", program, "-n", 3).stdout == "12000\n"


def test_a_members_copy_that_a_dead_run_left_is_removed_by_the_next(tessel, tmp_path):
    (left := tmp_path / ".partial-run.0.0.1.0123abcd0123abcd").mkdir(0o700)
    (left / "u.npy").touch()
    tessel("run", tessel.write('write 1 to "u.npy"'), "--interpret")
    assert not left.exists()


def test_a_new_job_in_a_used_directory_has_its_files_checked_too(tessel, tmp_path):
    tessel.write("1\n1\n", "model.csv")
    np.save(tmp_path / "start.npy", [1.0])
    command = "run", tessel.write("param k = 2\ninput model: [0..?] f64\nmodel *= k\noutput model"), "-n", 1, "--job", "job"
    for _ in range(2):
        tessel(*command)
    assert "is this program's output" in tessel(*command, "--set=k=3", status=1).stderr
    assert "in spite of --output" in tessel(*command, "--bind", "model=start.npy", "--output", "results", status=1).stderr
    assert [np.load(tmp_path / f"{name}.npy")[0] for name in ("model", "start")] == [2, 1]


def test_an_output_is_found_through_a_link_that_only_the_submitter_has(tessel):
    machines = Machines(tessel)
    for name in "ab":
        machines.own_folder(name)
    (machines.data / "run7").mkdir()
    (machines.data / "current").symlink_to("run7")
    machines.write("""write 1 to "run7/a.npy"
        print exists("current/a.npy")
        each k in 0..1 { write 1 to "current/b.npy"; print exists("run7/b.npy"), exists("run7/c.npy") }
        for pattern in split("current/a*.npy") { print size(glob(pattern)) }""")
    machines.submit()
    machines.join("ab")
    result = machines.finish(1)
    assert result.stdout == "true\ntrue false\n" and "loop over the names" in result.stderr
