"""A resident job. docs/calling.md's examples, which tests/docs runs, cover the common use from all three languages."""

import os
import signal
import subprocess
import sys

import numpy as np
import pytest
import scipy.sparse as sp

from support import ROOT, TESSEL, wait_until

sys.path.insert(0, str(ROOT / "python"))
import tessel as package  # noqa: E402

PROGRAM = """
param offset = 0.0
record Pick { ray: i32, time: f64 }
region Rows = [0..?]
region Columns = [0..?]
region Grid = [0..4, 0..3, 0..2]
input A: [Rows, Columns] f64
var total: [Grid] f64 = offset
var calls = 0
output rows = size(Rows)

fn forward(x: [Columns] f64) -> [Rows] f64 {
  var y: [Rows] f64
  [i in Rows] y = sum[j in Columns](A[i, j] * x[j])
  return y
}
fn add(x: [Grid] f64, weight: f32 = 1, more: [Grid] f64 = 0) {
  total += weight * x + more
  calls += 1
  print "call {calls}"
  output seen = total
}
fn kept() = total
fn was_called() = calls > 0
fn halve(inout x: [Grid] f64) { x /= 2 }
fn later(pick: Pick, by_: f64[2]) = Pick(pick.ray + 1, pick.time + by_[0] * by_[1])
fn times<R>(picks: [R] Pick) -> [R] f64 = picks.time + picks.ray
fn twice<R, C>(B: [R, C] f64) -> [R, C] f64 = 2 * B
fn layers<R>(stack: [Grid, R] f64) -> [R] f64 = sum[Grid](stack)
fn thin() -> sparse [Rows, Columns] f64 = 3 * A
fn ramp(n: int, x: [0..n] int) = sum[i in 0..n](i * x)
fn blur(x: [0..5, 0..5] f64 border 0) -> [0..5, 0..5] f64 = x + x@(0, 1)
fn checked(x: f64) { assert x > 0, "not positive" }
fn apply(f: fn, x: f64) = f(x)
fn half() = [0..2]
fn for_ever() { print "begun"; iterate while sum(total) >= 0 { total += 1 } }
"""
MATRIX = sp.random(30, 20, 0.2, "csr", random_state=1)
CUBE = np.arange(24.0).reshape(4, 3, 2)


@pytest.fixture(scope="module")
def program(tmp_path_factory):
    path = tmp_path_factory.mktemp('odd "{name}') / "resident.tsl"
    path.write_text(PROGRAM)
    return path


@pytest.fixture(params=[dict(processes=1), dict(processes=3, tiles=7)], ids=str)
def job(program, request):
    with package.Job(program, {"A": MATRIX}, {"offset": 0.5}, echo=False, **request.param) as job:
        yield job


def test_state_lasts_between_calls(job):
    assert job.outputs["rows"] == 30
    job.add(CUBE)
    job.add(np.asfortranarray(CUBE), 0.1, more=CUBE[::-1].astype("i2"))
    assert job.printed == "call 2\n"
    expected = 0.5 + CUBE + (float(np.float32(0.1)) * CUBE + CUBE[::-1])
    np.testing.assert_array_equal(job.kept(), expected)
    np.testing.assert_array_equal(job.outputs["seen"], expected)


def test_an_inout_array_must_hold_its_result(job):
    with pytest.raises(TypeError, match="`x` is inout, but its int64 cannot hold the float64"):
        job.halve(CUBE.astype("i8"))


def test_values_records_and_generic_regions(job):
    pick = job.later({"time": 1.5, "ray": 2}, [2, 3])
    assert pick == (3, 7.5) and job.later(pick, (1, 1)).time == 8.5
    for length in 5, 0, 1, 1000:
        picks = np.rec.fromarrays([np.arange(length), np.full(length, 0.5)], names="ray,time")
        np.testing.assert_array_equal(job.times(picks), np.arange(length) + 0.5)
    assert job.ramp(3, [5, 6, 7]) == 20


def test_a_record_comes_back_whatever_python_thinks_of_its_fields_names():
    with package.Job("""
        record Lame { mu: f64, lambda: f64, _rho: f64 }
        fn guess() = Lame(1, 2, 3)
        fn modulus(rock: Lame) = rock.lambda + 2 * rock.mu
        fn total<R>(rocks: [R] Lame) = sum(rocks.lambda)""", processes=1) as job:
        rock = job.guess()
        assert rock._asdict() == {"mu": 1, "lambda": 2, "_rho": 3}
        assert (job.modulus(rock), job.modulus(rock._replace(mu=5)), job.total([rock, rock])) == (4, 12, 4)


