"""The line below a header is units, a row, or in doubt. No wording of it moves a value."""
import csv
import itertools

import pytest
from copying import read, refusal
from test_hard_tables import outcome

pandas = pytest.importorskip("pandas")

ROWS = ["C1,5,280,1", "C2,6,281,2"]
KNOWN = "km km/s m/s^2 m/s² g/cm3 kg.m-3 mGal nT °C µm Ω·m ohm-m 1/s % wt% ppm Ma degrees_north GPa mW/m2 [m] (s) [km/s] meters".split()
DOUBTFUL = "K V A M m s nm NM N/S (K) fathoms [furlong] (FAILED) [lost] (Lost) (n.d.) (dead-channel) (E1) x ? - 5km <1m".split()


def table(folder, *lines):
    (folder / "a.csv").write_text("\n".join(lines) + "\n")
    return folder / "a.csv"


def values(path, *options):
    found = outcome(path, options, [None], "f64")
    return found if isinstance(found, str) else str(found.ravel().tolist())


@pytest.mark.parametrize("unit", KNOWN)
def test_known_units_are_skipped_whatever_is_beside_them(tmp_path, unit):
    for label, other, between in ("", "", []), ("code", "furlong", []), ("-", "(-)", ["", "# checked"]):
        path = table(tmp_path, *["core,cracks,heat,current", *between, f"{label},,{unit},{other}", *ROWS] * 2)
        assert values(path, "cracks") == "[5.0, 6.0, 5.0, 6.0]"
        assert values(path, "heat") == "[280.0, 281.0, 280.0, 281.0]"


@pytest.mark.parametrize("line", ["unit,,K,A", "Units:,,fathoms,", ",,m,s", ",,[K],[V]", "-,-,DEG,KM", "NaN,NaN,km,s", "code,,s,m", "ISO8601,,km,s", ",-,-,-"])
def test_so_are_short_ones_that_bear_each_other_out(tmp_path, line):
    assert values(table(tmp_path, "core,cracks,heat,current", line, *ROWS), "cracks") == "[5.0, 6.0]"


@pytest.mark.parametrize("word", DOUBTFUL)
def test_any_other_text_above_numbers_is_in_doubt_until_the_path_says(tmp_path, word):
    for label in "C0", "north":
        path = table(tmp_path, "core,cracks,heat,current", f"{label},,{word},{word}", *ROWS)
        for column in "cracks", "heat":
            assert ":units=line2" in values(path, column) and ":empty_rows=nan" in values(path, column)
        assert values(path, "heat", "units=line2") == "[280.0, 281.0]"
        assert values(path, "cracks", "empty_rows=nan") == "[nan, 5.0, 6.0]"
        assert values(path, "cracks", "core=C2") == "[6.0]"


@pytest.mark.parametrize("lines", [["z,ratio", "km,1", "5,0.5"], ["site,ratio,z", "name,,km", "A,0.5,"], ["site,ratio,z", "name,,km", "A,0.5,M", "B,1,7"]])
def test_so_is_a_unit_beside_a_one_or_above_gaps_and_flags(tmp_path, lines):
    assert ":units=line2" in values(table(tmp_path, *lines), "ratio")


@pytest.mark.parametrize("lines", [["time,Mw", "UTC,", "2020-01-05,5"], ["date,Mw", "yyyy-mm-dd,", "2020-01-05,5"], ["z,Mw", "km,", "<1,5"]])
def test_the_only_unit_may_be_above_dates_or_bounds(tmp_path, lines):
    assert values(table(tmp_path, *lines), "Mw") == "[5.0]"


def test_a_unit_is_not_taken_for_the_column_of_its_name(tmp_path):
    path = table(tmp_path, "T,K", "K,GPa", "300,130")
    assert ":header=line1" in values(path, "K")
    assert values(path, "K", "header=line1") == "[130.0]"


def test_stated_units_are_below_the_header(tmp_path):
    for line in 1, 9:
        assert "below the header" in values(table(tmp_path, "z", "1"), "z", f"units=line{line}")


def test_plain_numbers_lose_no_row_of_remarks(tmp_path):
    for line in "(FAILED),(FAILED)", "lost,lost", "[lost],":
        assert "line 2" in refusal(path := table(tmp_path, "x,y", line, "1,2"), [None, None])
        assert read(f"{path}:units=line2", [None, None]).tolist() == [[1, 2]]
    for line in "km,km", "(m),(s)", "[-],[K]", "east,north":
        assert read(table(tmp_path, "x,y", line, "1,2"), [None, None]).tolist() == [[1, 2]]


@pytest.mark.parametrize("lower", [["mean", "std"], ["km", "km/s"]])
@pytest.mark.parametrize("levels", [None, ["quantity", "unit"], [None, "kind"]])
def test_the_names_of_an_index_of_pandas_are_no_row(tmp_path, lower, levels):
    indices = pandas.Index(["A", "B"], name="station"), pandas.Index([7, 8], name="N"), pandas.MultiIndex.from_tuples([("IU", "A"), ("IU", "B")], names=["net", "station"])
    for index, quoting, separator in itertools.product(indices, [csv.QUOTE_MINIMAL, csv.QUOTE_ALL], ",\t"):
        frame = pandas.DataFrame([[1.5, 2], [3.5, 4]], index, pandas.MultiIndex.from_arrays([["depth", "vp"], lower], names=levels))
        frame.to_csv(path := tmp_path / "a.csv", quoting=quoting, sep=separator)
        for column in "depth", lower[0]:
            assert ":units=line" in values(path, column)
            assert values(path, column, "units=line3") == "[1.5, 3.5]"


def test_a_short_row_is_not_dropped_for_one_word(tmp_path):
    assert "line 2" in values(table(tmp_path, "site x y z", "north lost day", "south 1 2 3"), "x")


def test_a_new_column_leaves_the_units_above_their_own(tessel):
    path = tessel.write("z,ratio\nkm,\n5,0.5\n", "t.csv")
    tessel("run", tessel.write('input t: [0..?] (z: f64, ratio: f64)\nwrite (z = t.z, ratio = t.ratio, w = t.z) to "t.csv"'), "--interpret")
    assert path.read_text() == "z,ratio,w\nkm,,(-)\n5,0.5,5\n"
