"""A program never writes where its `glob` looks, and nothing hides an earlier run's results."""

import fnmatch
import os
import random
import shutil
import signal

import numpy as np
import pytest
from machines import machines  # noqa: F401

WAYS = pytest.mark.parametrize("way", [["--interpret"], ["-n", 2], ["--job", "../job"], ["--simulate-machines", 2, "--job", "../job"]],
                               ids=["interpreted", "plain", "points", "saved"])
STACKING = """var s: [0..1] f64
for p in glob("*.npy") { input x: [0..1] f64 from p; s += x }
print sum(s)
output stack = s"""
REFUSAL = "since the next run would take it for an input"
# What comes out of a list is known only when the program runs.
LATE = 'fn late(text: string) = split(text, "|")[0]\n'


@pytest.fixture
def data(tmp_path):
    for name, value in ("a", 1.0), ("b", 10.0), ("day1/c", 100.0), ("far/d", 1000.0):
        (tmp_path / "data" / name).parent.mkdir(exist_ok=True)
        np.save(tmp_path / "data" / name, [value])
    return tmp_path / "data"


def run(tessel, text, *options, status=0):
    return tessel("run", tessel.directory / tessel.write(text), *options, prefix=["env", "-C", "data"], status=status)


def contents(folder):
    return {path: path.is_file() and path.read_bytes() for path in folder.rglob("*")}


@WAYS
def test_a_stack_goes_to_another_folder_and_is_then_always_the_same(tessel, data, way):
    before = contents(data)
    refused = run(tessel, STACKING, *way, status=1)
    assert refused.stdout == "" and 'glob("*.npy")' in refused.stderr and "--output" in refused.stderr
    assert contents(data) == before
    assert [run(tessel, STACKING, *way, "--output", "out").stdout for _ in range(2)] == ["11\n"] * 2


@pytest.mark.parametrize("text, options", [
    ('let n = size(glob("result*.npy"))\nwrite n to "result{n}.npy"', []),
    ('for p in glob("*.npy") { print p }\ninput a: [0..1] f64\noutput count = a', []),
    ('for p in glob("?.npy") { write 1 to "parts/{p}" }\nprint size(glob("parts/*"))', []),
    ('param shots = "*.h5", name = "x"\nprint size(glob(shots))\nwrite 1 to "{name}.npy"', ["--set", "shots=s*.npy", "--set", "name=stack"]),
    ('let folder = "far"\nfn last() { write 1 to "{folder}/e.h5:one" }\nprint size(glob("*/*.h5"))\nlast()', []),
    ('print size(glob("*/"))\noutput one = 1', ["--output", "new/results"]),
    ('print size(glob("*/*.npy"))\noutput one = 1', ["--output", "far"]),
    ('print size(glob("*.npy"))\noutput one = 1', ["--output", "out", "--bind", "one=far/../one.npy"]),
    ('print size(glob("*.h5"))\noutput one = 1', ["--pieces"]),
])
def test_what_the_text_tells_is_refused_before_the_work(tessel, data, text, options):
    refused = run(tessel, 'print "begun"\n' + text, *options, status=1)
    assert refused.stdout == "" and REFUSAL in refused.stderr


@WAYS
@pytest.mark.parametrize("text", [
    'for p in glob("*.npy") { input x: [0..1] f64 from p; write 2 * x to p }',
    'each p in glob("*.npy") { write 1 to "{p}.npy" }',
    'each k in 0..3 { print size(glob("m{k}/*")); write k to "m{k}/x.npy" }',
    'write 1 to "made/x.npy"\nprint size(glob(late("m*/")))',
    'write 1 to "x.h5:one"\neach k in 0..2 { each j in 0..2 { print size(glob(late("*.h5"))) } }',
])
def test_the_rest_is_refused_when_the_paths_are_known(tessel, data, way, text):
    assert REFUSAL in run(tessel, LATE + text, *way, status=1).stderr
    assert np.load(data / "a.npy")[0] == 1


@pytest.mark.parametrize("link, target, pattern, path", [
    ("here", "far", "here/*.npy", "far/new.npy"),
    ("here", "far", "far/*.npy", "here/new.npy"),
    ("here", "far", "h*/*.npy", "far/new.npy"),
    ("e.npy", "far/d.npy", "*.npy", "far/d.npy"),
    ("far/e.npy", "../new.npy", "*.npy", "far/e.npy"),
    ("e.npy", "far/new.npy", "*.npy", "e.npy"),
])
def test_a_link_is_no_way_round(tessel, data, link, target, pattern, path):
    (data / link).symlink_to(target)
    before = contents(data)
    assert REFUSAL in run(tessel, f'{LATE}print size(glob("{pattern}"))\nwrite 1 to late("{path}")', "--interpret", status=1).stderr
    assert contents(data) == before


@WAYS
def test_writes_that_add_no_match_are_allowed(tessel, data, way):
    text = """for day in glob("day*/") { write 1 to "{day}/mean.h5" }
        for k in 1..2 { write 1 to "day{k}/more.npy" }
        for p in glob("?.npy") { write 1 to "part-{p}"; write 1 to "out/{p}" }
        write 1 to "dayless.txt"
        print size(glob("day*/")), size(glob("?.npy"))"""
    assert [run(tessel, text, *way).stdout for _ in range(2)] == ["1 2\n"] * 2