def test_a_generic_region_may_follow_one_of_several_dimensions(job):
    np.testing.assert_array_equal(job.layers(np.ones((4, 3, 2, 5))), np.full(5, 24))


@pytest.mark.parametrize("form", ["csr", "csc", "coo", "lil", "dense"])
def test_matrices_go_in_and_out(job, form):
    other = sp.random(30, 20, 0.1, random_state=2)
    given = other.toarray() if form == "dense" else other.asformat(form)
    np.testing.assert_array_equal(job.twice(given), 2 * other.toarray())
    x = np.arange(20.0)
    np.testing.assert_allclose(job.forward(x), MATRIX @ x)
    job.replace(A=given)
    np.testing.assert_allclose(job.forward(x), other @ x)
    assert sp.issparse(job.thin()) and (job.thin() != 3 * other).nnz == 0
    np.testing.assert_array_equal(job.blur(sp.eye(5).asformat(form) if form != "dense" else np.eye(5)), np.eye(5) + np.eye(5, k=-1))


def test_a_call_that_does_not_fit_is_refused_and_changes_nothing(job):
    for call, said in [
            (lambda: job.add(CUBE.T), r"`x`.*expected the shape \(4, 3, 2\)"),
            (lambda: job.add(CUBE, more=CUBE * 1j), "`more`.*holds exactly"),
            (lambda: job.add(), "needs the argument `x`"),
            (lambda: job.add(CUBE, weigth=2), "no parameter `weigth`"),
            (lambda: job.ramp(2.5, [1, 2]), "`n`"),
            (lambda: job.call("solve"), "no function or input `solve`"),
            (lambda: job.apply(1.0), "`f` is not a number or an array"),
            (lambda: job.half(), "is a region"),
            (lambda: job.replace(A=MATRIX.T), "transposed")]:
        with pytest.raises(package.Mistake, match=said):
            call()
    np.testing.assert_array_equal(job.kept(), np.full((4, 3, 2), 0.5))
    np.testing.assert_allclose(job.forward(np.ones(20)), MATRIX @ np.ones(20))


def test_a_failure_in_a_call_ends_the_job(job):
    with pytest.raises(package.Mistake, match="not positive") as failure:
        job.checked(-1)
    assert PROGRAM.splitlines()[failure.value.line - 1].startswith("fn checked")
    with pytest.raises(package.Mistake, match="has ended"):
        job.kept()


def test_an_input_that_is_half_replaced_is_never_used(program):
    with package.Job(program, {"A": np.ones((3, 2))}) as job:
        with pytest.raises(package.Mistake, match="holds exactly"):
            job.replace(A=np.array([[2, 2], [2, 2], [2, 2j]]))
        assert not job.is_running


@pytest.mark.parametrize("inputs, options, said", [
    ({"A": MATRIX, "B": MATRIX}, {}, "no input `B`"), ({}, {}, "`A` is missing"), ({"A": CUBE}, {}, "expected 2 dimensions"),
    ({"A": MATRIX}, {"hosts": "a,b"}, "no option --hosts")])
def test_a_job_that_cannot_start_says_why(program, inputs, options, said):
    with pytest.raises(package.Mistake, match=said):
        package.Job(program, inputs, **options)


def test_the_bits_depend_on_the_tiles_alone(program):
    matrix, x = sp.random(3000, 2000, 0.05, "csr", random_state=3), np.random.default_rng(0).normal(size=2000)
    answers = set()
    for processes in 1, 2, 4:
        with package.Job(program, {"A": matrix}, processes=processes, tiles=4) as job:
            answers |= {job.forward(x).tobytes(), job.forward(x).tobytes()}
    assert len(answers) == 1


@pytest.mark.parametrize("dtype", ["f8", "f4", "c16", "i8"])
def test_a_matrix_as_a_linear_operator(dtype):
    matrix = (MATRIX * 100).astype("i8").astype(dtype) * (1 + 2j if dtype == "c16" else 1)
    operator = package.operator(matrix, processes=2)
    assert operator.shape == matrix.shape
    np.testing.assert_array_equal(operator @ np.eye(20), matrix.toarray())
    np.testing.assert_array_equal(operator.H @ np.ones(30), matrix.conj().T @ np.ones(30))
    np.testing.assert_allclose(operator @ np.full(20, 0.1), matrix @ np.full(20, 0.1), rtol=1e-6)


