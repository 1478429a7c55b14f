"""Which of a miniSEED file's samples are read, and at which places."""
import struct

import numpy as np
import pytest
from copying import read, refusal
from test_seismograms import sac

from support import SANITIZED


def record(start, first=0, station="MB01", channel="HHZ", rate=(100, 1), day=46):
    """100 samples that count from `first`, so many seconds into a day of 2020."""
    seconds, ticks = divmod(round(start * 10000), 10000)
    header = f"000001D {station:5}  {channel}XX".encode() + struct.pack(
        ">HHBBBBHHhhBBBBiHHHHBBBB", 2020, day, seconds // 3600, seconds // 60 % 60, seconds % 60, 0, ticks, 100, rate[0], -rate[1],
        0, 0, 0, 1, 0, 64, 48, 1000, 0, 3, 1, 9, 0)
    return (header.ljust(64, b"\0") + np.arange(first, first + 100).astype(">i4").tobytes()).ljust(512, b"\0")


def saved(folder, records, name="a.mseed"):
    (folder / name).write_bytes(b"".join(records))
    return folder / name


def test_a_star_reaches_over_no_dot(tmp_path):
    path = saved(tmp_path, [record(0, 1, "BH01", "BDF"), record(0, 2, "BH01", "BHZ"), record(0, 3, "HZ", "BHE")])
    for pattern, firsts in ("BH*", [2, 3]), ("*HZ*", [2]), ("XX.BH01.*.*", [1, 2]), ("HZ..BH?", [3]):
        assert read(f"{path}:{pattern}", [None, None])[:, 0].tolist() == firsts


@pytest.mark.parametrize("pace", [1.001, 0.999])
def test_a_drifting_clock_moves_no_sample_from_its_time(tmp_path, pace):
    path = saved(tmp_path, [record(k * pace, 100 * k) for k in range(600)])
    assert abs(read(f"{path}:from=2020-046T00:08:20,seconds=0.05", [None])[0] - 50000 / pace) <= 1
    assert "drifted" in refusal(f"{path}:from=2020-046,seconds=500", [None])
    whole = read(f"{path}:from=2020-046,fill=nan", [None])
    assert np.nanmax(abs(whole - np.arange(len(whole)) / pace)) <= 1.1 and np.isnan(whole).sum() <= 60
    np.testing.assert_array_equal(read(path, [None]), np.arange(60000))


def test_times_that_only_waver_leave_no_gap(tmp_path):
    path = saved(tmp_path, [record(k + 0.0045 + 0.001 * (k % 2), 100 * k) for k in range(50)])
    np.testing.assert_array_equal(read(f"{path}:from=2020-046", [None]), np.arange(5000))


def test_channels_with_nearly_one_rate_do_not_drift_apart(tmp_path):
    path = saved(tmp_path, [record(k) + record(k * 12500 / 12499, station="MB02", rate=(12499, 125)) for k in range(300)])
    assert "XX.MB02..HHZ have drifted" in refusal(f"{path}:seconds=290", [None, None])


def test_a_stretch_has_the_rate_of_its_own_records(tmp_path):
    path = saved(tmp_path, [record(0), record(1, 100, rate=(50, 1))])
    np.testing.assert_array_equal(read(f"{path}:from=2020-046,seconds=1", [None]), np.arange(100))
    np.testing.assert_array_equal(read(f"{path}:from=2020-046T00:00:01", [None]), np.arange(100, 200))
    assert "Choose a stretch" in refusal(path, [None])


@pytest.mark.parametrize("time", ["2020.046", "20200215", "2021-046"])
def test_fill_does_not_hide_a_mistaken_date(tmp_path, time):
    path = saved(tmp_path, [record(0)])
    assert "from=2020-02-15" in refusal(f"{path}:from={time},seconds=1,fill=0", [None])
    assert read(f"{path}:from=2020-046T23:00,seconds=1,fill=7", [None]).tolist() == [7] * 100


@pytest.mark.skipif(SANITIZED, reason="a sanitizer cannot start under the limit")
def test_a_gap_is_refused_before_room_is_made_for_it(tessel):
    saved(tessel.directory, [record(0), record(1, day=60)])
    program = tessel.write('region R = [0..?]\ninput a: [R] f32 from "a.mseed"\nprint size(R)')
    assert "gap at sample 100" in tessel("run", program, "--interpret", status=1, prefix=["prlimit", "--data=400000000"]).stderr


def test_a_lone_record_need_not_state_its_length(tmp_path):
    header = b"000001D ANMO   LHZIU" + struct.pack(">HHBBBBHHhhBBBBiHH", 1990, 46, 0, 0, 0, 0, 0, 13, 1, 1, 0, 0, 0, 0, 0, 64, 0)
    whole = (header.ljust(64, b"\0") + struct.pack(">Iii", 0x03FFFFFF, 7, 7)).ljust(512, b"\0")
    assert read(saved(tmp_path, [whole]), [None]).tolist() == [7] * 13
    assert "truncated" in refusal(saved(tmp_path, [whole[:-1]]), [None])


@pytest.mark.parametrize("name", ["a.sac", "a.mseed", "a.sgy", "a.su", "a.mat", "a.txt", "a.npy"])
def test_seismograms_are_told_by_their_contents(tmp_path, name):
    for contents in record(0), sac(np.arange(100)):
        np.testing.assert_array_equal(read(saved(tmp_path, [contents], name), [None]), np.arange(100))
