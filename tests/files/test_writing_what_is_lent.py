"""A job that writes to files of the submitter's, and also borrows them, loses no input and reads no old values."""

import h5py
import netCDF4
import numpy as np
import pytest
import segyio
from machines import machines  # noqa: F401


@pytest.fixture(params=["shared", "lent"])
def run(machines, request):  # noqa: F811
    if request.param == "lent":
        for name in "ab":
            machines.own_folder(name)

    def run(text, status=0):
        machines.write("var m, u: [0..100] f64\n" + text)
        machines.submit()
        machines.join("ab")
        return machines.finish(status)

    run.data, run.is_lent = machines.data, request.param == "lent"
    return run


def test_a_file_keeps_its_other_datasets_for_reading(run):
    with h5py.File(run.data / "survey.h5", "w") as file:
        file["m"] = np.ones(100)
    assert run('u = 7\nwrite u to "survey.h5:u"\nread m from "survey.h5:m"\nprint mean(m)').stdout == "1\n"
    with h5py.File(run.data / "survey.h5") as file:
        assert {name: file[name][0] for name in file} == {"m": 1, "u": 7}


def add_links(folder):
    np.save(folder / "m.npy", np.ones(100))
    (folder / "start.npy").symlink_to("m.npy")
    (folder / "here").symlink_to(".")


@pytest.mark.parametrize("source, target", [("start.npy", "m.npy"), ("here/m.npy", "start.npy")])
def test_an_input_that_is_written_by_another_name_outlasts_a_job_that_fails(run, source, target):
    add_links(run.data)
    loop = "iterate k in 0..100 { u += m }"
    assert run(f'read m from "{source}"\nwrite m + 1 to "{target}"\n{loop}\nprint 1\nassert sum(u) < 0', status=1).stdout == "1\n"
    assert np.load(run.data / "m.npy")[0] == 1


def test_a_link_never_gives_the_old_values_of_a_file_that_was_written(run):
    add_links(run.data)
    result = run('write u to "m.npy"\nread m from "start.npy"\nprint mean(m)', status=int(run.is_lent))
    assert "Use one name for both" in result.stderr if run.is_lent else result.stdout == "0\n"


@pytest.mark.parametrize("loops", ["each s in 0..1 { BODY }", "each s in 0..1 { each t in 0..1 { BODY } }"])
def test_nor_to_a_member(run, loops):
    add_links(run.data)
    body = 'var v: [0..100] f64; write u to "m.npy"; read v from "here/m.npy"; print mean(v)'
    result = run(loops.replace("BODY", body), status=int(run.is_lent))
    assert "Use one name for both" in result.stderr if run.is_lent else result.stdout == "0\n"


def test_nor_does_an_external_link(tessel, tmp_path):
    with h5py.File(tmp_path / "shot.h5", "w") as shot, h5py.File(tmp_path / "survey.h5", "w") as survey:
        shot["d"], survey["shot"] = np.ones(5), h5py.ExternalLink("shot.h5", "/d")
    program = tessel.write('each s in 0..1 { var v: [0..5] f64; write v to "shot.h5:d"; read v from "survey.h5:shot"; print sum(v) }')
    result = tessel("run", program, status=1)
    assert "shot.h5" in result.stderr and not result.stdout


def test_a_member_reads_back_a_table_in_the_order_of_its_old_columns(run):
    (run.data / "t.csv").write_text("y,x\n2,1\n")
    member = 'write t to "t.csv"\ninput cells: [0..1, 0..2] f64 from "t.csv"\nprint cells[0, 0]'
    assert run(f'input t: [0..1] (x: f64, y: f64) from "t.csv"\neach k in 0..1 {{ {member} }}').stdout == "2\n"


def test_and_integers_with_their_old_mark_for_missing_values(run):
    with netCDF4.Dataset(run.data / "m.nc", "w") as file:
        file.createDimension("x", 1)
        file.createVariable("v", "i4", ["x"], fill_value=-9)
    assert run('each k in 0..1 { write k - 9 to "m.nc:v"\ninput v: [0..1] f64 from "m.nc"\nprint v[0] }').stdout == "nan\n"


def test_also_outside_the_input_directory(machines):  # noqa: F811
    for name in "ab":
        machines.own_folder(name)
    with netCDF4.Dataset(machines.data / "m.nc", "w") as file:
        file.createDimension("x", 1)
        file.createVariable("v", "i4", ["x"], fill_value=-9)
    machines.write('each k in 0..1 { write k - 9 to "m.nc:v"\ninput v: [0..1] f64 from "m.nc"\nprint v[0] }')
    machines.submit("--input", "pace")
    machines.join("ab")
    assert machines.finish().stdout == "nan\n"


@pytest.mark.parametrize("have_copies", [False, True])
def test_a_segy_output_keeps_the_headers_of_the_submitters_file(machines, have_copies):  # noqa: F811
    def make(interval):
        segyio.tools.from_array2D(str(machines.data / "line.sgy"), np.ones((3, 4), "f4"), dt=interval)

    if have_copies:
        make(100)
    for name in "ab":
        machines.own_folder(name)
    make(500)
    machines.write('var g: [0..3, 0..4] f32\niterate k in 0..120 { g += 1; write g to "line.sgy" }')
    machines.submit("--input", "pace")
    machines.join("ab")
    machines.finish()
    with segyio.open(machines.data / "line.sgy", ignore_geometry=True) as file:
        assert (segyio.tools.dt(file), file.trace[2][3]) == (500, 120)
