"""Neither threads nor optimisations take the memory that a program's arrays need."""

import pytest

from support import SANITIZED, events_in

pytestmark = pytest.mark.skipif(SANITIZED, reason="a sanitizer has its own use for memory")


@pytest.mark.parametrize("limits", ["--as", "--data", "--stack=8388608 --as"])
def test_stacks_leave_a_limited_address_space_to_the_arrays(tessel, limits):
    program = tessel.write("""
        print sum[i in 0..10_000_000](i % 2)
        region R = [0..150_000_000]
        var a: dense [R] int
        [i in R] a = i % 2
        a[4] = 1
        print sum(a)""")
    done = tessel("run", program, "-n", 1, "--threads", 8, prefix=["prlimit", *f"{limits}=6000000000".split()])
    assert done.stdout == "5000000\n75000001\n"


@pytest.mark.parametrize("limits", ["--data=1000000000", "--data=4000000000", "--stack=8388608 --as=3000000000"])
def test_every_thread_has_a_large_stack_in_a_limited_address_space(tessel, limits):
    program = tessel.write("""
        fn weigh(seed: int) -> int {
          var table: int[3000000]
          for i in 0..3000000 { table[i] = i * seed }
          return table[seed * 1000]
        }
        var a: [0..1_000_000] int
        [i in 0..1_000_000] a = if i % 50_000 == 0 then weigh(i div 50_000) else 1
        print sum(a)""")
    done = tessel("run", program, "-n", 1, "--threads", 4, prefix=["prlimit", *limits.split()])
    assert int(done.stdout) == 999_980 + sum(1000 * seed**2 for seed in range(20))


def test_so_has_a_call_with_over_a_gigabyte_of_values(tessel):
    program = tessel.write("""param k = 5
        fn last(n: int) -> int {
          var u, v: int[70_000_000]
          for i in 0..n { u[1000 * i] = i; v[999 * i] = u[500 * i] }
          return u[1000 * (n - 1)] + v[999 * (n - 1)]
        }
        print last(k)""")
    assert tessel("run", program, "-n", 1, prefix=["prlimit", "--as=12000000000"]).stdout == "6\n"


@pytest.mark.parametrize("formula", ["0.{n}1 * i", "sqrt({n}.5 + i)"])
def test_a_blocks_loop_keeps_no_array_for_each_formula(tessel, formula):
    steps = "; ".join(f"u = 0.5 * u + ({formula.format(n=n)})" for n in range(12))
    program = tessel.write(f"""
        param n = 2_000_000
        var a: [0..n] f64
        iterate k in 0..2 {{
          [i in 0..n] {{
            var u: f64
            for t in 0..40 {{ {steps} }}
            a += u
          }}
        }}
        print a[7], a[99]""")
    printed = tessel("run", program, "-n", 1, "--events", "events").stdout
    assert printed == tessel("run", program, "--interpret", "--set", "n=100").stdout
    assert events_in(tessel.directory / "events", "finished")[-1]["peak_memory_bytes"] < 8 * 16e6
