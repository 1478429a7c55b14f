"""A program's own error is the first in its order, is reported once, and stops all effects."""

import pytest

from support import SANITIZED

CREWS = [("-n", 1), ("-n", 5), ("-n", 2, "--tiles", 9, "--threads", 3)]


def fail(tessel, text, *options):
    result = tessel("run", tessel.write(text), "--output", "out", *options, status=1)
    assert result.stderr.count("error[") == 1, result.stderr
    return result


@pytest.mark.parametrize("crew", CREWS, ids=str)
def test_the_lowest_index_is_reported_whatever_the_order_of_blocks(tessel, crew):
    text = """
    region Grid = [0..20, 0..600, 0..130]
    var a: [Grid] int
    [(x, y, z) in Grid] a = int((x == 2 and y == 590) or (x == 3 and y == 1) or x == 19)
    print "{sum(a)}"
    [(x, y, z) in Grid where z > 6] a = 1 div (1 - a)
    print "{sum(a)}"
    """
    assert "at index (2, 590, 7)" in fail(tessel, text, *crew).stderr


@pytest.mark.parametrize("crew", CREWS, ids=str)
@pytest.mark.parametrize("effect", ['print "late"', 'write b to "late.npy"', 'assert k < 3, "late"'])
def test_nothing_follows_a_fault_that_one_process_found(tessel, crew, effect):
    text = f"""
    var a, b: [0..1000] int
    iterate k in 0..9 {{
      [i in 0..1000] a += 7 div (i + 1000 * k - 3990)
      if k >= 3 {{ {effect} }}
    }}
    output a
    """
    result = fail(tessel, text, *crew)
    assert "at index 990" in result.stderr
    assert "late" not in result.stdout + result.stderr
    assert not list(tessel.directory.glob("out/*"))


def test_an_earlier_fault_beats_a_lower_index(tessel):
    text = """
    var a: [0..1000] int
    iterate k in 0..2 { [i in 0..1000] a += 7 div (i - (if k == 0 then 999 else 0)) }
    output a
    """
    assert "at index 999" in fail(tessel, text, "-n", 4).stderr


def test_endless_recursion_is_an_error(tessel):
    text = """
    fn descend(inout a: [0..4] int, depth: int) { a += 1; if depth >= 0 { descend(a, depth + 1) } }
    var a: [0..4] int
    descend(a, 0)
    print "{sum(a)}"
    """
    assert "calls are nested more than" in fail(tessel, text, "-n", 2).stderr


def test_a_job_that_cannot_fit_is_refused_before_its_first_iteration(tessel):
    text = """
    var small: [0..10] f64
    var vast: [0..1000000, 0..1000000, 0..100] f64
    iterate k in 0..3 { small += 1; print "{sum(small)}" }
    [(x, y, z) in region_of(vast)] vast = x + y + z
    output vast
    """
    result = fail(tessel, text, "-n", 2)
    assert "`vast`" in result.stderr and "800 TB" in result.stderr
    assert result.stdout == ""


def test_small_arrays_may_be_larger_than_an_ordinary_stack(tessel):
    text = """
    fn weigh(seed: int) -> int {
      var table: int[3000000]
      for i in 0..3000000 { table[i] = i * seed }
      return table[seed * 1000]
    }
    print "{sum[i in 0..4](weigh(i))}"
    """
    assert tessel("run", tessel.write(text), "-n", 2).stdout == "14000\n"


@pytest.mark.parametrize("length, status", [(400_000_000, 1), (180_000_000, 75)], ids=["foreseen", "unforeseen"])
@pytest.mark.skipif(SANITIZED, reason="a sanitizer cannot start under the limit")
def test_running_out_of_memory_under_ulimit_names_the_arrays(tessel, length, status):
    text = f"var a, b: [0..{length}] f64\n[i in 0..{length}] {{ a = i; b = -i }}\noutput a, b"
    result = tessel("run", tessel.write(text), prefix=["prlimit", "--as=3000000000"], status=status)
    assert "program.tsl:" in result.stderr and "`a` over" in result.stderr and "ulimit" in result.stderr


@pytest.mark.parametrize("how", [[], ["--interpret"]], ids=str)
@pytest.mark.parametrize("statement", ["a[500, 20] = 0", "print a[500, 20]", "a[1, 1] = 1 div a[0, 0]; print sum(a)"])
def test_a_statement_on_one_element_has_no_index_of_its_own(tessel, statement, how):
    assert "at index" not in fail(tessel, f"var a: [0..4, 0..4] int\n{statement}", *how).stderr


def test_an_expression_that_is_read_outside_is_said_to_have_no_border(tessel):
    program = tessel.write("var x: [0..5] f64 border 0\nfn slope<R>(a: [R] f64) = a@1 - a\nprint slope(2 * x)")
    message = tessel("run", program, status=1).stderr
    assert "outside `a`" in message and "an expression has no border" in message
