"""An input is what the program's name for it leads to, and is known by its contents."""

import os
import shutil
import signal
import subprocess
import tempfile
from pathlib import Path

import h5py
import numpy as np
import pytest
from machines import machines  # noqa: F401
from test_changed_files import build_library

from support import wait_until

ADDING = "input w: [0..100] f64\nvar m: [0..100] f64\niterate k in 0..120 { m += w + held(k) }\nprint mean(m)"
REFINING = """input w: [0..100] f64
    iterate k in 0..120 { w += 1 + held(k); if k % 20 == 19 { write w to "w.npy" } }"""


def run_to(machines, k, program, *options, keep_inputs="off"):
    """By default a recovery then reads the inputs again, as it does if they are large and the job is young."""
    if not list(machines.data.iterdir()):
        np.save(machines.data / "w.npy", np.ones(100))
    machines.write(program)
    machines.pace.hold(k)
    machines.submit("--keep-inputs", keep_inputs, *options)
    machines.join("ab")
    machines.pace.wait_for(k)


def resume(machines, k, *options, status=0):
    machines.tessel.kill_all()
    machines.pace.release(k)
    machines.submit(*options)
    machines.join("ab")
    return machines.run.wait(status)


def move_in(path, value):
    np.save(path.parent.parent / "new.npy", np.full(100, value))
    (path.parent.parent / "new.npy").replace(path)


@pytest.mark.parametrize("checkpoint", ["on", "off"])
def test_a_command_that_attaches_is_refused_if_an_input_has_changed(machines, checkpoint):
    run_to(machines, 110, ADDING, "--checkpoint", checkpoint)
    inputs = machines.directory / "job" / "inputs"
    wait_until(lambda: inputs.exists() and "w.npy" in inputs.read_text(), "the news of the input", timeout=30)
    machines.run.signal(signal.SIGKILL)
    move_in(machines.data / "w.npy", 2.0)
    run = machines.start("--checkpoint", checkpoint)
    wait_until(lambda: run.process.poll() is not None or "attached" in run.stderr, "its answer", timeout=30)
    machines.pace.release(110)
    assert "w.npy has changed" in run.wait(75).stderr


def test_rank_0_and_the_keeper_list_inputs_in_files_of_their_own(tessel, tmp_path):
    """On NFS, appends from two machines can overwrite each other."""
    np.save(tmp_path / "w.npy", np.ones(100))
    tessel("run", tessel.write("input w: [0..100] f64\nprint sum(w)"), "--simulate-machines", 2, "--allow-memory-scratch", "--job", "job")
    lists = [tmp_path / "job/inputs", *tmp_path.glob("job/inputs.workers/*")]
    assert [file.read_text().count(";") for file in lists] == [1, 1]


def test_a_change_through_a_mapping_is_noticed(machines):
    w = np.lib.format.open_memmap(machines.data / "w.npy", "w+", "f8", (100,))
    w[:] = 1
    machines.write(ADDING)
    written = (machines.data / "w.npy").stat().st_ctime
    wait_until(lambda: (machines.directory / "now").touch() or (machines.directory / "now").stat().st_ctime > written + 3, "its date to settle")
    run_to(machines, 110, ADDING)
    w[:] = 1000
    os.kill(machines.first()["workers"][0]["pid"], signal.SIGKILL)
    machines.pace.release(110)
    assert "w.npy has changed" in machines.run.wait(75).stderr


def test_so_is_one_between_two_readings(machines):
    w = np.lib.format.open_memmap(machines.data / "w.npy", "w+", "f8", (100,))
    w[:] = 1
    run_to(machines, 10, 'var w, m: [0..100] f64\niterate k in 0..120 { read w from "w.npy"; m += w + held(k) }\nprint mean(m)')
    w[:] = 1000
    machines.pace.release(10)
    assert "w.npy has changed" in machines.run.wait(75).stderr


@pytest.mark.parametrize("checkpoint", ["on", "off"])
def test_copies_of_one_size_and_date_are_compared(machines, checkpoint):
    for name, value in ("a", 1.0), ("b", 2.0):
        path = machines.own_folder(name) / "w.npy"
        np.save(path, np.full(100, value))
        os.utime(path, (1e9, 1e9))
    machines.write(ADDING)
    machines.submit("--checkpoint", checkpoint)
    machines.join("ab")
    assert "differs from the other machines' copies" in machines.run.wait(1).stderr


