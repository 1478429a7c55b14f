"""A stored job says what it is, and one of another format is left alone."""

import ctypes
import json
import re
import shutil
import struct
import subprocess

import numpy as np
import pytest

from support import ROOT

COMMAND = ["run", "program.tsl", "-n", 2, "--simulate-machines", 2, "--job", "job", "--archive", "archive"]
SCRIPT = ROOT / "scripts/resume-0.1.0"


def xxh3(data, seed):
    function = ctypes.CDLL("libxxhash.so.0").XXH3_64bits_withSeed
    function.argtypes, function.restype = [ctypes.c_char_p, ctypes.c_size_t, ctypes.c_uint64], ctypes.c_uint64
    return function(bytes(data), len(data), seed)


def renumber(folder, number):
    """Rewrites the headers as src/cluster/STORED.md lays them out. Release 0.1.0 had zeros there."""
    for path in [*folder.rglob("pledge.?"), *folder.rglob("commit.?")]:
        data = bytearray(path.read_bytes())
        if not data:
            continue
        checksum, serial, length, old = struct.unpack_from("<QQII", data)
        assert checksum == xxh3(data[24:24 + length], serial + (old << 48))
        struct.pack_into("<QQII", data, 0, xxh3(data[24:24 + length], serial + (number << 48)), serial, length, number)
        path.write_bytes(data)
    for path in folder.rglob("*.copy"):
        data = bytearray(path.read_bytes())
        for at in 0, 4096:
            struct.pack_into("<Q", data, at, xxh3(data[at + 8:at + 48], number))
            struct.pack_into("<Q", data, at + 48, number)
        path.write_bytes(data)


def everything_in(folder):
    return {path: (path.lstat().st_ctime_ns, path.is_file() and path.read_bytes()) for path in folder.rglob("*")}


@pytest.fixture
def stopped(tessel, tmp_path):
    (tmp_path / "lib").mkdir()
    tessel.write("fn step() = 1", "lib/step.tsl")
    tessel.write('import "lib/step.tsl"\nvar u: [0..100] f64\niterate k in 0..1000000000 { u += step() }\nprint sum(u)', "program.tsl")
    run = tessel.start(*COMMAND, "--events", "events")
    run.wait_for_event(tmp_path / "events", "saved", lambda event: event["iteration"] > 0)
    tessel("stop", "job")
    run.wait(75)
    return tmp_path / "job"


@pytest.mark.parametrize("number, said", [(0, "scripts/resume-0.1.0"), (99, "format 99")])
def test_a_job_of_another_format_is_refused_untouched(tessel, stopped, number, said):
    tessel.kill_all()
    description = json.loads((stopped / "job.json").read_text()) | {"format": number}
    (stopped / "job.json").write_text(json.dumps({key: value for key, value in description.items() if (key, value) != ("format", 0)}))
    renumber(tessel.directory, number)
    before = everything_in(tessel.directory)
    for command in (COMMAND, COMMAND + ["--accept-older"], COMMAND[:2] + ["--job", "job"], ["status", "job"], ["stop", "job"],
                    ["report", "job"], ["node", "--join", "job", "--scratch", "job/scratch/machine0"]):
        assert said in tessel(*command, status=75).stderr
    assert said in tessel("verify", "job/scratch/machine0").stdout
    assert everything_in(tessel.directory) == before


def test_nor_is_such_a_store_taken_for_an_empty_one(tessel, stopped):
    tessel.kill_all()
    (store,) = stopped.glob("scratch/machine0/job-*")
    renumber(store, 0)
    before = everything_in(store)
    node = ["node", "--join", "job", "--scratch", store.parent, "--simulated", "--allow-memory-scratch", "--interface", "lo"]
    assert "scripts/resume-0.1.0" in tessel(*node, status=75).stderr
    assert everything_in(store) == before


def test_a_job_keeps_its_sources_its_command_and_its_commit(tessel, stopped):
    job = json.loads((stopped / "job.json").read_text())
    assert len(job["sources"]) == 2
    for name, path in job["sources"].items():
        assert (stopped / "program.sources" / name).read_text() == (tessel.directory / path).read_text()
    assert (job["format"], job["directory"], job["fusion"]) == (2, str(tessel.directory), True)
    assert job["command"] == [*map(str, COMMAND), "--events", "events"]
    assert tessel("--version").stdout == f"tessel {job['version']}, commit {job['commit']}\n"


