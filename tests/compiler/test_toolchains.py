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
    assert " -S " in calls and "fast-math" not in calls


def test_tessel_cxx_comes_first(tessel):
    assert run_with(tessel, "", CXX="no-such-compiler", TESSEL_CXX="g++").stdout == "10\n"


def test_a_cxx_that_would_round_differently_is_passed_over(tessel):
    assert run_with(tessel, 'case "$*" in *-dM*) exec g++ -D__INTEL_LLVM_COMPILER "$@" ;; esac; exit 1', CXX="{}").stdout == "10\n"


@pytest.mark.parametrize("present", ["as", "ld"])
def test_a_missing_assembler_or_linker_is_no_bug_in_tessel(tessel, present):
    (tessel.directory / present).symlink_to(f"/usr/bin/{present}")
    said = run_with(tessel, f'PATH={tessel.directory} exec /usr/bin/g++ "$@"', status=1, TESSEL_CXX="{}").stderr
    assert "install binutils" in said and "bug" not in said
