"""Small programs and small arrays must not take all of a machine's memory."""

import pytest

from support import SANITIZED

LEVELS = range(1, 17)
PROGRAMS = {
    "functions of numbers": (
        "fn f0(x: f64) -> f64 = ceil(sin(x) / 4 + 0.5)\n"
        + "".join(f"fn f{k}(x: f64) -> f64 = f{k - 1}(x) + f{k - 1}(x + 1)\n" for k in LEVELS)
        + "print max[i in 0..8](f16(i))",
        65536,
    ),
    "functions that read an array": (
        "var a: [0..8] int border wrap = 1\nfn f0(i: int) -> int { var t = 0; for k in 0..1 { t += a[i + k] }; return t }\n"
        + "".join(f"fn f{k}(i: int) -> int {{ var t = f{k - 1}(i); t += f{k - 1}(i + t); return t }}\n" for k in LEVELS)
        + "print max[i in 0..8](f16(i))",
        65536,
    ),
    "functions of arrays": (
        "region R = [0..8]\nfn f0(inout x: [R] f64) { x += 1 }\n"
        + "".join(f"fn f{k}(inout x: [R] f64) {{ f{k - 1}(x); f{k - 1}(x) }}\n" for k in LEVELS)
        + "var a: [R] f64\nf16(a)\nprint max(a)",
        65536,
    ),
    "a masked store at a stride": (
        "param n = 2000000\nvar comb: [0..n] f64 border 0\n[i in 0..n where 1000 * i < n] comb[1000 * i] = 1\nprint sum(comb)",
        2000,
    ),
    "a masked store between strides": (
        "param n = 2000000\nvar comb: [0..n by 16] f64 border 0\n[i in 0..n where 1000 * i < n and i % 2 == 0] comb[1000 * i] = 1\nprint sum(comb)",
        1000,
    ),
}


@pytest.mark.skipif(SANITIZED, reason="a sanitizer reserves terabytes")
@pytest.mark.parametrize("name", PROGRAMS)
def test_it_fits_in_four_gigabytes(tessel, name):
    text, answer = PROGRAMS[name]
    result = tessel("run", tessel.write(text), "-n", 2, prefix=["prlimit", f"--as={4 << 30}"], timeout=900)
    assert result.stdout == f"{answer}\n"