def start_python(tessel, program, script):
    opening = f"import os, time, numpy as np, tessel\njob = tessel.Job({str(program)!r}, {{'A': np.ones((2, 2))}}, processes=2)\n"
    python = tessel.start_other(sys.executable, "-u", "-c", opening + script, env={"PYTHONPATH": str(ROOT / "python")})
    wait_until(lambda: "begun" in python.stdout or python.process.poll() is not None, "the call")
    return python


@pytest.mark.parametrize("script", ["job.for_ever()", "print('begun'); time.sleep(300)"])
def test_no_process_outlives_a_python_that_is_killed(tessel, program, script):
    python = start_python(tessel, program, script)
    assert "tessel-worker" in tessel.processes().values()
    os.kill(python.pid, signal.SIGKILL)
    wait_until(lambda: not tessel.processes(), "the workers to end")


def test_nor_one_that_is_killed_while_the_kernels_are_compiled(tessel, tmp_path):
    compiler = tessel.write("#!/bin/sh\nexec sleep 600\n", "slow-g++")
    compiler.chmod(0o755)
    python = tessel.start_other(sys.executable, "-c", "import tessel; tessel.Job('print 1')", env={
        "PYTHONPATH": str(ROOT / "python"), "TESSEL_CXX": str(compiler), "TESSEL_CACHE": str(tmp_path / "cache"), "TMPDIR": str(tmp_path)})
    wait_until(lambda: "sleep" in tessel.processes().values(), "the compiler")
    os.kill(python.pid, signal.SIGKILL)
    wait_until(lambda: not tessel.processes(), "the compiler to end")


def test_nor_one_that_forks_and_never_closes_the_job(tessel, program):
    script = "if os.fork() == 0: raise SystemExit\nos.wait()\nprint(job.forward([1, 2]))"
    assert start_python(tessel, program, script).wait().stdout == "[3. 3.]\n"
    assert not tessel.processes()


@pytest.mark.parametrize("waiting, then", [("job.for_ever()", "False"), ("print('begun'); time.sleep(300)", "[3. 3.]")])
def test_ctrl_c_ends_a_call_but_not_an_idle_job(tessel, program, waiting, then):
    python = start_python(tessel, program, f"try: {waiting}\nexcept KeyboardInterrupt: print(job.is_running and job.forward([1, 2]))")
    python.signal(signal.SIGINT)
    assert python.wait().stdout == f"begun\n{then}\n"
    assert not tessel.processes()


@pytest.mark.parametrize("exception", [KeyboardInterrupt, MemoryError])
def test_a_job_does_not_go_on_with_half_of_its_inputs_replaced(exception):
    class FailsOnceTheFirstIsReplaced:
        def __array__(self):
            if job.first() == 1:
                raise exception
            return np.ones(2)

    with package.Job("input a, b: [0..2] f64\nfn first() = a[0]", {"a": [0, 0], "b": [0, 0]}, processes=1) as job:
        with pytest.raises(exception):
            job.replace(a=[1, 1], b=FailsOnceTheFirstIsReplaced())
        assert not job.is_running


def test_ctrl_c_ends_a_call_whose_inout_arrays_are_being_filled():
    class Interrupted(np.ndarray):
        def __setitem__(self, *_):
            raise KeyboardInterrupt

    with package.Job("fn step(inout x: [0..2] f64) { x += 1 }", processes=1) as job:
        with pytest.raises(KeyboardInterrupt):
            job.step(np.zeros(2).view(Interrupted))
        assert not job.is_running


def test_a_lost_worker_is_an_exception(tessel, program):
    python = start_python(tessel, program, "job.for_ever()")
    os.kill(max(pid for pid, name in tessel.processes().items() if name == "tessel-worker"), signal.SIGKILL)
    assert "TryLater: tessel: worker" in python.wait(1).stderr
    assert not tessel.processes()


