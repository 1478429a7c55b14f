"""miniSEED and SAC, against the converters sac2mseed and mseed2sac."""

import shutil
import subprocess

import numpy as np
import pytest
import scipy.sparse
from copying import assert_reads_as, read, refusal
from machines import machines  # noqa: F401
from test_matlab import SAVERS

pytestmark = pytest.mark.skipif(not shutil.which("sac2mseed"), reason="run scripts/install-packages --tests")
COUNTS = np.random.default_rng(0).integers(-3000, 3000, 4000).astype("f8")


def sac(samples, channel="BHZ", second=0, delta=0.05, order="<", footer=None):
    floats, integers, words = np.full(70, -12345, f"{order}f4"), np.full(40, -12345, f"{order}i4"), np.full(24, b"-12345  ")
    floats[[0, 5, 6, 31]] = delta, 0, delta * (len(samples) - 1), 34.5
    integers[[0, 1, 2, 3, 4, 5, 6, 9, 15, 35]] = 2020, 46, 0, second // 60, second % 60, 0, 7 if footer else 6, len(samples), 1, 1
    words[[0, 20, 21]] = [f"{word:8}" for word in ("ANMO", channel, "IU")]
    return b"".join(part.tobytes() for part in (floats, integers, words, np.array(samples, f"{order}f4"), np.array(footer or [], f"{order}f8")))


def miniseed(folder, samples, *options, **header):
    (folder / "made.sac").write_bytes(sac(samples, **header))
    subprocess.run(["sac2mseed", "-s", "1", "-r", "512", *options, "-o", "made.mseed", "made.sac"], cwd=folder, check=True, capture_output=True)
    return (folder / "made.mseed").read_bytes()


@pytest.mark.parametrize("encoding, order", [("3", "0"), ("4", "1"), ("10", "1"), ("11", "0"), ("11", "1")])
def test_every_encoding_gives_what_mseed2sac_finds(tmp_path, encoding, order):
    path = tmp_path / "IU.ANMO..BHZ.D.2020.046"
    path.write_bytes(miniseed(tmp_path, COUNTS, "-e", encoding, "-b", order))
    assert_reads_as(path, COUNTS, "i32")
    subprocess.run(["mseed2sac", "-f", "34"[int(order)], path], cwd=tmp_path, check=True, capture_output=True)
    converted = next(tmp_path.glob("*.SAC")).rename(tmp_path / "ANMO.BHZ")
    assert_reads_as(converted, COUNTS, "f32")
    assert [read(f"{converted}:{name}", [1])[0] for name in ("delta", "nzjday", "npts")] == [np.float32(0.05), 46, 4000]


def test_samples_keep_their_times(tmp_path):
    early, late, path = miniseed(tmp_path, COUNTS[:1000]), miniseed(tmp_path, COUNTS[1200:], second=60), tmp_path / "a.mseed"
    path.write_bytes(late + early + early + bytes(512))
    gapped = np.where((np.arange(4000) >= 1000) & (np.arange(4000) < 1200), np.nan, COUNTS)
    assert "IU.ANMO..BHZ has a gap at sample 1000" in refusal(path, [None])
    assert_reads_as(f"{path}:fill=nan", gapped)
    for time in "2020-02-15T00:01:10", "2020-046T00:01:10.0Z", "1581724870":
        np.testing.assert_array_equal(read(f"{path}:from={time},seconds=5", [None]), COUNTS[1400:1500])
    np.testing.assert_array_equal(read(f"{path}:from=2020-02-14T23:59:59,seconds=2,fill=0", [None]), [*[0] * 20, *COUNTS[:20]])
    assert "found `from=2020-02-30`" in refusal(f"{path}:from=2020-02-30", [None])
    path.write_bytes(early + miniseed(tmp_path, COUNTS[:100], second=10))
    assert "disagree at sample 200" in refusal(path, [None])


