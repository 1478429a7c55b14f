"""A program that is given as text imports from the working directory."""
import sys

import pytest

from support import ROOT, TESSEL

sys.path.insert(0, str(ROOT / "python"))
import tessel as package  # noqa: E402

PROGRAM = '''import "two.tsl"; import "parts/three.tsl" as other
fn six() = two() * other.three()
print "{if six() > 0 then "import " else "export"}", "of", six()
'''


@pytest.fixture(autouse=True)
def project(tmp_path, monkeypatch):
    folder = tmp_path / 'a {b} "c"'
    (folder / "parts").mkdir(parents=True)
    (folder / "two.tsl").write_text("fn two() = 2")
    (folder / "parts/three.tsl").write_text("fn three() = 3")
    monkeypatch.setenv("TESSEL", str(TESSEL))
    monkeypatch.chdir(folder)


@pytest.mark.parametrize("job", [None, "run1"])
def test_in_a_run(job):
    assert package.run(PROGRAM, interpret=True, job=job).printed == "import  of 6\n"


def test_in_a_resident_job():
    with package.Job(PROGRAM, processes=1) as job:
        assert job.six() == 6