FORTRAN = """
program orders
  use tessel
  type(tessel_job) :: job
  real(8) :: cube(4, 3, 2), back(4, 3, 2), matrix(2, 3), wrong(3, 4, 2)
  integer :: i, status, whole(24)
  logical :: was_called
  cube = reshape([(i, i = 1, 24)], shape(cube))
  job = tessel_new()
  call tessel_put_sparse(job, "A", tessel_csr, 2, 3, [1, 3, 4], [3, 1, 2, -7], [1d0, 2d0, 4d0, 9d0, 9d0])  ! With room to spare.
  call tessel_start(job, "PROGRAM", "  -n 2 --set offset=100")
  call tessel_put(job, "x", cube)
  call tessel_put(job, "weight", 2)
  call tessel_call(job, "add")
  call tessel_get(job, "seen", back)
  print *, all(back == 100 + 2 * cube)
  call tessel_get(job, "seen", wrong, status)
  print *, status, index(tessel_message(job), "does not fit") > 0
  call tessel_get(job, "seen", whole, status)
  print *, status
  call tessel_call(job, "thin")
  call tessel_get(job, "return", matrix)
  print *, nint(matrix)
  call tessel_call(job, "was_called")
  call tessel_get(job, "return", was_called)
  print *, was_called
  call tessel_call(job, "missing")
end program
"""


def test_fortran_keeps_its_order_of_indices_and_hears_of_mistakes(tessel):
    prefix = TESSEL.parents[1]
    source = tessel.write(FORTRAN.replace("PROGRAM", tessel.write(PROGRAM).name), "orders.f90")
    subprocess.run(["gfortran", "-std=f2018", "-Wall", "-Werror", "-fcheck=all", prefix / "include/tessel.f90", source, "-L", prefix / "lib",
                    f"-Wl,-rpath,{prefix}/lib", "-ltessel"], cwd=tessel.directory, check=True)
    result = tessel.start_other("./a.out").wait(1)
    assert result.stdout.split() == "call 1 T 1 T 1 6 0 0 12 3 0 T".split() and "no function or input `missing`" in result.stderr
    wait_until(lambda: not tessel.processes(), "the workers to end")


def run_caller(tessel, compiler, name, source, *more):
    prefix = TESSEL.parents[1]
    tessel.write("""
        fn same<R>(x: [R] f64) = x
        fn dense<R, C>(A: [R, C] f64) -> [R, C] f64 = A
        fn whole<R>(x: [R] int) = x
        record Place { x: f64, y: f64 }
        fn place() = Place(1, 2)
        record Pick { ray: i32, time: f64 }
        fn latest<R>(picks: [R] Pick) = max(picks.time)""", "same.tsl")
    subprocess.run([compiler, "-Wall", "-Werror", "-I", prefix / "include", *more, tessel.write(source, name), "-L", prefix / "lib",
                    f"-Wl,-rpath,{prefix}/lib", "-ltessel"], cwd=tessel.directory, check=True)
    return tessel.start_other("./a.out").wait().stdout.split()


def test_fortran_may_pass_a_section_under_an_associated_name(tessel):
    assert run_caller(tessel, "gfortran", "sections.f90", """
        program sections
          use tessel
          type(tessel_job) :: job
          real(8) :: m(2, 3), back(2, 3), square(3, 3)
          integer :: i, places(2, 3)
          m = reshape([(i, i = 1, 6)], shape(m))
          places = reshape([1, 3, 2, 2, 3, 1], shape(places))
          back = 0
          job = tessel_new()
          call tessel_start(job, "same.tsl", "-n 1")
          associate (row => m(2, :), result => back(1, :), rows => places(1, :), columns => places(2, :))
            call tessel_put(job, "x", row)
            call tessel_call(job, "same")
            call tessel_get(job, "return", result)
            call tessel_put_sparse(job, "A", tessel_coo, 3, 3, rows, columns, row)
          end associate
          call tessel_call(job, "dense")
          call tessel_get(job, "return", square)
          print *, nint(back), nint(square)
          call tessel_free(job)
        end program
        """, TESSEL.parents[1] / "include/tessel.f90") == "2 0 4 0 6 0  0 0 6 0 4 0 2 0 0".split()


