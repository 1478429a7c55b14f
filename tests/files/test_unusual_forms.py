"""Less usual forms of sound files."""
import mmap
import sys

import h5py
import numpy as np
import pytest
import scipy.io
from copying import WAYS, read, refusal
from test_miniseed_times import record, saved

from support import ROOT, TESSEL

sys.path.insert(0, str(ROOT / "python"))
import tessel as package  # noqa: E402


def test_a_space_is_no_part_of_a_channels_name(tmp_path):
    assert read(f"{saved(tmp_path, [record(0, channel=' cp')])}:cp", [None]).tolist() == list(range(100))


def test_a_name_that_matio_cannot_read_is_not_called_absent(tmp_path):
    path = tmp_path / "a.mat"
    scipy.io.savemat(path, {"velocity": [1.5]})
    path.write_bytes(path.read_bytes().replace(b"\1\0\0\0\x08\0\0\0velocity", b"\x10\0\0\0\x08\0\0\0velocity"))
    assert "save it again" in refusal(f"{path}:velocity", [1])


def test_a_large_archive_that_changes_without_its_dates_is_read_anew(tmp_path, monkeypatch):
    monkeypatch.setenv("TESSEL", str(TESSEL))
    path, other = tmp_path / "a.npz", tmp_path / "b.npz"
    np.savez(path, **{f"s{k}": [k + 0.0] for k in range(100, 200)})
    np.savez(other, **{f"s{k}": [k + 0.5] for k in reversed(range(100, 200))})
    program = f'fn get(k: int) -> f64 {{ input x: [0..1] f64 from "{path}:s{{k}}"; return x[0] }}'
    with path.open("r+b") as file, mmap.mmap(file.fileno(), 0) as mapping, package.Job(program, processes=1) as job:
        mapping[:] = mapping[:]  # Only the first write to a page is dated.
        assert job.get(107) == 107
        mapping[:] = other.read_bytes()
        assert (job.get(107), job.get(108)) == (107.5, 108.5)


def test_simultaneous_samples_halfway_between_two_places_go_to_one(tmp_path):
    path = saved(tmp_path, [record(9.975, -3, channel="HHE"), record(10.025, 2, channel="HHZ")])
    both = read(f"{path}:from=2020-046T00:00:10,seconds=0.5,fill=0", [2, None])
    assert both[0, 20] == both[1, 20]


@pytest.mark.parametrize("name", ["a.h5", "a.npz"])
def test_one_element_is_a_vector_of_one(tmp_path, name):
    np.savez(tmp_path / "a.npz", dt=0.004, place=[1.0, 2, 3])
    with h5py.File(tmp_path / "a.h5", "w") as file:
        file["dt"], file["place"] = 0.004, [1.0, 2, 3]
    for by, parts in WAYS:
        assert read(f"{tmp_path / name}:dt", [None], by=by, parts=parts).tolist() == [0.004]
        assert read(f"{tmp_path / name}:place", [None], ["f64", 3], by=by, parts=parts).tolist() == [[1, 2, 3]]
    assert "shape" in refusal(f"{tmp_path / name}:dt", [2])
