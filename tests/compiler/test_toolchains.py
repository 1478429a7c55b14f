"""Which compiler builds the kernels, and what is said if a part of it is missing."""

import pytest


def run_with(tessel, script, status=0, **settings):
    tessel.write(f"#!/bin/sh\n{script}\n", "wrapper").chmod(0o755)
    tessel.environment.pop("TESSEL_CXX", None)
    settings = {name: value.format(tessel.directory / "wrapper") for name, value in settings.items()}
    return tessel("run", tessel.write("print sum[i in 0..5](i)"), env={"TESSEL_CACHE": f"{tessel.directory}/cache", **settings}, status=status)


def test_cxx_is_obeyed_without_its_options(tessel):
    assert run_with(tessel, f'echo "$@" >> {tessel.directory}/calls; exec "$@"', CXX="{} g++ -ffast-math").stdout == "10\n"
    calls = (tessel.directory / "calls").read_text()
    assert " -S " in calls and "-ffast-math" not in calls


def test_tessel_cxx_comes_first(tessel):
    assert run_with(tessel, "", CXX="no-such-compiler", TESSEL_CXX="g++").stdout == "10\n"


def test_a_cxx_that_would_round_differently_is_passed_over(tessel):
    assert run_with(tessel, 'case "$*" in *-dM*) exec g++ -D__INTEL_LLVM_COMPILER "$@" ;; esac; exit 1', CXX="{}").stdout == "10\n"


@pytest.mark.parametrize("present", ["as", "ld"])
def test_a_missing_assembler_or_linker_is_no_bug_in_tessel(tessel, present):
    (tessel.directory / present).symlink_to(f"/usr/bin/{present}")
    said = run_with(tessel, f'PATH={tessel.directory} exec /usr/bin/g++ "$@"', status=1, TESSEL_CXX="{}").stderr
    assert "install binutils" in said and "bug" not in said


INEXACT = """param big = 1e17
var x: [0..64] f64
[i in 0..64] x = i + 0.25
print sum((x + big) - big)"""


def test_a_compiler_that_defaults_to_fast_math_gives_exact_results(tessel):
    compiler = tessel.write('#!/bin/sh\nexec g++ -ffast-math "$@"\n', "site-c++")
    compiler.chmod(0o755)
    settings = {"TESSEL_CXX": str(compiler), "TESSEL_CACHE": f"{tessel.directory}/cache"}
    assert tessel("run", tessel.write(INEXACT), env=settings).stdout == tessel("run", "program.tsl", "--interpret").stdout


@pytest.mark.parametrize("option", ["-ffast-math", "-ffinite-math-only", "-freciprocal-math", "-fno-signed-zeros",
                                    "-funsafe-math-optimizations"])
def test_one_that_insists_on_it_is_refused_and_caches_nothing(tessel, option):
    said = run_with(tessel, f'exec g++ "$@" {option}', status=1, TESSEL_CXX="{}").stderr
    assert "would change the program's results" in said and not list(tessel.directory.glob("cache/**/*o"))


@pytest.mark.parametrize("report", ["fatal error: error writing to a.s: No space left on device",
                                    "g++: fatal error: Killed signal terminated program cc1plus",
                                    "cc1plus: out of memory allocating 65536 bytes"])
def test_a_compiler_that_lacks_room_is_no_bug_in_tessel(tessel, report):
    script = f'case "$*" in *" -S "*) echo "{report}" >&2; exit 1 ;; esac; exec g++ "$@"'
    assert report in run_with(tessel, script, status=75, TESSEL_CXX="{}").stderr


def test_flags_that_a_failure_only_quotes_are_not_dropped(tessel):
    script = 'case "$*" in *" -S "*-fdump-tree-vect*) echo "failed: $*"; exit 1 ;; esac; exec g++ "$@"'
    assert "could not build the kernels" in run_with(tessel, script, status=70, TESSEL_CXX="{}", TMPDIR=str(tessel.directory)).stderr


def test_a_caller_may_ignore_sigchld(tessel):
    compiler = tessel.write('#!/bin/sh\ncase "$*" in *-fno-tree-pre*) echo unknown: -fno-tree-pre; exit 1 ;; esac\nexec g++ "$@"\n', "other")
    compiler.chmod(0o755)
    settings = {"TESSEL_CXX": str(compiler), "TESSEL_CACHE": f"{tessel.directory}/cache"}
    assert tessel("run", tessel.write("print sum[i in 0..5](i)"), env=settings, prefix=["env", "--ignore-signal=CHLD"]).stdout == "10\n"
