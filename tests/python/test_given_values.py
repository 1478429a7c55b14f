"""What a caller gives arrives as it is, or is refused; and what a run has made is kept."""
import enum
import os
import signal
import sys

import numpy as np
import pytest
import scipy.sparse as sp

from support import ROOT, TESSEL, wait_until

sys.path.insert(0, str(ROOT / "python"))
import tessel as package  # noqa: E402

pandas = pytest.importorskip("pandas")
PACKAGE = {"PYTHONPATH": str(ROOT / "python"), "TESSEL": str(TESSEL)}
PICK = "record Pick { depth, time: f64 }\n"


@pytest.fixture(autouse=True)
def in_own_folder(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("TESSEL", str(TESSEL))


def printed(program, inputs=None, params=None):
    return package.run(program, inputs, params, interpret=True).printed


def test_a_data_frame_fills_records_by_name():
    picks = pandas.DataFrame({"time": [12.5, 13.5], "depth": [1.0, 2.0]})
    fuller = picks.assign(station=["A", "B"], day=pandas.Timestamp("2020-01-01"), depth=pandas.array([1, None], "Int64"))
    program = PICK + "input picks: [0..?] Pick\nprint picks.time, picks.depth"
    assert printed(program, {"picks": picks}) == "[12.5 13.5] [1 2]\n"
    assert printed(program, {"picks": fuller}) == "[12.5 13.5] [  1 nan]\n"
    assert printed("input grid: [0..?, 0..?] f64\nprint grid[0, 1], grid[1, 0]", {"grid": picks}) == "1 13.5\n"
    with pytest.raises(package.Mistake, match="depth"):
        printed(program, {"picks": picks.rename(columns={"depth": "z"})})
    with pytest.raises(TypeError, match="no float holds"):
        printed("input grid: [0..?, 0..?] f64\n", {"grid": picks.assign(event=2**60 + 1)})
    with package.Job(PICK + "fn total(picks: [0..2] Pick) = sum(picks.time)\nfn time_of(pick: Pick) = pick.time\n") as job:
        assert (job.total(picks), job.time_of(picks.iloc[0])) == (26, 12.5)


@pytest.mark.parametrize("dtype", ["u1", "?"])
def test_repeated_entries_are_added_in_64_bits(dtype):
    hits = sp.coo_matrix((np.ones(300, dtype), (np.zeros(300, int), np.zeros(300, int))), shape=(2, 2))
    assert printed("input hits: [0..2, 0..2] int\nprint sum(hits)", {"hits": hits}) == "300\n"


def test_a_sparse_argument_that_does_not_fit_is_only_refused():
    with package.Job("var total = 0.0\nfn add(A: [0..40, 0..40] f32 sparse) -> f64 { total += sum(A); return total }\n", processes=2) as job:
        assert job.add(sp.eye(40)) == 40
        for unfit in 0.1 * sp.eye(40), np.full((40, 40), 0.1):
            with pytest.raises(package.Mistake, match="holds exactly"):
                job.add(unfit)
        assert job.add(sp.eye(40)) == 80


def test_plain_values_fill_records_as_in_a_program():
    with package.Job("""record Place { x, z: f32 }
                        fn pair(p: (int, f64)) = p.0 + p.1
                        fn place(p: Place) = p.z
                        fn double(inout a: [0..3] Place sparse) { a.x *= 2 }""") as job:
        assert job.pair((1, 2)) == 3
        assert job.place({"z": 0.1, "x": 0.2}) == job.place((0.2, 0.1)) == np.float32(0.1)
        places = np.ones(3, [("x", "f4"), ("z", "f4")])
        job.double(places)
        assert places.tolist() == [(2, 1)] * 3


def test_c_gets_a_field_that_is_a_small_array(tessel):
    tessel.write("fn locate() = (time = 6.0, moment = [[1.0, 2.0, 3.0], [4.0, 5.0, 6.0]])\n")
    tessel.write("""#include <stdio.h>
        #include <tessel.h>
        int main(void) {
          float m[6];
          tessel_job* job = tessel_new();
          if (tessel_start(job, "program.tsl", NULL) || tessel_call(job, "locate") ||
              !tessel_get(job, "return.moment", &(tessel_array){m, TESSEL_F32, 2, {3, 2}}) ||
              tessel_get(job, "return.moment", &(tessel_array){m, TESSEL_F32, 2, {2, 3}, .is_column_major = 1})) return 1;
          for (int i = 0; i < 6; ++i) printf("%g ", m[i]);
          tessel_free(job);
        }""", "main.c")
    lib = TESSEL.parents[1] / "lib"
    tessel.start_other("cc", "main.c", f"-I{ROOT}/src/tools/library", f"-L{lib}", "-ltessel", f"-Wl,-rpath,{lib}").wait()
    assert tessel.start_other("./a.out").wait().stdout == "1 4 2 5 3 6 "


def test_a_finished_job_gives_its_figures_again():
    program = 'input u: [0..9] f64\niterate k in 0..60 { u += 1; if k % 20 == 0 { write u to "all.h5:u{k}" } }\noutput u'
    first, again = (package.run(program, {"u": np.ones(9)}, job="job", processes=2, simulate_machines=2).figures for _ in range(2))
    assert first["iterations"] == again["iterations"] == 60


def test_each_call_tests_the_checksums_of_what_it_reads(tmp_path):
    np.savez("speed.npz", speed=np.full(1000, 2500.0))
    damaged = (tmp_path / "speed.npz").read_bytes().replace(np.float64(2500).tobytes(), np.float64(9000).tobytes(), 1)
    with package.Job('fn fastest() -> f64 {\n var speed: [0..1000] f64\n read speed from "speed.npz"\n return max(speed)\n}\n', processes=2) as job:
        assert job.fastest() == 2500
        (tmp_path / "speed.npz").write_bytes(damaged)
        with pytest.raises(package.Mistake, match="damage"):
            job.fastest()


def test_a_member_of_an_enumeration_is_its_value():
    method = enum.Enum("Method", {"CG": "cg"}, type=str).CG
    assert printed('param method = "", both = ["", ""]\nprint method, both[1]', params={"method": method, "both": [method] * 2}) == "cg cg\n"


def test_one_that_is_no_string_is_spelt_as_it_prints():
    class Phase(enum.Enum):
        S = 2

        def __str__(self):
            return self.name

    assert printed('param phase = ""\nprint phase', params={"phase": Phase.S}) == "S\n"


def test_strings_among_parameters_arrive_whole():
    program = 'param names = ["A", "B"], text = "A"\nprint "<{names[0]}> <{names[1]}> <{text}>"'
    assert printed(program, params={"names": ["x,y", "  "], "text": " a, b"}) == "<x,y> <  > < a, b>\n"
    assert printed(program, params={"text": np.datetime64("2020-02-15", "ns")}).startswith("<A> <B> <2020-02-15T")
    for params in {"names": np.array(["ANMO", "BFO"], "S")}, {"names": ["ANMO", None]}, {"text": ["ANMO", "BFO"]}:
        with pytest.raises(package.Mistake, match="was given"):
            printed(program, params=params)


def test_one_ctrl_c_at_a_terminal_saves_a_restart_point(tessel):
    tessel.write('var u: [0..2000000] f64\niterate k in 0..100000000 {\n u = sin(u) + sum(u) * 1e-9 + 1\n if k == 3 { print "going" }\n}\noutput u\n')
    script = "import signal, tessel; signal.signal(2, signal.default_int_handler); tessel.run('program.tsl', echo=True, processes=1, job='job')"
    python = tessel.start_other(sys.executable, "-uc", script, env=PACKAGE)
    wait_until(lambda: "going" in python.stdout, "the job", 120)
    python.signal(signal.SIGINT)
    assert "KeyboardInterrupt" in python.wait(status=None).stderr
    assert "restart point" in tessel("status", "job").stdout


def test_python_does_not_pass_on_a_second_ctrl_c(tessel):
    """Two that come at one instant merge, so here the command has had its own before Python gets one."""
    command = tessel.write(f"""#!{sys.executable} -u
import signal
heard = {{signal.SIGINT, signal.SIGUSR1}}
signal.pthread_sigmask(signal.SIG_BLOCK, heard)
print("ready")
print(signal.sigwait(heard).name)
open("second", "w").write(signal.sigwait(heard).name)
""", "command")
    command.chmod(0o700)
    script = "import signal, tessel; signal.signal(2, signal.default_int_handler); tessel.run('program.tsl', echo=True)"
    python = tessel.start_other(sys.executable, "-uc", script, env=PACKAGE | {"TESSEL": str(command)})
    wait_until(lambda: "ready" in python.stdout, "the command")
    child, = tessel.processes().keys() - {python.pid}
    os.kill(child, signal.SIGINT)
    wait_until(lambda: "SIGINT" in python.stdout, "the first signal")
    python.process.send_signal(signal.SIGINT)
    python.wait(status=None)
    assert (tessel.directory / "second").read_text() == "SIGUSR1"


def test_a_job_that_was_stopped_can_be_resumed_without_a_name(tessel):
    tessel.write('input x: [0..?] f64\ntunable limit = 1000000000\nvar n = 0.0\niterate k in 0..limit { n += max(x); if k == 200 { print "going" } }\noutput y = x\n')
    script = "import tessel; tessel.run('program.tsl', {'x': [1.0, 2.0]}, processes=2, simulate_machines=2, echo=True, workspace='.')"
    python = tessel.start_other(sys.executable, "-uc", script, env=PACKAGE)
    wait_until(lambda: "going" in python.stdout, "the job", 120)
    job, = tessel.directory.glob("**/tessel-job-*")
    tessel("stop", job)
    command = python.wait(status=1).stderr.splitlines()[-1]
    assert str(job) in command
    tessel.start_other("sh", "-c", command + " --set limit=1").wait()
    assert np.load(job.parent / "y.npy").tolist() == [1, 2]


def test_what_a_cell_writes_to_a_path_stays_a_file(tessel):
    cells = ["%load_ext tessel", "depth = 5", '%%tessel --interpret\nlet m: [0..2] f64 = 7\nwrite m to "results/model.npy"\nwrite m to "depth.npy"',
             "print('depth', depth)"]
    done = tessel.start_other(sys.executable, "-m", "IPython", "--quick", "-c", f"for cell in {cells!r}: get_ipython().run_cell(cell)",
                              env=PACKAGE | {"IPYTHONDIR": str(tessel.directory)}).wait()
    kept, = tessel.directory.glob("tessel-files-*")
    assert np.load(kept / "results/model.npy").tolist() == [7, 7] and kept.name in done.stderr
    assert "depth 5" in done.stdout
