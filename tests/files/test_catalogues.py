"""Names and times in tables, and sorting, matching and packing. NumPy, `csv` and `datetime` are the referees."""

import csv
import random
import sys
from datetime import datetime, timedelta, timezone

import numpy as np
import pytest

from support import ROOT, TESSEL, events_in

sys.path.insert(0, str(ROOT / "python"))
import tessel as package  # noqa: E402

WAYS = pytest.mark.parametrize("way", [["--interpret"], ["-n", 3]], ids=["interpreted", "compiled"])
PICKS = """
record Pick { station: string, time: utc, weight: f64 }
region Picks = [0..?]
input picks: [Picks] Pick from "picks.csv{options}"
"""


def run(tessel, text, *options, status=0):
    return tessel("run", tessel.write(text), "--input", ".", "--output", "out", *options, status=status)


def load(tessel, name):
    return np.load(tessel.directory / "out" / f"{name}.npy")


def random_name(rng):
    letters = "AB" if rng.random() < 0.5 else 'abcXYZ019._-,;"# é震'
    name = "".join(rng.choice(letters) for _ in range(rng.choice([1, 2, 4, 8, 9, 17])))
    return ("N" * rng.choice([0, 0, 5]) + name).strip() or "NA"


def spelled(rng, time):
    """One of the ways to write it."""
    ahead = timezone(timedelta(minutes=rng.choice([-480, 0, 330])))
    return rng.choice([
        time.isoformat(),
        time.isoformat(" "),
        time.isoformat() + "Z",
        time.replace(tzinfo=timezone.utc).astimezone(ahead).isoformat(),
        f"{time.year:04}/{time.month}/{time.day} {time:%H:%M:%S.%f}000",
    ])  # fmt: skip


@WAYS
def test_a_table_of_names_and_times_is_read_sorted_and_written_back(tessel, way):
    rng = random.Random(1)
    times = [datetime(1000, 1, 2) + timedelta(microseconds=rng.randrange(33 * 10**15)) for _ in range(300)]
    names = [random_name(rng) for _ in times]
    with open(tessel.directory / "picks.csv", "w", newline="") as file:
        rows = [[0.5, name, spelled(rng, time)] for name, time in zip(names, times)]
        csv.writer(file).writerows([["Weight", "Station", "Time"], *rows])
    program = PICKS.replace("{options}", "") + """
        output picks, by_name = argsort(picks.station), by_time = sort(picks.time)
        var before: [Picks] bool
        [p in Picks] before = picks[p].station < picks[(p + 1) % 300].station
        output before, seconds = picks.time - "2000-01-01"
        write picks to "copy.csv"
        var again: [Picks] Pick
        read again from "copy.csv"
        assert all(again == picks)
        """
    run(tessel, program, *way)
    encoded, stamps = [name.encode() for name in names], np.array(times, "M8[us]")
    assert load(tessel, "picks")["station"].tolist() == encoded
    assert (load(tessel, "picks")["time"] == stamps).all()
    assert load(tessel, "by_name").tolist() == sorted(range(300), key=encoded.__getitem__)
    assert (load(tessel, "by_time") == np.sort(stamps)).all()
    assert load(tessel, "before").tolist() == [one < other for one, other in zip(encoded, encoded[1:] + encoded)]
    np.testing.assert_allclose(load(tessel, "seconds"), [(time - datetime(2000, 1, 1)).total_seconds() for time in times], rtol=1e-15)
    with open(tessel.directory / "out/copy.csv", newline="") as file:
        written = [(row["station"], row["time"]) for row in csv.DictReader(file)]
    assert written == [(name, time.isoformat(timespec="microseconds") + "Z") for name, time in zip(names, times)]


@pytest.mark.parametrize("size, way", [(0, ["-n", 2]), (1, ["-n", 2]), (3000, ["-n", 2]), (3000, ["--interpret"]), (40000, ["-n", 1]),
                                       (40000, ["-n", 2]), (40000, ["-n", 3, "--tiles", 7])])
def test_sorting_is_numpys_stable_sort(tessel, size, way):
    rng = np.random.default_rng(size)
    odd = [0.0, -0.0, np.nan, np.inf, -np.inf, 5e-324, -2.2250738585072014e-308, 1.7976931348623157e308, 1, 2, np.nextafter(2, 0)]
    arrays = {
        "wide": rng.integers(-(2**63), 2**63 - 1, size, endpoint=True),
        "few": rng.integers(-3, 3, size).astype("i4"),
        "bits": rng.integers(0, 2**64 - 1, size, "u8").view("f8"),
        "odd": rng.choice(odd, size),
        "single": rng.normal(size=size).astype("f4"),
        "equal": np.zeros(size, int),
        "falling": -np.arange(size),
        "flags": rng.random(size) < 0.1,
    }
    program = "region Line = [0..?]\n"
    for (name, array), type_name in zip(arrays.items(), ["int", "i32", "f64", "f64", "f32", "int", "int", "bool"]):
        np.save(tessel.directory / name, array)
        program += f"input {name}: [Line] {type_name}\noutput order_of_{name} = argsort({name}), sorted_{name} = sort({name})\n"
    run(tessel, program, *way)
    for name, array in arrays.items():
        order = np.argsort(array, kind="stable")
        assert (load(tessel, f"order_of_{name}") == order).all(), name
        found, wanted = load(tessel, f"sorted_{name}"), array[order]
        assert np.array_equal(found, wanted, equal_nan=True), name
        assert (np.signbit(found[found == 0]) == np.signbit(wanted[wanted == 0])).all(), name