def test_the_script_hands_a_command_to_the_build_of_its_job(tessel, tmp_path):
    for folder in "job", "builds/0123456789ab":
        (tmp_path / folder).mkdir(parents=True)
    tessel.write(json.dumps({"program_hash": "0", "version": "0.1.0 (build 0123456789ab)", "tiles": 1}, indent=2), "job/job.json")
    (tmp_path / "builds/0123456789ab/tessel").symlink_to(shutil.which("echo"))
    script = lambda *words: tessel.start_other(SCRIPT, *words, env={"TESSEL_OLD_BUILDS": "builds"})
    for words in ["run", "p.tsl", "--job", "job", "-n", "2"], ["run", "--job=job", "p.tsl"], ["status", "job"], ["status", "--json", "job"]:
        assert script(*words).wait().stdout.split() == words
    assert "--job" in script("run", "p.tsl").wait(1).stderr


def test_the_builds_id_follows_from_the_sources_alone(tmp_path):
    def id_of(root):
        subprocess.run(["cmake", f"-DROOT={root}", f"-DSTAMP={tmp_path}/stamp.cpp", "-P", ROOT / "cmake/stamp.cmake"], check=True)
        return re.search('source_id.*"(.{12})"', (tmp_path / "stamp.cpp").read_text())[1]

    copy = tmp_path / "else where"
    for name in "cmake", "src", "stdlib":
        shutil.copytree(ROOT / name, copy / name)
    shutil.copy(ROOT / "CMakeLists.txt", copy)
    seen = {id_of(ROOT)}
    for name in "src/runtime/README.md", "src/base/.hash.h.swp":
        (copy / name).write_text("other words")
    assert id_of(copy) in seen
    written = (tmp_path / "stamp.cpp").stat().st_mtime_ns
    assert id_of(copy) in seen and (tmp_path / "stamp.cpp").stat().st_mtime_ns == written
    for path in copy / "src/base/hash.h", next((copy / "stdlib").glob("*.tsl")), copy / "CMakeLists.txt":
        path.write_text(path.read_text() + "\n")
        seen.add(id_of(copy))
    assert len(seen) == 4


def test_a_job_that_an_earlier_build_stored_in_format_1_still_opens(tessel):
    """It finished, went on with a higher limit, and failed after its loop. Its key and its machines' addresses are left out.
    Once the format is released, this archive is never made anew."""
    subprocess.run(["tar", "xJf", ROOT / "tests/launch/format-1.tar.xz", "--no-same-owner"], cwd=tessel.directory, check=True)
    job = tessel.directory / "job"
    (job / "keys/job.key").write_text("left out")
    (job / "keys/job.key").chmod(0o600)
    before = everything_in(job)
    status = tessel.status("job")
    assert (status["state"], status["last_lines"]) == ("failed", ["1440"])
    assert status["tunables"] == [{"iteration": 30, "values": {"limit": "120"}}]
    for machine in "machine0", "machine1":
        found = json.loads(tessel("verify", job / "scratch" / machine, "--json").stdout)["checkpoints"]
        (last,) = [one for one in found if one["iteration"] == status["saved"]]
        assert last["recorded"] and last["tiles"] == [0, 1] and not last["damaged"]
    tessel("report", "job", "--output", "report.html")
    assert "1440" in (tessel.directory / "report.html").read_text()
    commit = json.loads((job / "job.json").read_text())["commit"]
    assert f"a build of commit {commit}" in tessel("run", "program.tsl", "--simulate-machines", 2, "--job", "job", status=75).stderr
    assert "an update was put off" in tessel("export", "job", "u", status=1).stderr
    for processes in 1, 2:
        tessel("export", "job", "--output", processes, "-n", processes)
        got, n = {path.stem: np.load(path).tolist() for path in (tessel.directory / str(processes)).iterdir()}, status["saved"]
        assert got == {"limit": [120], "k": [n - 1], "total": [0.5 + sum(range(n))],
                       "grid": (n * np.arange(108).reshape(12, 9) / 4).tolist(), "S": np.diag(np.arange(1, 12), 1).tolist()}
    assert everything_in(job) == before
