"""A build compiles only what has changed, and what is alike only once."""

COUNTING_COMPILER = """#!/bin/sh
for word; do case $word in *.cpp) cat "$word" > "$(mktemp "$SEEN/XXXXXX")";; esac; done
exec g++ "$@" -O0
"""


def build(tessel, text):
    """Gives what the program prints, and the translation units that were compiled for it."""
    compiler, seen = tessel.write(COUNTING_COMPILER, "counting-g++"), tessel.directory / "seen"
    compiler.chmod(0o755)
    seen.mkdir(exist_ok=True)
    environment = {"TESSEL_CXX": str(compiler), "SEEN": str(seen), "TESSEL_CACHE": str(tessel.directory / "cache")}
    printed = tessel("run", tessel.write(text), "-n", 2, env=environment).stdout
    units = [path.read_text() for path in seen.iterdir()]
    for path in seen.iterdir():
        path.unlink()
    return printed, units


def test_a_changed_constant_rebuilds_one_unit(tessel):
    sums = "".join(f"print sum[i in 0..4, j in 0..{n}](i div (j + {n}) * 0 + {n})\n" for n in range(1, 61))
    text = "fn scaled(k: int) -> int { var s = 0; for t in 0..k { s += FACTOR }; return s }\nprint sum[i in 0..4](scaled(i))\n" + sums
    rest = "".join(f"{4 * n * n}\n" for n in range(1, 61))
    printed, units = build(tessel, text.replace("FACTOR", "3"))
    assert printed == "18\n" + rest and len(units) > 1
    printed, units = build(tessel, text.replace("FACTOR", "12345"))
    assert printed == f"{6 * 12345}\n" + rest and len(units) == 1


def test_a_new_statement_rebuilds_only_itself(tessel):
    """It moves every later variable in the frame, and renumbers every later check."""
    sums = "".join(f"print sum[i in 0..4](table[(i * {n}) % rows] div {n} + {n})\n" for n in range(1, 41))
    text = "param rows = 5, last = 4\nvar table: [0..rows] int\nEXTRA\n" + sums + "print sum[i in 0..2](table[i * i * last])\n"
    printed, units = build(tessel, text.replace("EXTRA", ""))
    before = sum(map(len, units))
    edited = text.replace("EXTRA", "var more = (1.5, rows)\nprint more, max[i in 0..3](7 div (i + rows))")
    after, units = build(tessel, edited)
    assert after == "(1.5, 5) 1\n" + printed and 0 < sum(map(len, units)) < before / 10
    environment = {"TESSEL_CXX": str(tessel.directory / "counting-g++"), "TESSEL_CACHE": str(tessel.directory / "cache")}
    failure = tessel("run", tessel.write(edited), "--set", "last=5", env=environment, status=1).stderr
    assert "outside `table`" in failure and "program.tsl:45:" in failure


def test_only_reducers_that_are_alike_are_shared(tessel):
    declared = "reduction {0}(v: int) commutative {{ state {{ t: int }}\naccumulate {{ t += v }}\ncombine(r) {{ t += r.t }}\nfinalize {{ return {1} }} }}\n"
    text = declared.format("own", "t + 1") + declared.format("other", "t + 2")
    printed, units = build(tessel, text + "print own[i in 0..4](i), own[i in 0..5](i), other[i in 0..4](i), own[i in 0..6](i)")
    assert printed == "7 11 8 16\n"
    assert "".join(units).count("namespace reducer") == 2