@WAYS
@pytest.mark.parametrize("loop", ["for", "each"])
def test_gathering_parts_from_the_output_folder_is_refused_and_not_empty(tessel, data, way, loop):
    text = loop + ' k in 0..1 { write k to "parts/{k}.npy"; print size(glob("parts/*")) }'
    refused = run(tessel, text, *way, "--output", "out", status=1)
    assert refused.stdout == "" and "loop over the names" in refused.stderr


@pytest.mark.parametrize("way", [["--interpret"], [], ["--job", "../job"]], ids=["interpreted", "plain", "points"])
def test_exists_numbers_a_daily_result_whatever_is_edited(tessel, data, way):
    text = 'input a: [0..1] f64\nvar n = 0\nwhile exists("result{n}.npy") { n += 1 }\nwrite a to "result{n}.npy"'
    np.save(data / "result0", [0.0])
    for day in 1, 2, 3, 4:
        np.save(data / "a", [float(day)])
        run(tessel, text + "\nprint n" * (day > 2), *way)
    assert [np.load(path)[0] for path in sorted(data.glob("result*"))] == [0, 1, 2, 3, 4]


def test_a_recovered_job_remembers_where_it_looked(machines):  # noqa: F811
    machines.write(LATE + 'var total = size(glob("*.npy"))\niterate k in 0..120 { total += 1 + int(held(k)) }\nwrite total to late("total.npy")')
    machines.pace.hold(79)
    machines.submit("--spares", 1, "--output", machines.data)
    machines.join("abc")
    machines.pace.wait_for(79)
    os.killpg(os.getpgid(machines.first()["pid"]), signal.SIGKILL)
    machines.pace.release(79)
    assert REFUSAL in machines.finish(1).stderr and not (machines.data / "total.npy").exists()


@pytest.mark.parametrize("seed", range(40))
def test_a_write_is_refused_just_if_it_would_change_the_list(tessel, data, seed):
    chance = random.Random(seed)
    folders = chance.choices(["day1", "far", "new"], k=chance.randrange(3))
    steps = [*folders, chance.choice(["a.npy", "n.npy", "n.txt"])]
    wild = [chance.choice([step, "*", step[0] + "*", "?" + step[1:], "[!n]*"]) for step in steps[:chance.randrange(len(steps)) + 1]]
    wild[-1] += "*"
    # A new name is a new match, and an old file must not be rewritten.
    reached = data.joinpath(*steps[:len(wild)])
    is_sought = all(map(fnmatch.fnmatchcase, steps, wild)) and not reached.is_dir()
    for path in '"{}"', 'late("{}")':
        text = f'{LATE}print size(glob("{"/".join(wild)}"))\nwrite 1 to {path.format("/".join(steps))}'
        assert (REFUSAL in run(tessel, text, "--interpret", status=int(is_sought)).stderr) == is_sought


@pytest.mark.parametrize("machines", [[], ["--simulate-machines", 2, "--allow-memory-scratch"]], ids=["one", "two"])
def test_results_in_a_jobs_directory_are_found_and_its_records_are_not(tessel, machines):
    program = tessel.write("tunable limit = 60\nvar u = 0\niterate k in 0..limit { u += 1 }\nprint u\noutput u")
    for job, output in ("run1", "run1"), ("run2", "run2/out"), ("run3", "elsewhere"):
        for limit in 60, 70:
            tessel("run", program, *machines, "--job", job, "--output", output, "--set", f"limit={limit}")
    looks = 'for pattern in ["run*", "run*/*", "run*/*/*"] { for name in glob(pattern) { print name } }'
    assert tessel("run", tessel.write(looks)).stdout.split() == ["run1", "run2", "run1/u.npy", "run2/out", "run2/out/u.npy"]


def test_only_a_folder_that_was_made_for_unpublished_writes_is_not_found(tessel, tmp_path):
    (tmp_path / "day1").mkdir()
    (tmp_path / "day2").mkdir()
    writes = 'for day in ["day1", "day2/deep", "day3/deep"] { write 1 to "{day}/mean.npy" }\n'
    tessel("run", tessel.write(writes + "assert false"), "--job", "job", status=1)
    looks = 'print size(glob("day*")), size(glob("day*/*")), exists("day2"), exists("day3")'
    assert tessel("run", tessel.write(looks)).stdout == "2 0 true false\n"
    for shown in list(tmp_path.rglob("unpublished-*")):
        shutil.rmtree(shown)
    assert tessel("run", tessel.write(looks)).stdout == "2 0 true false\n"
    tessel("run", tessel.write(writes), "--job", "job")
    assert tessel("run", tessel.write(looks)).stdout == "3 3 true true\n"
    assert not list(tmp_path.glob("day*/**/.*"))


@pytest.mark.parametrize("way", [["--interpret"], ["-n", 2]], ids=["interpreted", "compiled"])
def test_parts_of_an_earlier_run_among_the_inputs_do_not_shorten_a_gathering(tessel, tmp_path, way):
    (tmp_path / "parts").mkdir()
    np.save(tmp_path / "parts/0.npy", [100.0])
    program = tessel.write("""param parts = 3
        var total = 0.0
        for k in 0..parts { write k + 1.0 to "parts/{k}.npy" }
        for path in glob("parts/*.npy") { input x: [0..1] f64 from path; total += x[0] }
        print total""")
    assert "parts/1.npy, loop over the names" in tessel("run", program, *way, "--output", "out", status=1).stderr
    assert tessel("run", program, *way, "--output", "out", "--set", "parts=1").stdout == "1\n"
