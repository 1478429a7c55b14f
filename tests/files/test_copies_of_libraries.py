"""Every machine computes with the `extern` library that the submitter has."""

import pytest
from machines import machines  # noqa: F401
from test_changed_files import build_library


def build(folder, value, part):
    build_library(folder / "libinner.so", f"long inner(void) {{ return {value if part == 'libinner.so' else 2}; }}")
    outer = f"long inner(void); long speed(long i) {{ return inner() * {value if part == 'outer.so' else 2}; }}"
    build_library(folder / "outer.so", outer, f"-L{folder}", "-linner", "-Wl,-rpath,$ORIGIN")


@pytest.mark.parametrize("checkpoint", ["on", "off"])
@pytest.mark.parametrize("stale, part", [("", "outer.so"), ("b", "outer.so"), ("ab", "outer.so"), ("ab", "libinner.so")])
def test_an_old_copy_is_refused(machines, checkpoint, stale, part):  # noqa: F811
    build(machines.data, 2, part)
    for name in "ab":
        folder = machines.own_folder(name)
        if name in stale:
            build(folder, 1, part)
    machines.write(f'extern fn speed(i: int) -> int from "{machines.directory}/view/data/outer.so"\nprint sum[i in 0..10](speed(i))')
    machines.submit("--checkpoint", checkpoint)
    machines.join("ab")
    result = machines.finish(1 if stale else 0)
    assert result.stdout == ("" if stale else "40\n")
    assert not stale or f"{part} differs from the {'submitter' if stale == 'ab' else 'other machines'}" in result.stderr
