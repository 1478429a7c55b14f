"""Programs that one file cannot hold: those that are generated, or spread over folders."""

import pytest

LOOPS = "".join(f"for k{n} in 0..1 {{ " for n in range(48)) + "b += a" + " }" * 48 + "\nprint sum(b)"
REDUCTIONS = "print " + "".join(f"sum[k{n} in 0..1](" for n in range(48)) + "a[k47]" + ")" * 48
CALLS = "fn f0() { b += a }\n" + "".join(f"fn f{n + 1}() {{ f{n}(); f{n}() }}\n" for n in range(30))


@pytest.mark.parametrize("text", [LOOPS, REDUCTIONS, CALLS + "f30()"], ids=["loops", "reductions", "calls"])
def test_deep_nesting_compiles(tessel, text):
    """If each level doubled the work, these would take years."""
    tessel("explain", tessel.write("var a, b: [0..9] f64 = 1\n" + text))


def test_a_function_that_is_too_large_to_write_out_is_called(tessel):
    program = tessel.write("var a, b: [0..9] f64 = 1\n" + CALLS + "f10()\nprint b[8]")
    assert tessel("run", program, "-n", 2).stdout == "1025\n"


def test_imports_start_from_the_real_folder_behind_a_link(tessel):
    for folder in ("project/run", "project/lib", "home/lib"):
        (tessel.directory / folder).mkdir(parents=True)
    tessel.write('import "../lib/model.tsl"\nprint speed', "project/run/main.tsl")
    tessel.write('import "constants.tsl"', "project/lib/model.tsl")
    tessel.write("let speed = 6000", "project/lib/constants.tsl")
    tessel.write("let speed = 1500", "home/lib/constants.tsl")
    (tessel.directory / "home/run").symlink_to("../project/run")
    assert tessel("run", "home/run/main.tsl").stdout == "6000\n"


def test_a_long_chain_of_functions_whose_results_widen(tessel):
    links = (f"fn f{n + 1}(x: f64) {{ if x < 0 {{ return 0 }}; return f{n}(x) }}\n" for n in range(25))
    program = tessel.write("fn f0(x: f64) = x\n" + "".join(links) + "print f25(0.5), f25(-1)")
    assert tessel("run", program).stdout == "0.5 0\n"
