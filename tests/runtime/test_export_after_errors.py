"""A loop that has no round learns of an error only at its end, so a checkpoint may hold one."""

import pytest
from test_layouts_for_the_work import MESH, save_mesh

JOB = ["--simulate-machines", 2, "--allow-memory-scratch", "--job", "job", "--output", "out"]


def test_such_an_error_names_no_new_number_of_a_mesh(tessel):
    save_mesh(tessel, "shuffled")
    tessel("run", tessel.write(MESH.replace("// More", "[p in N] u += 1 div (p - 17)")), "--set", "trips=101", *JOB, status=1)
    told = tessel("export", "job", status=1).stderr
    assert "division by zero" in told and "at index" not in told


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/job_is_saved_after_its_error.md")
def test_the_last_save_before_it_can_be_exported(tessel):
    program = tessel.write("var u: [0..100] int\niterate t in 0..600 { [p in 0..100] u += 1000 div (p + 200 - t) }\noutput u")
    tessel("run", program, *JOB, status=1)
    assert 150 <= int(tessel("export", "job").stdout.split()[1]) <= 200
