"""Every test of `each` means the same when its members have several tiles."""

import re
from pathlib import Path

import pytest

from expectations import Expectations
from support import files_in

# `many` is about batches, which teams do not have.
PROGRAMS = [path for path in sorted((Path(__file__).parent / "each").glob("*.tsl")) if path.stem != "many"]
# One process for all the tiles; fewer processes than tiles; two teams and one left over; a team on two machines.
WAYS = [["-n", 1], ["-n", 2, "--tiles", 5], ["-n", 7], ["-n", 4, "--simulate-machines", 2, "--job", "job"]]


@pytest.mark.parametrize("path", PROGRAMS, ids=[path.stem for path in PROGRAMS])
def test_on_three_tiles(tessel, path):
    text = re.sub(r"(\beach \w+ in [^{\n]*)(?<!tiles) \{", r"\1 on 3 tiles {", path.read_text())
    assert "tiles {" in text
    expected = Expectations(tessel.write(text))

    def run(folder, *options):
        (tessel.directory / folder).mkdir()
        command = [folder if word == "." else word for word in expected.command()]
        result = tessel(*command, *options, status=1 if expected.all("error") else 0)
        assert result.stdout.splitlines() == expected.all("output"), options
        assert all(error in result.stderr for error in expected.all("error")), (options, result.stderr)
        return {} if expected.all("error") else files_in(tessel.directory / folder)

    meant = run("meant", "--interpret")
    for number, options in enumerate(WAYS):
        assert run(f"way{number}", *options) == meant, options