def test_channels_are_rows_in_the_order_of_their_names(tmp_path):
    path = tmp_path / "a.mseed"
    path.write_bytes(b"".join(miniseed(tmp_path, COUNTS + k, channel=f"BH{c}") for k, c in enumerate("ZEN")) + miniseed(tmp_path, COUNTS[:9], channel="LHZ", delta=1))
    assert_reads_as(f"{path}:BH?", COUNTS + np.c_[[1, 2, 0]])
    assert_reads_as(f"{path}:IU.ANMO..LHZ", COUNTS[:9])
    assert "expected one sampling rate" in refusal(path, [None, None])
    assert "expected a channel HHZ" in refusal(f"{path}:HHZ", [None])


def test_a_full_volume_gives_its_samples(tmp_path):
    volume, station, times = (text.ljust(512) for text in (b"000001V 011  21  1ANMO      2010  18 2.409~~~~~", b"000002S 050" + b"x" * 400, b"000009T 070"))
    path, data = tmp_path / "request.seed", miniseed(tmp_path, COUNTS)
    path.write_bytes(volume + station + data[:1024] + times + data[1024:])
    assert_reads_as(path, COUNTS)
    path.write_bytes(volume + station + b"?" + data[1:])
    assert "record at byte 1024" in refusal(path, [None])


def test_old_records_do_not_state_their_length(tmp_path):
    records = np.frombuffer(miniseed(tmp_path, COUNTS, "-e", "10", "-b", "1"), "u1").reshape(-1, 512).copy()
    records[:, [39, 46, 47]] = 0  # The number of blockettes, and where the first is.
    records.tofile(tmp_path / "a.mseed")
    assert_reads_as(tmp_path / "a.mseed", COUNTS)


def test_damage_is_refused(tmp_path):
    whole = miniseed(tmp_path, COUNTS)
    for name, contents, said in [("a.mseed", whole[:-1], "truncated"), ("a.mseed", whole[:700] + bytes([whole[700] ^ 1]) + whole[701:], "record at byte 512"),
                                 ("a.mseed", b"", "found none"), ("a.mseed", b"MS\3" + bytes(200), "miniSEED 3"),
                                 ("a.sac", sac(COUNTS)[:-4], "for its 4000 samples"), ("a.sac", b"", "SAC header")]:
        (tmp_path / name).write_bytes(contents)
        assert said in refusal(tmp_path / name, [None])


def test_headers_fill_a_record(tessel):
    (tessel.directory / "a.mseed").write_bytes(miniseed(tessel.directory, COUNTS))
    (tessel.directory / "a.sac").write_bytes(sac(COUNTS, order=">", footer=[0.05, *[-12345] * 21]))
    assert tessel("run", "--interpret", tessel.write("""
        input a: [0..1] (start: f64, rate: f64, npts: int) from "a.mseed:headers"
        input b: [0..1] (delta: f64, stla: f64, evla: f64, nzyear: int) from "a.sac:headers"
        print a[0], b[0]""")).stdout == "{start = 1581724800, rate = 20, npts = 4000} {delta = 0.05, stla = 34.5, evla = nan, nzyear = 2020}\n"


def test_they_and_matlabs_files_are_read_from_the_submitter(machines):  # noqa: F811
    for name in "ab":
        machines.own_folder(name)
    data, matrix = machines.data, scipy.sparse.eye(900, 800, format="csc")
    (data / "a.mseed").write_bytes(miniseed(data, COUNTS))
    (data / "b.sac").write_bytes(sac(COUNTS))
    SAVERS["7"](data / "c.mat", {"any": matrix})
    SAVERS["7.3"](data / "d.mat", {"d": matrix, "other": 1.0})
    machines.write('input a, b: [0..?] f64\ninput c, d: [0..?, 0..?] f64\nprint sum(a), sum(b), sum(c), sum(d)\nwrite a to "copy.csv"')
    machines.submit()
    machines.join("ab")
    assert machines.finish().stdout == f"{COUNTS.sum():g} {COUNTS.sum():g} 800 800\n"
    np.testing.assert_array_equal(np.loadtxt(data / "copy.csv"), COUNTS)
