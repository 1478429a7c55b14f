"""No worker keeps, gets or works out an amount for every tile or process."""

from pathlib import Path

import pytest

from support import events_in

PROGRAM = Path(__file__).parents[2] / "bench" / "planning.tsl"


@pytest.mark.parametrize("tiles", [1025, 64000])
def test_layouts_that_are_no_tables_give_the_interpreters_answer(tessel, tiles):
    assert tessel("run", PROGRAM, "-n", 3, "--tiles", tiles).stdout == tessel("run", PROGRAM, "--interpret").stdout
