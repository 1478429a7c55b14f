"""Ways in which a second command still goes wrong."""

import numpy as np
import pytest


@pytest.mark.xfail(strict=True, reason="journal/bugs/shelved_project_is_applied_twice.md")
def test_a_renamed_project_is_not_applied_twice_if_its_old_name_is_in_use(tessel, tmp_path):
    command = ["run", tessel.write("input m: [0..4] f64\nm += 1\noutput m"), "-n", 2, "--job", "job"]
    (tmp_path / "now").mkdir()
    np.save(tmp_path / "now/m.npy", np.zeros(4))
    tessel(*command, prefix=["env", "-C", "now"])
    (tmp_path / "now").rename(tmp_path / "old")
    (tmp_path / "now").mkdir()
    np.save(tmp_path / "now/m.npy", np.full(4, 7.0))
    tessel(*command, "--tiles", 4, prefix=["env", "-C", "old"], status=None)
    assert np.load(tmp_path / "old/m.npy")[0] == 1


@pytest.mark.xfail(strict=True, reason="journal/bugs/rerun_without_a_station_stacks_its_own_result.md")
def test_a_rerun_without_one_input_does_not_find_its_own_result(tessel, tmp_path):
    tessel.write('tunable gain = 1\nvar t: [0..2] f64\nfor p in glob("*.npy") { input u: [0..2] f64 from p; t += gain * u }\nprint max(t)\noutput t')
    for name in "ab":
        np.save(tmp_path / name, np.ones(2))
    tessel("run", "program.tsl", "--job", "job")
    (tmp_path / "b.npy").unlink()
    assert tessel("run", "program.tsl", "--job", "job", "--set=gain=2").stdout == "2\n"