@pytest.mark.parametrize("only_on_machines", [False, True])
def test_a_file_of_another_format_in_an_inputs_place_is_a_change(machines, only_on_machines):
    np.save(machines.data / "w.npy", np.ones(100))
    folders = [machines.own_folder(name) for name in "ab"] if only_on_machines else [machines.data]
    # Only the command looks at an input that the job has done with.
    run_to(machines, 110, ADDING if only_on_machines else ADDING.replace("m += w", "m += 1").replace("iterate", "m = 2 * w\niterate"))
    for folder in folders:
        (folder / "w.npy").unlink()
        with h5py.File(folder / "w.h5", "w") as file:
            file["w"] = np.full(100, 5.0)
    assert "now there is" in resume(machines, 110, status=75).stderr


@pytest.mark.parametrize("at, is_resumed", [(10, False), (70, False), (70, True)])
@pytest.mark.parametrize("is_shared", [True, False])
def test_a_new_file_in_place_of_an_input_that_the_job_replaces_is_refused_and_kept(machines, is_shared, at, is_resumed):
    np.save(machines.data / "w.npy", np.ones(100))
    for name in "ab" * (not is_shared):
        machines.own_folder(name)
    run_to(machines, at, REFINING)
    move_in(machines.data / "w.npy", 5000.0)
    result = resume(machines, at, status=75) if is_resumed else machines.pace.release(at) or machines.run.wait(75)
    assert "w.npy has changed" in result.stderr and np.load(machines.data / "w.npy")[0] == 5000


def test_libraries_with_one_file_name_are_told_apart(tessel, tmp_path):
    for name in "first", "second":
        (tmp_path / name).mkdir()
        build_library(tmp_path / name / "lib.so", f"double {name}(long k) {{ return 1; }}")
    externs = "".join(f'extern fn {name}(k: int) -> f64 from "{tmp_path}/{name}/lib.so"\n' for name in ("first", "second"))
    program = tessel.write(externs + "var m: [0..4] f64\niterate k in 0..120 { m += first(k) + second(k) }\noutput m")
    command = ["run", program, "-n", 2, "--simulate-machines", 2, "--job", "job"]
    tessel(*command)
    build_library(tmp_path / "first" / "lib.so", "double first(long k) { return 100; }")
    assert "first/lib.so has changed" in tessel(*command, status=75).stderr


def test_the_submitter_hears_of_an_input_with_the_lines_however_late(machines):
    """It is frozen while the input is read, and the machine that knew of the input is then lost."""
    np.save(machines.data / "w.npy", np.ones(100))
    machines.write("""var w: [0..100] f64
        w = held(1000)
        if sum(w) == 0 { read w from "w.npy" }
        print mean(w)
        iterate k in 0..120 { w += 1 + held(k); if sum(w) < 0 { break } }
        print mean(w)""")
    machines.pace.hold(1000, 3)
    run = machines.submit("--spares", 1)
    machines.join("abc")
    machines.pace.wait_for(1000)
    first = machines.first()
    os.kill(machines.keeper(), signal.SIGSTOP)
    machines.pace.release(1000)
    machines.pace.wait_for(3)
    os.kill(machines.keeper(), signal.SIGCONT)
    wait_until(lambda: run.stdout == "1\n", "the first line")
    move_in(machines.data / "w.npy", 1000.0)
    os.killpg(first["pid"], signal.SIGKILL)
    machines.pace.release(3)
    result = run.wait(75)
    assert "w.npy has changed" in result.stderr and result.stdout == "1\n"


@pytest.mark.skipif(os.geteuid() != 0, reason="only the administrator can make another user's file")
def test_a_planted_stage_is_not_used(machines):
    machines.write('var w: [0..100] f64 = 1\nwrite w to "w.npy"\nprint held(0)\nread w from "w.npy"\nprint sum(w)')
    machines.pace.hold(0)
    machines.submit("--checkpoint", "off")
    machines.join("ab")
    machines.pace.wait_for(0)
    wait_until((machines.data / "w.npy").exists, "the write")
    [own] = machines.data.glob(".tessel-*/1-*-w.npy")
    contents = own.read_bytes()
    own.parent.rename(machines.directory / "taken")
    own.parent.mkdir()
    own.write_bytes(contents)
    for path in own, own.parent:
        os.chown(path, 4242, 4242)
    machines.pace.release(0)
    result = machines.finish(1)
    assert "belongs to another user" in result.stderr and result.stdout == "0\n"