def test_a_sort_sends_each_element_once(tessel):
    program = "var x: [0..400000] f64\n[i in 0..400000] x = random(1, i)\nlet order = argsort(x)\nprint order[0]"
    run(tessel, program, "-n", 4, "--events", "events")
    (finished,) = events_in(tessel.directory / "events", "finished")
    assert finished["sent_bytes"] < 16 * 400000


@pytest.mark.parametrize("keys", [50, 100000])
def test_matching_and_packing(tessel, keys):
    rng = np.random.default_rng(keys)
    ids = rng.permutation(10 * keys)[:keys] - keys
    wanted = rng.integers(-keys, 9 * keys, 30000)
    np.save(tessel.directory / "ids", ids)
    np.save(tessel.directory / "names", ids.astype("U8"))
    np.save(tessel.directory / "wanted", wanted)
    np.save(tessel.directory / "called", wanted.astype("S8"))
    run(tessel, """import catalogues
        region Keys = [0..?]
        region Picks = [0..?]
        input ids: [Keys] int
        input names: [Keys] string
        input wanted: [Picks] int
        input called: [Picks] string
        let found = index_in(wanted, ids, missing = -1)
        output found, by_name = index_in(called, names, missing = -1), known = pack(called, found >= 0)""", "-n", 3)
    places = {key: place for place, key in enumerate(ids)}
    expected = np.array([places.get(key, -1) for key in wanted])
    assert (load(tessel, "found") == expected).all() and (load(tessel, "by_name") == expected).all()
    assert (load(tessel, "known") == wanted[expected >= 0].astype("S8")).all()


@WAYS
@pytest.mark.parametrize(
    "stations, message",
    [("AAK\nBFO", "no key is `ANMO`, which is on line 4 of its table"), ("ANMO\nAAK\n# moved\nANMO", "`ANMO` is a key twice: on lines 2 and 5")],
    ids=["missing", "doubled"],
)
def test_a_bad_name_gives_its_line(tessel, way, stations, message):
    tessel.write(f"name\n{stations}\n", "name.csv")
    tessel.write("station,time,weight\nAAK,2026-03-14,1\n\nANMO,2026-03-14,1\n", "picks.csv")
    program = "import catalogues" + PICKS.replace("{options}", "") + "input name: [0..?] string\nprint index_in(picks.station, name)"
    said = run(tessel, program, *way, status=1).stderr
    assert message in said and "print index_in" in said


@pytest.mark.parametrize(
    "cell, options, expected",
    [
        ("2024-02-29", "", "2024-02-29T00:00:00.000000Z"),
        ("2016-12-31T23:59:60.25Z", "", "2017-01-01T00:00:00.250000Z"),
        ("1969-12-31 23:59:59.9999996 UTC", "", "1970-01-01T00:00:00.000000Z"),
        ("2026-03-14T00:30+0100", "", "2026-03-13T23:30:00.000000Z"),
        ("03.04.2026 9:05", ":dates=dmy", "2026-04-03T09:05:00.000000Z"),
        ("03/04/2026", ":dates=mdy", "2026-03-04T00:00:00.000000Z"),
        ("", "", "NaT"),
        ("03/04/2026", "", "one meaning"),
        ("25/03/2026", ":dates=mdy", "a time such as"),
        *[(cell, "", "a time such as") for cell in
          ["26-03-04", "2026-02-29", "2026-03-14T24:00", "2026-03-14T09", "2026-03-14 09:26 CET", "20260314", "09:26:53", "2026-03/14"]],
    ],
)  # fmt: skip
def test_a_time_has_one_meaning_or_is_refused_at_its_line(tessel, cell, options, expected):
    tessel.write(f"station;time;weight\nAAK;2026-01-01;1\nBFO;{cell};2\n", "picks.csv")
    is_time = expected[-1] in "ZT"
    result = run(tessel, PICKS.replace("{options}", options) + "print picks[1].time", "--interpret", status=int(not is_time))
    assert result.stdout == expected + "\n" if is_time else expected in result.stderr and "line 3" in result.stderr


def test_a_name_that_is_too_long_is_not_cut(tessel):
    tessel.write(f"station,time,weight\n{'A' * 56},2026-01-01,1\n{'B' * 57},2026-01-01,1\n", "picks.csv")
    said = run(tessel, PICKS.replace("{options}", "") + "output picks", "--interpret", status=1).stderr
    assert "at most 56 bytes" in said and "line 3" in said


def test_a_table_is_updated_in_place(tessel):
    path = tessel.write("# Picks\nTime Station Weight\n2026-01-01T00:00:01 \"St Ives\" 1\n", "picks.csv")
    program = PICKS.replace("{options}", "") + 'picks[0].time += 1.5\nwrite picks to "picks.csv"'
    tessel("run", tessel.write(program), "--input", ".", "--output", ".", "--interpret")
    assert path.read_text() == '# Picks\nTime Station Weight\n2026-01-01T00:00:02.500000Z "St Ives" 1\n'


def test_python_passes_text_and_dates(monkeypatch):
    monkeypatch.setenv("TESSEL", str(TESSEL))
    picks = np.array([("BFÖ", "2026-03-14T00:00:01.0000006", 1), ("AAK", "NaT", 2)], [("station", "U3"), ("time", "M8[ns]"), ("weight", "f8")])
    program = PICKS.replace(' from "picks.csv{options}"', "") + "output ordered = picks[argsort(picks.station)]"
    ordered = package.run(program, inputs={"picks": picks})["ordered"]
    assert ordered.tolist() == [(b"AAK", None, 2), ("BFÖ".encode(), datetime(2026, 3, 14, 0, 0, 1, 1), 1)]
