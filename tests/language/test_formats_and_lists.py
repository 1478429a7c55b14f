"""Formats that Python has and fmt lacks, and lists of the longest strings."""

import itertools

import pytest


def test_pythons_own_formats_print_as_in_python(tessel):
    starts = ["", "+", "14", "<14", "*^15", "=+14", "012", "013"]
    cases = [*itertools.product([0, 999, -1234567], starts, [",", "_d"])]
    cases += itertools.product([0.125, -1234567.891], starts, [",.2f", "_.3e", ".1%", "%"])
    text = "".join(f'print "[{{{value}:{start}{end}}}]"\n' for value, start, end in cases)
    printed = tessel("run", tessel.write(text), "--interpret").stdout.splitlines()
    assert printed == [f"[{value:{start}{end}}]" for value, start, end in cases]


@pytest.mark.parametrize("how", ["--interpret", "-n2"])
@pytest.mark.parametrize("separator", [",", ",b", ";", ""])
def test_any_string_can_be_split(tessel, separator, how):
    text = ",é" + "a,b " * 127
    assert len(text.encode()) == 511
    program = tessel.write('param text = "", by = ""\nfor item in split(text, by) { print "[{item}]" }')
    printed = tessel("run", program, how, "--set", f"text={text}", "--set", f"by={separator}").stdout.splitlines()
    assert printed == [f"[{item}]" for item in text.split(separator or None)]
