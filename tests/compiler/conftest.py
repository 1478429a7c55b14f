import pytest


@pytest.fixture
def means_the_same(tessel):
    """Asserts that a program prints what the interpreter does, or fails as it does with `error`."""

    def check(text, error=None):
        program, status = tessel.write(text), 1 if error else 0
        meant = tessel("run", program, "--interpret", status=status)
        assert error in meant.stderr if error else meant.stdout
        for options in (["-n", 1], ["-n", 3], ["-n", 2, "--no-fusion"]):
            got = tessel("run", program, *options, status=status, timeout=120)
            assert got.stdout == meant.stdout, options
            assert not error or error in got.stderr, options

    return check