@pytest.mark.parametrize("is_removed", [False, True])
def test_a_job_resumes_though_its_own_output_has_come_or_a_spent_input_has_gone(machines, is_removed):
    with h5py.File(machines.data / "w.h5", "w") as file:
        file["w"] = np.ones((40, 30))
    run_to(machines, 110, f"""input w: [0..40, 0..30] f64
        var m: [0..40, 0..30] f64 = 1 / w
        iterate k in 0..120 {{ m += 1 + held(k); if k == 3 {{ output {"result" if is_removed else "w"} = m }} }}
        print mean(m)""")
    if is_removed:
        (machines.data / "w.h5").unlink()
    assert resume(machines, 110).stdout == "121\n"


def test_a_program_is_the_same_however_its_path_is_spelt(tessel):
    tessel.write("var u: [0..100] f64\niterate k in 0..120 { u += 1 }\nprint mean(u)")
    for path in "program.tsl", "./program.tsl":
        assert tessel("run", path, "-n", 2, "--simulate-machines", 2, "--job", "job").stdout == "120\n"


def attach(machines, k, *options, status=0):
    machines.run.signal(signal.SIGKILL)
    run = machines.start(*options)
    wait_until(lambda: run.process.poll() is not None or "attached" in run.stderr, "its answer")
    machines.pace.release(k)
    return run.wait(status)


def test_a_submitter_that_had_no_copy_of_an_input_attaches_after_the_job_has_written_one(machines):
    for name in "ab":
        np.save(machines.own_folder(name) / "w.npy", np.ones(100))
    (machines.data / "notes").touch()
    run_to(machines, 110, REFINING)
    attach(machines, 110)
    assert np.load(machines.data / "w.npy")[0] == 121


@pytest.mark.parametrize("way", ["itself", "link", "format", "external link"])
def test_a_job_without_checkpoints_is_not_blamed_for_its_own_writes(machines, way):
    target = {"link": "model.npy", "external link": "model.h5"}.get(way, "w.npy")
    if way in ("format", "external link"):
        with h5py.File(machines.data / "w.h5", "w") as file:
            file["w"] = np.ones(100) if way == "format" else h5py.ExternalLink(target, "w")
    if way == "external link":
        with h5py.File(machines.data / target, "w") as file:
            file["w"] = np.ones(100)
    if way == "link":
        np.save(machines.data / target, np.ones(100))
        (machines.data / "w.npy").symlink_to(target)
    run_to(machines, 110, REFINING.replace("w.npy", target), "--checkpoint", "off")
    wait_until((machines.directory / "job" / "inputs").exists, "the news of the input")
    wait_until(lambda: (machines.directory / "job" / "inputs").read_text().count(";") >= 2 and list(machines.data.glob(".tessel-*/[0-9]*")), "that of the library, and the write")
    attach(machines, 110, "--checkpoint", "off")


@pytest.mark.parametrize("change", [None, "w.npy", "pacer.so"])
@pytest.mark.parametrize("program, at", [(ADDING, 110), (REFINING, 10)], ids=["kept", "yet to be replaced"])
def test_attaching_to_a_run_on_one_machine_checks_its_inputs_too(machines, program, at, change):
    np.save(machines.data / "w.npy", np.ones(100))
    machines.write(program)
    machines.pace.hold(at)
    command = ["run", "program.tsl", "-n", 2, "--job", "job", "--input", "data", "--output", "data"]
    machines.tessel.start(*command, env={"PACE": str(machines.pace.folder)})
    machines.pace.wait_for(at)
    if change == "w.npy":
        move_in(machines.data / "w.npy", 2.0)
    if change == "pacer.so":
        (machines.directory / "new.so").write_bytes((machines.directory / change).read_bytes() + b"new")
        (machines.directory / "new.so").replace(machines.directory / change)
    run = machines.tessel.start(*command)
    wait_until(lambda: run.process.poll() is not None or "attached" in run.stderr, "its answer")
    machines.pace.release(at)
    assert (f"{change} has changed" in run.wait(75 if change else 0).stderr) == bool(change)


@pytest.mark.parametrize("mode", ["g+w", "775"])
def test_a_job_goes_on_when_its_directory_is_opened_to_the_group(machines, mode):
    run_to(machines, 70, REFINING)
    subprocess.run(["chmod", "-R", mode, machines.data], check=True)
    resume(machines, 70)
    assert np.load(machines.data / "w.npy")[0] == 121


@pytest.fixture(params=["/var/tmp", "/dev/shm"])
def folder(request):
    kind = subprocess.run(["stat", "-f", "-c", "%T", request.param], capture_output=True, text=True).stdout.strip()
    if (kind == "tmpfs") != (request.param == "/dev/shm"):
        pytest.skip(f"{request.param} is {kind} here")
    path = Path(tempfile.mkdtemp(dir=request.param))
    yield path
    shutil.rmtree(path)


