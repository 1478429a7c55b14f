"""Compiled callers with the options and limits that sites give them."""
import os

import pytest

from support import TESSEL

PREFIX = TESSEL.parents[1]


def build(tessel, compiler, name, source, *options):
    module = [PREFIX / "include/tessel.f90"] * (compiler == "gfortran")
    tessel.start_other(compiler, *options, f"-I{PREFIX}/include", *module, tessel.write(source, name),
                       f"-L{PREFIX}/lib", f"-Wl,-rpath,{PREFIX}/lib", "-ltessel").wait()


def fortran(declarations, statements, options="-n 2"):
    return f"""
        use tessel
        type(tessel_job) :: job
        {declarations}
        job = tessel_new()
        call tessel_start(job, "program.tsl", "{options}")
        {statements}
        call tessel_free(job)
        end"""


@pytest.mark.parametrize("power, expected", [(45, "1 7"), (-60, "0 0")])
def test_a_caller_that_traps_floating_point_exceptions_gets_a_status(tessel, power, expected):
    tessel.write(f"fn misfit() -> f64 = 1e{power}")
    build(tessel, "gfortran", "main.f90", fortran("real :: misfit = 7\ninteger :: status", """
        call tessel_call(job, "misfit")
        call tessel_get(job, "return", misfit, status)
        print *, status, int(misfit)"""), "-ffpe-trap=invalid,zero,overflow,underflow")
    assert tessel.start_other("./a.out").wait().stdout.split() == expected.split()


def test_an_argument_beyond_the_limit_on_file_size_is_refused_and_the_caller_lives(tessel):
    build(tessel, "cc", "main.c", """
        #include <stdio.h>
        #include <stdlib.h>
        #include <tessel.h>
        int main(void) {
          tessel_job* job = tessel_new();
          const int large = tessel_put(job, "x", &(tessel_array){calloc(200000, 8), TESSEL_F64, 1, {200000}});
          printf("%d %s\\n", large == TESSEL_TROUBLE, tessel_message(job));
          return tessel_put_number(job, "x", 1);
        }""")
    said = tessel.start_other("prlimit", "--core=0", "--fsize=1000000", "./a.out").wait().stdout
    assert said.startswith("1 ") and "ulimit -f" in said


@pytest.mark.parametrize("starts, options", [("integer", ["-fdefault-integer-8"]), ("integer(8)", [])])
def test_fortran_puts_a_matrix_with_long_integers(tessel, starts, options):
    tessel.write("fn total<R, C>(A: [R, C] f64) -> f64 = sum[i in R, j in C](A[i, j] * (10 * i + j + 1))")
    build(tessel, "gfortran", "main.f90", fortran(f"{starts} :: starts(3) = [1, 2, 4]\nreal :: total", """
        call tessel_put_sparse(job, "A", tessel_csr, 2, 3, starts, [3, 1, 2], [1.0, 2.0, 4.0])
        call tessel_call(job, "total")
        call tessel_get(job, "return", total)
        print *, nint(total)"""), *options)
    assert tessel.start_other("./a.out").wait().stdout.split() == ["73"]


@pytest.mark.skipif(len(os.sched_getaffinity(0)) < 2, reason="needs two cores")
def test_a_caller_whose_threads_are_bound_leaves_the_job_all_its_cores(tessel):
    tessel.write("fn one() = 1")
    build(tessel, "cc", "main.c", """
        #define _GNU_SOURCE
        #include <omp.h>
        #include <sched.h>
        #include <stdio.h>
        #include <tessel.h>
        #include <unistd.h>
        static int cores_of(int pid) {
          cpu_set_t cores;
          sched_getaffinity(pid, sizeof cores, &cores);
          return CPU_COUNT(&cores);
        }
        int main(void) {
          const int before = omp_get_max_threads() ? cores_of(0) : 0;
          tessel_job* job = tessel_new();
          if (tessel_start(job, "program.tsl", (const char*[]){"-n", "1", NULL})) return 1;
          char path[99];
          int server;
          sprintf(path, "/proc/self/task/%d/children", getpid());
          if (fscanf(fopen(path, "r"), "%d", &server) != 1) return 1;
          printf("%d %d %d", before, cores_of(0), cores_of(server));
          tessel_free(job);
        }""", "-fopenmp")
    run = tessel.start_other("./a.out", env={"OMP_PROC_BIND": "true", "TESSEL_PIN": "0"})
    assert run.wait().stdout.split() == ["1", "1", str(len(os.sched_getaffinity(0)))]