def test_fortran_may_pass_an_empty_array_whatever_its_bounds(tessel):
    assert run_caller(tessel, "gfortran", "empty.f90", """
        program empty
          use tessel
          type(tessel_job) :: job
          real(8), allocatable :: usual(:), reversed(:)
          integer :: statuses(2)
          allocate(usual(1:0), reversed(5:2))
          job = tessel_new()
          call tessel_start(job, "same.tsl", "-n 1")
          call tessel_put(job, "x", usual, statuses(1))
          call tessel_put(job, "x", reversed, statuses(2))
          print *, statuses
          call tessel_free(job)
        end program
        """, TESSEL.parents[1] / "include/tessel.f90") == ["0", "0"]


def test_fortran_may_pass_an_empty_expression_and_any_bounds(tessel):
    assert run_caller(tessel, "gfortran", "bounds.f90", """
        program bounds
          use tessel
          type(tessel_job) :: job
          real(8) :: t(-4:-1) = [1, 2, 3, 4]
          real(8), pointer :: back(:)
          integer :: n = -5
          allocate(back(-4:-1))
          job = tessel_new()
          call tessel_start(job, "same.tsl", "-n 1")
          call tessel_put(job, "x", [real(8) ::])
          call tessel_put(job, "x", t(:n) * 2)
          call tessel_put(job, "x", pack(t, t < 0))
          call tessel_call(job, "same")
          call tessel_get(job, "return", t(-3:n))
          call tessel_put(job, "x", t)
          call tessel_call(job, "same")
          call tessel_get(job, "return", back)
          print *, nint(back)
          call tessel_free(job)
        end program
        """, TESSEL.parents[1] / "include/tessel.f90") == ["1", "2", "3", "4"]


def test_fortran_is_refused_an_array_of_assumed_size(tessel):
    calls = [(verb, bounds) for verb in ("put", "get") for bounds in ("4", "*", "0:*", "-4:*", "2, *")]
    source = tessel.write("".join(f"""
        subroutine old_style_{i}(job, x)
          use tessel
          type(tessel_job) :: job
          real(8) :: x({bounds})
          call tessel_{verb}(job, "x", x)
        end subroutine""" for i, (verb, bounds) in enumerate(calls)), "assumed.f90")
    result = subprocess.run(["gfortran", "-fsyntax-only", TESSEL.parents[1] / "include/tessel.f90", source],
                            cwd=tessel.directory, capture_output=True, text=True)
    assert result.stderr.count("Error: ") == sum("*" in bounds for _, bounds in calls), result.stderr


def test_what_c_is_refused_changes_nothing(tessel):
    assert run_caller(tessel, "gcc", "refused.c", r"""
        #include <stdint.h>
        #include <stdio.h>
        #include <tessel.h>
        #define TWO(array, type) (tessel_array){array, type, 1, {2}}
        int main(void) {
          double large[] = {1, 1e300}, wide[] = {7, 7}, values[] = {2, 3}, others[] = {8, 9}, square[4];
          int64_t odd[] = {1, 9007199254740993}, places[] = {0, 1};
          float narrow[] = {7, 7};
          int32_t small[] = {7, 7};
          tessel_job* job = tessel_new();
          tessel_start(job, "same.tsl", (const char*[]){"-n", "1", NULL});
          tessel_put(job, "x", &TWO(large, TESSEL_F64));
          tessel_call(job, "same");
          printf("%d ", tessel_get(job, "return", &TWO(narrow, TESSEL_F32)));
          tessel_put(job, "x", &TWO(odd, TESSEL_I64));
          tessel_call(job, "whole");
          printf("%d ", tessel_get(job, "return", &TWO(wide, TESSEL_F64)));
          printf("%d ", tessel_get(job, "return", &TWO(small, TESSEL_I32)));
          printf("%g %g %d\n", narrow[0], wide[0], small[0]);

          tessel_sparse matrix = {TESSEL_COO, 2, 2, TWO(values, TESSEL_F64), TWO(places, TESSEL_I64), TWO(places, TESSEL_I64)};
          tessel_put_sparse(job, "A", &matrix);
          matrix.values.data = others;
          matrix.columns.data = NULL;
          printf("%d ", tessel_put_sparse(job, "A", &matrix));
          tessel_call(job, "dense");
          tessel_get(job, "return", &(tessel_array){square, TESSEL_F64, 2, {2, 2}});
          printf("%g %g\n", square[0], square[3]);
          tessel_free(job);
        }
        """) == "1 1 1 7 7 7  1 2 3".split()


