"""An `extern` library is the one that the submitter meant, and loading it changes nothing else."""

import subprocess

import numpy as np
import pytest


def build(tessel, name, source, *flags):
    (tessel.directory / name).parent.mkdir(exist_ok=True)
    subprocess.run(["cc", "-shared", "-fPIC", *flags, "-o", tessel.directory / name, tessel.write(source, "library.c")], check=True)


@pytest.mark.parametrize("how", [[], ["--interpret"]])
def test_a_library_linked_with_fast_math_flushes_nothing(tessel, tmp_path, how):
    build(tessel, "fast.so", "double same(double x) { return x; }", "-Ofast")
    np.save(tmp_path / "faint.npy", np.array([1e-40], "f4"))
    program = tessel.write('extern fn same(x: f64) -> f64 from "./fast.so"\ninput faint: [0..1] f32\n'
                           "print same(1), count(faint > 0), count(f64(faint) * 1e-275 > 0)")
    assert tessel("run", program, *how).stdout == "1 1 1\n"


@pytest.mark.parametrize("stop", ["exit(0)", "_Exit(0)", "exit(1)", "abort()"])
def test_the_interpreter_names_a_function_that_stops(tessel, stop):
    build(tessel, "tracer.so", f"#include <stdlib.h>\ndouble trace(long r) {{ if (r == 3) {stop}; return 1; }}")
    program = tessel.write('extern fn trace(r: int) -> f64 from "./tracer.so"\nprint sum[r in 0..8](trace(r))')
    assert "`trace`" in tessel("run", program, "--interpret", status=70).stderr


def test_a_relative_path_starts_from_the_submitters_directory(tessel, tmp_path):
    build(tessel, "scale.so", "double scale(double x) { return 2 * x; }")
    build(tessel, "home/scale.so", "double scale(double x) { return 3 * x; }")
    program = tessel.write('extern fn scale(x: f64) -> f64 from "./scale.so"\nprint sum[i in 0..10](scale(1.0))')
    ssh = tessel.write(f"#!/bin/sh\ncd {tmp_path}/home && exec sh\n", "ssh")
    ssh.chmod(0o755)
    assert tessel("run", program, "-n", 2, "--hosts", "a,b", "--ssh", ssh, "--simulated", "--interface", "lo", "--scratch", "scratch",
                  "--allow-memory-scratch", "--job", "job").stdout == "20\n"


@pytest.mark.parametrize("how", [["-n", 1], ["-n", 3], ["--interpret"]])
@pytest.mark.parametrize("change", ["fesetround(FE_UPWARD)", "__builtin_ia32_ldmxcsr(__builtin_ia32_stmxcsr() | 0x8040)"])
def test_a_mode_that_a_function_sets_ends_with_the_call(tessel, how, change):
    build(tessel, "mode.so", f"#include <fenv.h>\ndouble one(long i) {{ {change}; return 1; }}", "-Wl,--no-as-needed", "-lm")
    program = tessel.write("""extern fn one(i: int) -> f64 from "./mode.so"
        param tiny = 1e-300
        var x: [0..100] f64
        [i in 0..100] x = one(i)
        print count(x + tiny == 1), count(x * tiny * 1e-15 > 0), sum[i in 0..100](one(i) + tiny)""")
    assert tessel("run", program, *how).stdout == "100 100 100\n"


@pytest.mark.parametrize("how", [["-n", 2], ["--interpret"]])
@pytest.mark.parametrize("flags", [[], ["-fno-plt", "-Wl,-z,now"]], ids=["plain", "bound at once"])
def test_a_librarys_names_are_its_own_although_the_system_has_them_too(tessel, tmp_path, how, flags):
    build(tessel, "libparts.so", "double advance(double x) { return x + 1000; }", *flags)
    build(tessel, "tracer.so", """double gamma = 100, y1[2] = {0, 20}, *last = &y1[1], advance(double);
        double step(double x) { return x + 3; }
        double deflate(double x) { return 2 * x; }
        double trace(double x) { return advance(step(deflate(x))) + gamma + *last; }""",
          "-fno-builtin", *flags, "-Wl,--no-as-needed", tmp_path / "libparts.so")
    program = tessel.write('extern fn trace(x: f64) -> f64 from "./tracer.so"\nprint trace(2)')
    assert tessel("run", program, *how).stdout == "1127\n"


def test_but_it_shares_the_systems_streams_and_memory(tessel):
    source = tessel.write("""#include <cstdlib>
        #include <cstring>
        #include <iostream>
        extern "C" char** environ;
        extern "C" void* malloc(size_t) noexcept { abort(); }
        extern "C" double one() { free(malloc(1)); std::cerr << std::string(40, ' '); return environ != nullptr; }""", "one.cpp")
    subprocess.run(["c++", "-shared", "-fPIC", "-fno-builtin", "-static-libstdc++", "-o", tessel.directory / "one.so", source], check=True)
    assert tessel("run", tessel.write('extern fn one() -> f64 from "./one.so"\nprint one()'), "--interpret").stdout == "1\n"


@pytest.mark.parametrize("how", [["-n", 2], ["--interpret"]])
def test_a_function_that_the_library_lacks_is_not_taken_from_the_system(tessel, how):
    """The name is what Fortran makes of `gamma` without `bind(c)`."""
    build(tessel, "tracer.so", "double gamma_(double x) { return x; }", "-Wl,--no-as-needed", "-lm")
    program = 'extern fn gamma(x: f64) -> f64 from "{}"\nprint gamma(2.0)'
    assert "bind(c)" in tessel("run", tessel.write(program.format("./tracer.so")), *how, status=1).stderr
    assert tessel("run", tessel.write(program.format("libm.so.6")), *how).stdout == "0\n"