def test_a_change_through_a_mapping_is_noticed_between_small_readings_of_a_large_file(machines, folder):
    with h5py.File(folder / "survey.h5", "w") as file:
        file["rest"], file["w"] = np.zeros(1 << 20), np.ones(100)
        offset = file["w"].id.get_offset()
    w = np.memmap(folder / "survey.h5", "f8", "r+", offset, 100)
    w[:] = 1
    run_to(machines, 10, f'var w, m: [0..100] f64\niterate k in 0..30 {{ read w from "{folder}/survey.h5"; m += w + held(k) }}\nprint mean(m)')
    w[:] = 1000
    machines.pace.release(10)
    wait_until(lambda: machines.run.process.poll() is not None, "the end")
    assert "survey.h5 has changed" in machines.run.wait(None).stderr


@pytest.mark.parametrize("is_unmapped", [True, False])
def test_so_is_one_through_a_mapping_that_is_made_meanwhile(machines, folder, is_unmapped):
    with h5py.File(folder / "survey.h5", "w") as file:
        file["rest"], file["w"] = np.zeros(1 << 20), np.ones(100)
        offset = file["w"].id.get_offset()
    run_to(machines, 10, f'var w, m: [0..100] f64\niterate k in 0..30 {{ read w from "{folder}/survey.h5"; m += w + held(k) }}\nprint mean(m)')
    w = np.memmap(folder / "survey.h5", "f8", "r+", offset, 100)
    w += w.sum()  # A page that was read first can be written without a fault.
    if is_unmapped:
        del w
    machines.pace.release(10)
    assert "survey.h5 has changed" in machines.run.wait(None).stderr


def test_small_readings_of_a_large_file_do_not_each_hash_it(machines, folder):
    with h5py.File(folder / "survey.h5", "w") as file:
        file["rest"], file["w"] = np.zeros(1 << 22), np.ones(100)
    run_to(machines, 40, f'var w, m: [0..100] f64\niterate k in 0..41 {{ read w from "{folder}/survey.h5"; m += w + held(k) }}\nprint mean(m)')
    workers = [worker["pid"] for machine in machines.tessel.status("job")["machines"] for worker in machine["workers"]]
    bytes_read = sum(int(Path(f"/proc/{pid}/io").read_text().split()[1]) for pid in workers)
    machines.pace.release(40)
    assert machines.finish().stdout == "41\n" and bytes_read < 10 * (folder / "survey.h5").stat().st_size


def test_a_library_is_known_also_by_a_path_through_a_link_and_up(tessel, tmp_path):
    (tmp_path / "tools/bin").mkdir(parents=True)
    (tmp_path / "bin").symlink_to("tools/bin")
    build_library(tmp_path / "tools/lib.so", "double one(long k) { return 1; }")
    program = tessel.write('extern fn one(k: int) -> f64 from "bin/../lib.so"\nvar m: [0..4] f64\niterate k in 0..120 { m += one(k) }\noutput m')
    command = ["run", program, "-n", 2, "--simulate-machines", 2, "--job", "job"]
    tessel(*command)
    build_library(tmp_path / "tools/lib.so", "double one(long k) { return 100; }")
    assert "lib.so has changed" in tessel(*command, status=75).stderr


def test_a_spare_does_not_use_another_library_that_it_loaded_beforehand(machines):
    """Each machine has a library of its own at the same path, and the spare's is put right before it is needed."""
    source = "long step(long k) { return %d; }"
    build_library(machines.data / "step.so", source % 1)
    wrong = machines.own_folder("c") / "step.so"
    build_library(wrong, source % 1000)
    machines.write(f'extern fn step(k: int) -> int from "{machines.directory}/view/data/step.so"\n'
                   "var u: [0..100] int\niterate k in 0..120 { u += step(k) + held(k) }\nprint sum(u)")
    machines.pace.hold(60)
    machines.submit("--spares", 1)
    machines.join("ab")
    wait_until(lambda: len(machines.tessel.status("job")["machines"]) == 2, "a coordinator")  # That one would work.
    machines.join("c")
    machines.pace.wait_for(60)
    wait_until(lambda: any("step.so" in Path(f"/proc/{pid}/maps").read_text() for pid, name in machines.tessel.processes().items() if name == "tessel-standby"), "the spare's worker")
    build_library(wrong, source % 1)
    machines.nodes["b"].signal(signal.SIGKILL)
    machines.pace.release(60)
    assert machines.finish().stdout == "12000\n"