def test_c_does_not_get_a_record_as_one_with_other_fields(tessel):
    assert run_caller(tessel, "gcc", "records.c", r"""
        #include <stdio.h>
        #include <tessel.h>
        int main(void) {
          const char* const descriptions[] = {"[('y', '<f8'), ('x', '<f8')]", "[('x', '<i8'), ('y', '<i8')]", "[('x','f8'),('y','f8')]", NULL};
          tessel_job* job = tessel_new();
          tessel_start(job, "same.tsl", (const char*[]){"-n", "1", NULL});
          tessel_call(job, "place");
          for (int i = 0; i < 4; ++i) {
            double fields[2] = {0};
            const int status = tessel_get(job, "return", &(tessel_array){fields, TESSEL_OTHER, .item_bytes = 16, .description = descriptions[i]});
            printf("%d %g ", status, fields[1]);
          }
          tessel_free(job);
        }
        """) == "1 0  1 0  0 2  0 2".split()


def test_cs_records_are_not_read_without_their_padding(tessel):
    assert run_caller(tessel, "gcc", "padded.c", r"""
        #include <stdio.h>
        #include <tessel.h>
        int main(void) {
          const char* const descriptions[] = {"[('ray', '<i4'), ('time', '<f8')]", "[('ray', '<i4'), ('', '|V4'), ('time', '<f8')]"};
          struct { int32_t ray; double time; } picks[] = {{1, 2.5}, {2, 7.5}};
          tessel_job* job = tessel_new();
          tessel_start(job, "same.tsl", (const char*[]){"-n", "1", NULL});
          for (int i = 0; i < 2; ++i) {
            double time = 0;
            tessel_put(job, "picks", &(tessel_array){picks, TESSEL_OTHER, 1, {2}, .item_bytes = sizeof *picks, .description = descriptions[i]});
            const int status = tessel_call(job, "latest") || tessel_get(job, "return", &(tessel_array){&time, TESSEL_F64});
            printf("%d %g ", status, time);
          }
          tessel_free(job);
        }
        """) == "1 0  0 7.5".split()


def test_a_caller_may_have_closed_its_standard_output(tessel):
    assert run_caller(tessel, "gcc", "closed.c", r"""
        #include <stdio.h>
        #include <tessel.h>
        #include <unistd.h>
        int main(void) {
          const int kept = dup(1);
          close(1);
          tessel_job* job = tessel_new();
          const int started = tessel_start(job, "same.tsl", (const char*[]){"-n", "1", NULL});
          const int is_taken = write(1, "a line that goes nowhere\n", 25) > 0;
          dprintf(kept, "%d %d %d\n", started, is_taken, is_taken || tessel_call(job, "place"));
          tessel_free(job);
        }
        """) == "0 0 0".split()


def test_c_never_gets_another_calls_result(tessel):
    assert run_caller(tessel, "gcc", "stale.c", r"""
        #include <stdio.h>
        #include <sys/wait.h>
        #include <tessel.h>
        #include <unistd.h>
        int main(void) {
          double x;
          const tessel_array into = {&x, TESSEL_F64};
          tessel_job* job = tessel_new();
          tessel_start(job, "same.tsl", (const char*[]){"-n", "1", NULL});
          tessel_call(job, "place");
          if (fork() == 0) _exit(tessel_get(job, "return.x", &into));  // The parent's next call would change it.
          int child;
          while (wait(&child) < 0) {}
          printf("%d ", WEXITSTATUS(child));
          tessel_stop(job);
          printf("%d ", tessel_get(job, "return.x", &into));
          printf("%d ", tessel_call(job, "whole"));
          printf("%d\n", tessel_get(job, "return.x", &into));
          tessel_free(job);
        }
        """) == "1 0 1 1".split()


def test_the_coefficient_of_a_stencil_is_dense_however_it_comes(tessel):
    program = tessel.write("""region X = [0..40]
fn spread(c: [X, X] f64) -> [X, X] f64 {
  var u: [X, X] f64 border 0
  for t in 0..2 { u = c + u@(1, 0) }
  return u
}""")
    c = np.eye(40)
    with package.Job(program, processes=2) as job:
        for given in c, sp.csr_matrix(c):
            result = job.spread(given)
            assert isinstance(result, np.ndarray) and np.array_equal(result, c + np.eye(40, k=1))
