"""Scans, reductions along dimensions and stores that run as one loop. tests/random/test_bands.py checks their bits."""

import pytest

from support import SANITIZED, events_in

HEAD = """param n = 3000, m = 4000, a = -1, b = -1
region R = [0..n]; region C = [0..m]
var r: [R] int
"""
LOW = {"TESSEL_LOW_THRESHOLDS": "1"}


@pytest.mark.parametrize(("statements", "printed"), [
    ("var s, h: [R, C] int; [i in R, j in C] { s = scan sum[j](1); h = scan max[j](s) }; [i in R] r = max[j in C](h[i, j] + s[i, j])", 8000),
    ("var s: [R, C] int border 0; [i in R, j in C] s = scan sum[j](1); [i in R] r = max[j in C](s[i, j] - s[i, j - m div 100])", 40),
    ("var e: [R, C] int; [i in R, j in C] e = (i + j) % 2; [i in R] r = sum[j in C](e[i, j]); [i in R] r = max[j in C](e[i, j] * r[i])", 2000),
    ("var s: [R, C] int; var no: [R, C] bool; [i in R, j in C] s = scan count[i](not no); [i in R] r = max[j in C](s[i, j]) - i", 1),
])
def test_a_temporary_is_only_one_band_long(tessel, statements, printed):
    """Each would take 96 MB."""
    program = tessel.write(f"{HEAD}{statements}\nprint max(r)\n")
    assert "is only one band long" in tessel("explain", program).stdout
    processes = 1 if "count[i]" in statements else 2
    assert tessel("run", program, "-n", processes, "--events", "events").stdout == f"{printed}\n"
    assert SANITIZED or events_in(tessel.directory / "events", "finished")[0]["peak_memory_bytes"] < 40e6


def test_the_first_statement_is_blamed_even_if_the_second_fails_in_an_earlier_band(tessel):
    program = tessel.write(HEAD + """var s: [R, C] int
[i in R, j in C] s = scan sum[j](1 div (i - a))
[i in R] r = sum[j in C](s[i, j] div (i - b))
print sum(r)
""")
    for a, b, line in [(90, 2, 5), (-1, 2, 6), (2, 90, 5)]:
        sizes = [f"--set={setting}" for setting in ("n=100", "m=30", f"a={a}", f"b={b}")]
        errors = {tessel("run", program, *sizes, "-n", 2, *more, env=LOW, status=1).stderr for more in ([], ["--no-fusion"], ["--threads", 2])}
        assert len(errors) == 1 and f"program.tsl:{line}:" in errors.pop()


def test_later_sweeps_wait_for_the_results_of_one_that_ran_by_itself(tessel):
    """Tiles cut the rows, so the loop can begin only at the second reduction."""
    program = tessel.write("""region R = [0..5]; region C = [0..13]
var a: [R, C] int
[i in R, j in C] a = random_int(0, (i, j), 20)
iterate step in 0..3 {
  var s, u: [R, C] int border 0; var l: [R] int
  [i in R, j in C] s = scan sum[j](a[i, j] % 7)
  [i in R] l = sum[j in C where s[i, j - 1] % 3 != 0](a[i, j]) % 41
  [i in R, j in C] u = scan sum[i](s[i, j] % 7)
  [i in R, j in C] a = (u[i, j] - sum[j](u[i, 11] + 0 * a[i, j]) + max(l[i], s[i, 2])) % 23
}
print a
""")
    assert tessel("run", program, "-n", 3, env=LOW).stdout == tessel("run", program, "--interpret").stdout
