"""Every `tessel` block of the reference manual is a program that prints what its `//>` comments say."""

import re

import pytest

from support import ROOT

MANUAL = (ROOT / "docs" / "language.md").read_text()
EXAMPLES = [
    pytest.param(match[1], id=f"line{MANUAL.count(chr(10), 0, match.start()) + 1}")
    for match in re.finditer(r"```tessel\n(.*?)```", MANUAL, re.S)
]


@pytest.mark.parametrize("how", [["--interpret"], ["-n", "3"]], ids=["interpreted", "compiled"])
@pytest.mark.parametrize("program", EXAMPLES)
def test_example_prints_what_it_says(tessel, program, how):
    expected = re.findall(r"//> (.*)", program)
    assert expected
    result = tessel("run", tessel.write(program), "--input", ".", "--output", ".", *how)
    assert result.stdout.splitlines() == expected


def test_every_function_and_reduction_is_listed():
    builtins = "".join(path.read_text() for path in (ROOT / "src/front/check").glob("*_builtins.cpp"))
    names = set(re.findall(r'rules\["(\w+)"\]', builtins))
    for group in re.findall(r"const B f :\s+{(.*?)}", builtins, re.S):
        names |= set(re.findall(r"B::(\w+)", group))
    names |= set(re.findall(r"^reduction (\w+)", (ROOT / "stdlib" / "reductions.tsl").read_text(), re.M))
    names |= set(re.findall(r"^fn (\w+)", (ROOT / "stdlib" / "math.tsl").read_text(), re.M))
    quoted = set(re.findall(r"\w+", " ".join(re.findall(r"`([^`\n]+)`", MANUAL))))
    assert len(names) > 80
    assert names - quoted == set()
