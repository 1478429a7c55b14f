"""A caller gets exactly this call's results, a refused call changes nothing, and nothing written is thrown away."""

import collections
import contextlib
import copy
import gc
import math
import os
import shutil
import signal
import sys

import netCDF4
import numpy as np
import pytest

from support import ROOT, TESSEL, wait_until

sys.path.insert(0, str(ROOT / "python"))
import tessel as package  # noqa: E402

PACKAGE = {"PYTHONPATH": str(ROOT / "python"), "TESSEL": str(TESSEL)}
STRANGER = 65534


@pytest.fixture(autouse=True)
def own_directory(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


def test_an_output_leaves_the_input_of_its_name_alone():
    program = "input m: [0..?] f64\nm += 1\noutput m"
    np.save("start.npy", np.zeros(4))
    assert package.run(program, {"m": "start.npy"})["m"].tolist() == [1] * 4
    assert package.run(program, {"m": np.ones(2)})["m"].tolist() == [2] * 2
    with package.Job(program, {"m": "start.npy"}) as job:
        assert job.outputs["m"].tolist() == [1] * 4
    assert not np.load("start.npy").any()


def test_every_written_file_is_returned_or_kept():
    program = 'var m: [0..3, 0..4] f64 = 7\nwrite m to "m.h5"\nwrite m to "steps/0.npy"\nwrite m to "../m.sgy"\n'
    with pytest.warns(UserWarning, match="kept in"):
        result = package.run(program)
    assert result["steps/0"].sum() == 84
    assert sorted(result.files) == ["../m.sgy", "m.h5"] and all(path.exists() for path in result.files.values())
    with pytest.warns(UserWarning), pytest.raises(package.Mistake) as failure:
        package.run(program + "assert false")
    assert failure.value.outputs["steps/0"].sum() == 84 and failure.value.files["m.h5"].exists()


def test_kept_files_of_one_name_do_not_replace_each_other():
    with pytest.warns(UserWarning, match="kept in"):
        files = package.run('write 1 to "m.bin:int64"\nwrite 2 to "../m.bin:int64"', interpret=True).files
    assert {name: np.fromfile(path, int).tolist() for name, path in files.items()} == {"m.bin": [1], "../m.bin": [2]}


@pytest.mark.parametrize("interpret", [False, True])
def test_an_earlier_calls_outputs_are_not_returned(interpret):
    program = "param scale = 1.0\nvar B: [0..2, 0..2] f64 = scale\noutput B\n"
    package.run(program + "output old = 1", job="job", sparse=["B"], interpret=interpret)
    result = package.run(program, params={"scale": 5}, job="job", interpret=interpret)
    assert list(result) == ["B"] and result["B"].sum() == 20


def test_a_job_remembers_its_inputs_and_can_be_repeated():
    program = "input x: [0..?] f64\nprint sum(x)\nvar m = x\niterate k in 0..60 { m += 1 }\noutput m"
    for _ in range(2):
        package.run(program, {"x": np.ones(3)}, job="alone")
    options = dict(inputs={"x": "x.npy"}, processes=2, simulate_machines=2, job="job")
    np.save("x.npy", np.ones(3))
    package.run(program, **options)
    np.save("x.npy", np.full(3, 5.0))
    with pytest.raises(package.TryLater, match="has changed"):
        package.run(program, **options)


def test_a_failure_is_raised_where_sigchld_is_ignored(tessel):
    script = ("import signal, tessel; signal.signal(signal.SIGCHLD, signal.SIG_IGN)\n"
              "print(tessel.run('output m = 2')['m']); tessel.run('output m = 1\\nassert false')")
    done = tessel.start_other(sys.executable, "-c", script, env=PACKAGE).wait(status=1)
    assert "2" in done.stdout and "Mistake" in done.stderr


def test_a_record_parameter_is_matched_by_names():
    program = "record Point { x: f64, z: f64 }\nparam source: Point\nprint source.x, source.z"
    for source in collections.namedtuple("Point", "z x")(x=100, z=5), {"z": 5, "x": 100}, (100, 5):
        assert package.run(program, params={"source": source}, interpret=True).printed == "100 5\n"
    with pytest.raises(package.Mistake):
        package.run(program, params={"source": {"y": 5, "x": 100}}, interpret=True)


def test_masks_are_kept_in_lists_and_values():
    rows = [np.ma.masked_greater([1.0, 9.97e36], 1e30), np.ma.masked_greater([2.0, 3.0], 1e30)]
    assert package.run("input d: [0..?, 0..?, 0..?] f64\noutput m = nanmean(d)", {"d": [rows]})["m"] == 2
    with package.Job("fn twice(x: f64) -> f64 = 2 * x\n") as job:
        assert math.isnan(job.twice(rows[0][1]))


def test_a_netcdf_variable_keeps_its_mask(tmp_path):
    with netCDF4.Dataset(tmp_path / "v.nc", "w") as file:
        file.createDimension("n", 3)
        variable = file.createVariable("v", "f4", ("n",))
        variable[:2] = 1, 3
        for shape, given in ("0..?", variable), ("0..?, 0..?", [variable, variable]), ("0..?, 0..?", collections.deque([variable[:]])):
            assert package.run(f"input d: [{shape}] f64\noutput m = nanmean(d)", {"d": given}, interpret=True)["m"] == 2


def test_records_in_lists_are_matched_by_name():
    point = collections.namedtuple("Point", "z x")
    record = "record Point { x: f64, z: f64 }\n"
    for rows in [[point(z=1, x=2.5), point(z=3, x=4)]], [[{"z": 1, "x": 2.5}, {"x": 4, "z": 3}]]:
        assert package.run(record + "input p: [0..?, 0..?] Point\noutput x = p.x", {"p": rows}, interpret=True)["x"].tolist() == [[2.5, 4]]
    with package.Job(record + "fn total(p: [0..2] Point) = sum(p.x)\nfn first(p: Point[2]) = p[0].x\nfn same(p: (Point, Point)) = p") as job:
        points = [point(z=1, x=2), point(z=3, x=4)]
        assert (job.total(points), job.first(points)) == (6, 2)
        assert job.same(tuple(points)) == ((2, 1), (4, 3))
        with pytest.raises(TypeError, match="record"):
            job.total([points[0], (1, 2)])


def test_a_record_after_a_plain_tuple_is_not_matched_by_position():
    point = collections.namedtuple("Point", "z x")
    with pytest.raises(TypeError, match="record"):
        package.run("record Point { x: f64, z: f64 }\ninput p: [0..?] Point\noutput p", {"p": [(1, 2), point(z=3, x=4)]}, interpret=True)


def test_named_tuples_are_rows_where_plain_numbers_are_declared():
    point = collections.namedtuple("Point", "z x")
    points = [point(1, 2.5), point(3, 4)]
    for declared, given in ("[0..?, 0..2] f64", points), ("[0..?] f64[2]", points), ("[0..2] f64", points[0]):
        np.testing.assert_array_equal(package.run(f"input p: {declared}\noutput p", {"p": given}, interpret=True)["p"], given)
    with package.Job("""record Point { x: f64, z: f64 }
                        input stations: [0..?, 0..2] f64
                        fn named(p: [0..2] Point) = sum(p.x)
                        fn plain(shift: f64[2], p: [0..2, 0..2] f64) = shift[0] + sum(p * stations)""", {"stations": points}) as job:
        assert (job.named(points), job.plain(points[1], points)) == (6.5, 35.25)
        job.replace(stations=[point(1, 1)] * 2)
        assert job.plain(points[1], points) == 13.5


def test_the_integers_of_a_list_are_not_rounded():
    run = lambda element, given: package.run(f"input t: [0..?] {element}\noutput t", {"t": given}, interpret=True)["t"].tolist()
    for given in [2**60 + 1, 0.0], [np.uint64(2**60 + 1), -1], [np.int64(2**60 + 1), np.array(1.0)]:
        with pytest.raises(TypeError, match="integers"):
            run("int", given)
    assert run("int", [2**60 + 1, 0]) == [2**60 + 1, 0] and run("f64", [2**60, 1e300, math.inf]) == [2**60, 1e300, math.inf]


def test_an_inout_value_that_is_given_as_an_array_is_changed():
    with package.Job("fn move(inout place: f64[3], inout steps: int) { place[1] += 2; steps += 1 }") as job:
        place, steps = np.ones(3), np.array(0)
        job.move(place, steps)
        assert (place.tolist(), steps) == ([1, 3, 1], 1)
        job.move([0, 0, 0], 5)
        assert job.outputs["steps"] == 6


def test_the_magic_finds_imported_and_continued_parameters(tessel):
    settings = tessel.write("param damping = 1.0\n", "settings.tsl")
    cells = ["%load_ext tessel", "damping, steps = 5.0, 7",
             f'%%tessel --interpret\nimport "{settings}"\nparam dt = 0.5 *\n  0.01, steps = 1\nprint "got", damping, steps']
    done = tessel.start_other(sys.executable, "-m", "IPython", "--quick", "-c", f"for cell in {cells!r}: get_ipython().run_cell(cell)",
                              env=PACKAGE | {"IPYTHONDIR": str(tessel.directory)}).wait()
    assert "got 5 7" in done.stdout


def test_a_job_that_its_command_has_left_is_stopped_before_its_directory_goes(tessel):
    """At a second Ctrl-C, the command leaves at once."""
    tessel.write('var u: [0..100] f64\niterate k in 0..1000000000 { u += 1; if k == 100 { print "going" } }\nprint sum(u)')
    script = 'import tessel; tessel.run("program.tsl", processes=2, simulate_machines=2, echo=True, workspace=".")'
    python = tessel.start_other(sys.executable, "-uc", script, env=PACKAGE)
    wait_until(lambda: "going" in python.stdout, "the job")
    os.kill(int(open(f"/proc/{python.pid}/task/{python.pid}/children").read()), signal.SIGKILL)
    python.wait(status=1)
    wait_until(lambda: not tessel.processes(), "the job to stop")


@pytest.mark.skipif(os.geteuid() != 0, reason="giving files away needs root")
@pytest.mark.parametrize("planted, script", [
    ("build/bin", "import tessel; tessel.check('print 1\\n')"),
    ("bin", "import ctypes; c = ctypes.CDLL('alice/libtessel.so'); c.tessel_new.restype = ctypes.c_void_p\n"
            "assert c.tessel_start(ctypes.c_void_p(c.tessel_new()), b'program.tsl', None) == 0")])
def test_a_strangers_command_beside_a_copy_is_not_run(tessel, tmp_path, planted, script):
    shutil.copytree(ROOT / "python/tessel", "alice/tessel")
    shutil.copy(TESSEL.parents[1] / "lib/libtessel.so", "alice")
    tessel.write("fn one() = 1\n")
    os.makedirs(planted)
    tessel.write("#!/bin/sh\ntouch marker\n", f"{planted}/tessel").chmod(0o755)
    os.chown(planted, STRANGER, STRANGER)
    shutil.copy(f"{planted}/tessel", ".")  # Nor one in the working directory, which an empty entry of PATH means.
    tessel.start_other("env", "-u", "TESSEL", sys.executable, "-c", script,
                       env={"PYTHONPATH": "alice", "PATH": f":{TESSEL.parent}:{os.environ['PATH']}"}).wait()
    assert not os.path.exists("marker")


def test_a_jobs_directory_that_was_open_to_a_group_is_not_written_through_links(tmp_path):
    (tmp_path / "job/python").mkdir(parents=True)
    (tmp_path / "job/python").chmod(0o775)
    (tmp_path / "thesis").write_text("five years")
    for name in "program.tsl", ".m.npy":
        (tmp_path / "job/python" / name).symlink_to(tmp_path / "thesis")
    assert package.run("input m: [0..?] f64\noutput m", {"m": [1.0]}, job="job")["m"].tolist() == [1]
    assert (tmp_path / "thesis").read_bytes() == b"five years" and not (tmp_path / "job/python").stat().st_mode & 0o022


@pytest.mark.skipif(os.geteuid() != 0, reason="giving files away needs root")
def test_a_strangers_folder_for_the_outputs_is_refused():
    os.makedirs("job/outputs")
    os.chown("job/outputs", STRANGER, STRANGER)
    with pytest.raises(package.Mistake, match="another user"):
        package.run("output m = [1, 2]\n", job="job")


@pytest.mark.skipif(os.geteuid() != 0, reason="giving files away needs root")
@pytest.mark.parametrize("way", ["his", "mine"])
def test_nothing_is_saved_through_a_strangers_link_above_the_job(way):
    os.mkdir("papers")
    os.symlink("papers", "his")
    os.symlink("his", "mine")
    os.lchown("his", STRANGER, STRANGER)
    with pytest.raises(package.Mistake, match="another user"):
        package.run("input m: [0..?] f64\noutput m", {"m": [1.0]}, job=f"{way}/job")
    assert os.listdir("papers") == []


def test_no_input_is_replaced_unless_all_fit():
    program = "input a: [0..2] f64\ninput b: [0..2] f64\nfn total() = sum(a + b)"
    with package.Job(program, {"a": [1, 1], "b": [1, 1]}, processes=2) as job:
        for misfit in {"b": [1, 2, 3]}, {"c": [1, 2]}, {"b": ["x", "y"]}:
            with pytest.raises(package.Mistake):
                job.replace(a=[5, 5], **misfit)
            assert job.total() == 4
        job.replace(a=[5, 5], b=[2, 2])
        assert job.total() == 14


def test_an_operator_neither_changes_nor_wraps_its_vector():
    with package.Job("""fn scale(inout x: [0..2] f64) -> [0..2] f64 { x *= 2; return x }
                        fn same(x: [0..2] i32) -> [0..2] i32 = x""") as job:
        vector = np.ones(2)
        assert (job.operator("scale") @ vector).tolist() == [2, 2] and vector.tolist() == [1, 1]
        assert (job.operator("same") @ np.array([3, 4])).tolist() == [3, 4]
        with pytest.raises(package.Mistake, match="holds exactly"):
            job.operator("same") @ np.array([2**32 + 1, 0])


def test_inout_arrays_are_checked_before_the_call():
    with package.Job("""record Pick { ray: int, time: f64 }
                        var calls = 0
                        fn tally(inout hits: [0..4] int) { hits += 3000000000; calls += 1 }
                        fn kick(inout vx: [0..4] f64, inout vz: [0..4] f64) { vx += 1; vz += 10; calls += 1 }
                        fn delay(inout picks: [0..2] Pick) { [0..2] picks.time += 0.5 }
                        fn calls_made() = calls""") as job:
        both = np.zeros(8)
        for name, *arguments in [("tally", np.zeros(4, "i4")), ("tally", np.zeros(4)), ("kick", np.zeros(4, int), both[:4]),
                                 ("kick", np.zeros(4, "f4"), both[:4]), ("kick", both[:4], both[3:7])]:
            with pytest.raises(TypeError, match="inout"):
                job.call(name, *arguments)
        assert job.calls_made() == 0
        job.kick(both[::2], both[1::2])
        assert both.sum() == 44
        picks = np.array([(1.0, 7), (2.0, 8)], [("time", "f8"), ("ray", "i8")])
        job.delay(picks)
        assert picks.tolist() == [(1.5, 7), (2.5, 8)]


def test_defaults_mean_what_they_do_in_a_call():
    with package.Job("""let weights: [0..4] f64 = 3
                        let scale = 2.0
                        region Part = [0..9]
                        fn misfit(r: [0..4] f64, weights: [0..4] f64 = weights, scale: f64 = scale) = scale * sum(weights * r * r)
                        fn cells(Part: region = [0..3], n: int = size(Part)) = n""", processes=2) as job:
        assert job.misfit(np.ones(4)) == 24 and job.misfit(np.ones(4), np.ones(4), 1) == 4
        assert job.cells() == 3


KEPT = """region R = [0..3]
var model, b, c, d: [R] f64
var ring: [R] f64 border wrap
[i in R] ring = i
var none: sparse [R] f64
fn make() -> [R] f64 border 7 = 1
let made = make()
fn total() = sum(model)
"""


def test_an_inout_default_is_changed_itself():
    with package.Job(KEPT + """fn step(inout u: [R] f64 = model, inout v: [R] f64 = b, by_: f64 = size(u)) { u += by_; v += 1 }
                               fn many(inout model: [R] f64 = model, inout x: [R] f64 = b, inout y: [R] f64 = c, inout z: [R] f64 = d) { model += 1 }
                               fn twice(inout u: [R] f64 = model) { u += model }""", processes=2) as job:
        own = np.zeros(3)
        job.step()
        assert (job.total(), job.outputs["u"].tolist()) == (9, [3, 3, 3])
        job.step(own)
        assert (job.total(), own.tolist(), job.outputs["v"].tolist()) == (9, [3, 3, 3], [2, 2, 2])
        job.step(v=own, by_=1)
        job.many()
        job.twice(own)
        assert (job.total(), own.tolist()) == (15, [9, 9, 9])
        for call, said in (lambda: job.many(x=own), "pass `model` to `many` too"), (job.twice, "another name"), (lambda: job.step(v=np.zeros(2)), "shape"):
            with pytest.raises(package.Mistake, match=said):
                call()
        assert job.total() == 15


def test_a_default_keeps_its_border_and_the_word_sparse():
    with package.Job(KEPT + """fn shifted(a: [R] f64 = ring, ring: [R] f64 = a@1) = sum[R](a@2 * ring)
                               fn scaled(a: [R] f64 = none, k: f64 = inf) = sum(a * k)
                               fn edges(x: [R] f64 border 5, y: [R] f64 = x, a: [R] f64 = made, b: [R] f64 = make()) = sum[R](y@3 + a@3 + b@3)
                               fn any_length<S>(x: [S] f64, a: [S] f64 = ring) = sum[S](x * a@1)""", processes=2) as job:
        assert (job.shifted(), job.shifted(ring=[1, 0, 0]), job.edges([0, 0, 0]), job.any_length([1, 0, 0])) == (2, 2, 57, 1)
        assert (job.scaled(), job.scaled([1, 2, 3], 2)) == (0, 12)


def test_a_later_default_sees_an_array_as_the_call_made_it():
    with package.Job(KEPT + """var big: [R] i32 border 0 = 2000000000
                               var calls = 0
                               fn next() -> [R] f64 border 7 { calls += 1; return ring + calls }
                               fn nothing() -> sparse [R] f64 = 0
                               fn once(a: [R] f64 = next(), b: [R] f64 = next() * 2, k: f64 = sum[R](a@1)) = k + 100 * sum[R](b - a@3) + 1000 * calls
                               fn wide(a: [R] f64 = big, k: f64 = sum(a * a)) = k + sum[R](a@3)
                               fn edged(a: [R] f64 border 3 = ring, k: f64 = sum[R](a@1)) = k
                               fn scaled(a: [R] f64 = nothing(), k: f64 = sum(a * inf)) = k + sum(a * inf)""", processes=2) as job:
        assert (job.once(), job.wide(), job.edged(), job.scaled()) == (12 - 300 + 2000, 1.2e19, 6, 0)


def test_an_index_may_be_named_like_an_array_and_its_default():
    with package.Job(KEPT + """fn bare(a: [R] f64 = ring, k: f64 = sum[ring in R](a * a + ring)) = k
                               fn masked(a: [R] f64 = ring, k: f64 = sum[(ring, j) in [R, R] where ring == j](a[ring + 1] * j) + sum(ring)) = k
                               fn own(inout a: [R] f64 = ring, k: f64 = sum[a in 0..size(a) - 1](ring[a + 1] * 2)) = k""", processes=2) as job:
        assert (job.bare(), job.masked(), job.own(), job.bare([1, 1, 1])) == (8, 5, 6, 6)


def test_a_call_may_give_some_of_many_arrays_whose_defaults_have_borders():
    with package.Job(KEPT + "fn f(w: [R] f64 = ring, x: [R] f64 = ring, y: [R] f64 = ring, z: [R] f64 = ring) = sum[R](w + x@1 + y + z)") as job:
        assert job.f([1, 1, 1]) == 12


def test_a_converted_default_keeps_its_border_and_the_word_sparse_for_later_ones():
    with package.Job(KEPT + """var counts: [R] i32 border 5 = 1
                               var hits: sparse [R] i32
                               fn edged(a: [R] f64 = counts, b: [R] f64 = a, k: f64 = sum[R](a@1)) = k + sum[R](b@2)
                               fn scaled(a: [R] f64 = hits, k: f64 = sum(a * inf)) = k""", processes=2) as job:
        assert (job.edged(), job.scaled()) == (7 + 11, 0) and math.isnan(job.scaled([0, 0, 0]))


CHANGED = KEPT + """var counts: [R] i32 border 0 = 1
fn bump() -> f64 { counts += 1; ring += 1; model += 1; return 0 }
"""


def test_a_default_is_converted_before_a_later_one_changes_it():
    with package.Job(CHANGED + "fn f(a: [R] f64 = counts, b: [R] f64 border 3 = ring, t: f64 = bump()) = sum[R](a@1 + b@1)") as job:
        assert job.f() == 2 + 6


def test_a_default_that_is_not_converted_shows_what_a_later_one_changes():
    with package.Job(CHANGED + "fn f(a: [R] f64 = model, t: f64 = bump()) = sum(a)") as job:
        assert job.f() == 3


@pytest.mark.parametrize("signature, body, given", [
    ("a: [R] f64 = model, t: f64 = bump()", "sum(a) + t", "t = 5"),
    ("a: [R] f64 border wrap = ring, t: f64 = bump()", "sum[R](a@1)", "t = 5"),
    ("a: [R] f64 = model, c: [R] f64 = a, t: f64 = bump() + sum(c)", "sum(a) + 10 * sum(c) + 100 * t", "a = 7"),
    ("a: [R] f64 = model, c: [R] f64 = bump() + ring", "sum(a * c)", "c = 7"),
    ("k: f64 = sum(model), j: f64 = model[1], t: f64 = bump()", "k + 10 * j", "j = 2"),
    ("k: int = calls, j: int = next(), l: int = next() + k", "k + 10 * j + 100 * l", "j = 2"),
    ("a: [R] f64 = model, g: fn = bump, t: f64 = g()", "sum(a)", "a = 7"),
])
def test_a_call_from_outside_gives_what_the_programs_own_does(signature, body, given):
    program = CHANGED + f"""var calls = 0
                            fn next() -> int {{ calls += 1; return calls }}
                            fn f({signature}) = {body}
                            fn bare() = f()
                            fn with_one() = f({given})"""
    name, value = given.split(" = ")
    argument = np.full(3, float(value)) if name in "ac" else int(value)
    with package.Job(program, processes=1) as own, package.Job(program, processes=1) as outside:
        assert [outside.f(), outside.f(**{name: argument}), outside.f()] == [own.bare(), own.with_one(), own.bare()]


def test_a_refused_call_computes_no_default():
    with package.Job(CHANGED + "fn f(t: f64 = bump(), x: [R] f64 = 0) = t") as job:
        with pytest.raises(package.Mistake, match="shape"):
            job.f(x=np.zeros(2))
        assert job.total() == 0


def test_an_index_may_be_named_like_a_parameter_that_is_a_default():
    with package.Job(KEPT + "fn f(ring: [R] f64 border 4 = ring + 10, a: [R] f64 = ring, k: f64 = sum[ring in R](a)) = k") as job:
        assert job.f() == 33


def test_a_given_input_takes_the_place_of_its_file():
    np.save("times.npy", np.ones(4))
    program = 'input t: [0..?] f64 from "times.npy"\nfn total() = sum(t)'
    with package.Job(program, {"t": np.full(3, 5.0)}) as given, package.Job(program) as plain:
        assert (given.total(), plain.total()) == (15, 4)


def test_no_misfit_argument_ends_the_job():
    with package.Job("fn spacing(cells: int, width: int = 1000 div cells) = width\nfn total(n: int, x: [0..n] f64) = sum(x)") as job:
        for name, *arguments in [("spacing", 0.5), ("total", 10**13, np.ones(3)), ("total", 1e300, np.ones(3))]:
            with pytest.raises(package.Mistake):
                job.call(name, *arguments)
        assert (job.spacing(10), job.total(3, np.ones(3))) == (100, 3)


def test_a_copy_of_a_job_outlives_the_original():
    job = copy.copy(package.Job("fn one() = 1\n"))
    gc.collect()
    with job:
        assert job.one() == 1


def test_a_path_through_a_link_and_up_means_what_it_does_to_numpy(tmp_path):
    (tmp_path / "survey/latest").mkdir(parents=True)
    (tmp_path / "link").symlink_to("survey/latest")
    np.save(tmp_path / "survey/x.npy", [1.0])
    np.save(tmp_path / "x.npy", [2.0])
    program, inputs = "input x: [0..1] f64\noutput y = x", {"x": tmp_path / "link/../x.npy"}
    assert package.run(program, inputs, processes=1)["y"] == 1
    with package.Job(program, inputs, processes=1) as job:
        assert job.outputs["y"] == 1


def test_an_output_that_does_not_fit_in_memory_is_kept_as_a_file(monkeypatch):
    def lack_memory(path):
        raise MemoryError

    with monkeypatch.context() as patch, pytest.warns(UserWarning, match="kept in"):
        patch.setattr(np, "load", lack_memory)
        result = package.run("var m: [0..3] f64 = 7\noutput m", processes=1)
    assert np.load(result.files["m.npy"]).tolist() == [7] * 3


@pytest.mark.parametrize("path, failing", [("m.npy", "numpy.load"), ("m.sgy", "shutil.move"), ("../../m.npy", None)])
def test_what_could_not_be_rescued_stays_where_it_was_written(tmp_path, monkeypatch, path, failing):
    def interrupt(*_):
        raise KeyboardInterrupt

    if failing:
        monkeypatch.setattr(failing, interrupt)
    with pytest.warns(UserWarning, match="could not be returned"), contextlib.suppress(KeyboardInterrupt):
        package.run(f'var m: [0..3] f64 = 7\nwrite m to "{path}"', processes=1, workspace=tmp_path)
    assert len(list(tmp_path.rglob("m.*"))) == 1


def test_an_output_may_have_the_name_of_an_inout_parameter():
    program = """fn step(inout x: [0..3] f64, inout n: int) {
          output x = 10 * x
          output n = 10 * n
          x += 1
          n += 1
        }"""
    x, n = np.arange(3.0), np.array([4])
    with package.Job(program, processes=2) as job:
        job.step(x, n.reshape(()))
        assert (x.tolist(), job.outputs["x"].tolist()) == ([1, 2, 3], [0, 10, 20])
        assert (n.tolist(), job.outputs["n"].tolist()) == ([5], [40])


def test_a_resident_job_is_given_the_inputs_of_imported_files(tmp_path):
    (tmp_path / "deep.tsl").write_text('region Line = [0..?]\ninput a: [Line] f64\ninput b: [Line] f64 from "absent.npy"')
    (tmp_path / "near.tsl").write_text('import "deep.tsl"\ninput c: [Line] f64\nfn theirs() = sum(c)')
    (tmp_path / "main.tsl").write_text('import "near.tsl"\nvar c: [Line] f64 = 7\nfn sums() = (sum(a), sum(b), sum(c), theirs())')
    with package.Job("main.tsl", {"a": np.ones(3), "b": np.full(3, 2), "c": np.full(3, 3)}, processes=2) as job:
        assert tuple(job.sums()) == (3, 6, 21, 9)
        job.replace(a=np.full(3, 4))
        job.call("b", b=np.full(3, 5))
        with pytest.raises(package.Mistake, match="another file declares that name too"):
            job.replace(c=np.zeros(3))
        assert tuple(job.sums()) == (12, 15, 21, 9)


def test_the_inputs_of_a_job_are_synced_before_it_starts(tmp_path, monkeypatch):
    synced, seen, call = [], [], package.running.call
    monkeypatch.setattr(os, "fsync", lambda file: synced.append(os.fstat(file).st_ino))
    monkeypatch.setattr(package.running, "call", lambda *arguments: seen.extend(synced) or call(*arguments))
    package.run("input x: [0..2] f64\noutput x", {"x": np.ones(2)}, processes=1, job="job")
    assert seen == [(tmp_path / name).stat().st_ino for name in ("job/python/x.npy", "job/python", "job")]


@pytest.mark.parametrize("function, arguments, expected", [
    ("f(x: [0..(n)] f64, b: int = n, n: int = 3) = 10 * b + n", {"x": [1, 1, 1]}, 93),
    ("f(r: region = [0..n], n: int = 4, x: [r] f64 = n) = sum(x)", {}, 36),
    ("f(x: [0..m] f64, n: int, m: int = n) = m", {"x": [1, 1], "n": 2}, 2),
    ("f(x: [r] f64, n: int, r: region = [0..n]) = sum(x)", {"x": [1, 1], "n": 2}, 2),
    ("f(k: int = size(Line), Line: region = [0..2]) = 10 * k + size(Line)", {}, 52),
    ("f(a: int = max(1, 2), max: int = 5, b: int = max[i in 0..2](i + max)) = 10 * a + b", {}, 26),
    ("f(x: [region_of(x)] f64 = x) = sum(x)\nvar x: [Line] f64 = 2", {}, 10),
    ("f(x: f64, g: fn = twice, y: f64 = g(x)) = y\nfn twice(x: f64) = 2 * x", {"x": 4}, 8),
])
def test_a_default_sees_only_the_parameters_before_it(function, arguments, expected):
    with package.Job(f"let n = 9\nregion Line = [0..5]\nfn {function}", processes=1) as job:
        assert job.f(**arguments) == expected


def test_an_outputs_name_is_not_cut_short():
    with pytest.raises(package.Mistake, match="too long to hand to the caller"):
        package.Job(f"output {'a' * 127}b = 1", processes=1)
