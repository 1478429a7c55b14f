"""A name in a --params file that the program lacks."""
import pytest

PROGRAM = "param size = 1, damping = 1.0\nprint size, damping\n"


@pytest.mark.parametrize("entry", ['"Damping": 0.1', '"lambda": 0.1', '"solver": {"damping": 0.1}'])
def test_it_is_refused_while_a_parameter_is_left_at_its_default(tessel, entry):
    command = ["run", tessel.write(PROGRAM), "--interpret", "--params", tessel.write('{"size": 3, ' + entry + "}", "params.json")]
    said = tessel(*command, status=1).stderr
    assert entry.split('"')[1] in said and "leaves `damping`" in said
    assert tessel(*command, "--shared-params").stdout == "3 1\n"
    assert tessel(*command, "--set", "damping=2").stdout == "3 2\n"
