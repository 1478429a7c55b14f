"""Tables of text, as people and their programs save them; and gzip."""
import gzip

import numpy as np
import pytest
import scipy.io
import scipy.sparse
from copying import WAYS, assert_reads_as, read, refusal

PICK = {"event": "int", "time": "f64"}
CLEAN = "station,event,time\nMB01,1,12.5\nMB02,1,1300.25\nMB01,2,8\n"
PICKS = [(1, 12.5), (1, 1300.25), (2, 8)]
SAVED = {
    "clean": CLEAN,
    "windows": "\ufeff" + CLEAN.replace("\n", "\r\n"),
    "bare returns": CLEAN.replace("\n", "\r"),
    "no last line end": CLEAN[:-1],
    "tabs": CLEAN.replace(",", "\t"),
    "lined up with tabs": CLEAN.replace(",", "\t\t"),
    "bars": CLEAN.replace(",", " | "),
    "german": "sep=;\n" + CLEAN.replace(",", ";").replace(".", ","),
    "spaces": "# event and time of each pick\n#" + CLEAN.replace(",", "   ").replace("8\n", "8 # late\n"),
    "titles": "Picks of 2024, by event, time\n\n,,\n" + CLEAN.replace("MB02", "\n,,\n# MB09,1,3\nMB02"),
    "trailing separators": CLEAN.replace("\n", ",\n"),
    "other spellings": CLEAN.replace("event,time", "EVENT, Time (s)").replace("12.5", "+1.25D+01").replace(",2,", ",2.0,"),
    "quotes": CLEAN.replace("MB02", '"Rock, ""big""\nhill"').replace("12.5", '"12.5"').replace("event", '"event"'),
    "joined": CLEAN.replace("MB02", "station,event,time\nMB02"),
    "labelled": "# Columns: " + CLEAN.replace(",", " ").replace("MB02", "# station event time\nMB02"),
    "counted": CLEAN.replace("station", "#"),
}


def saved(tmp_path, text, name="picks.csv"):
    (tmp_path / name).write_bytes(text.encode())
    return tmp_path / name


@pytest.mark.parametrize("form", SAVED)
def test_a_table_as_it_is_saved_reads_as_a_clean_one(tmp_path, form):
    assert read(saved(tmp_path, SAVED[form]), [3], PICK).tolist() == PICKS


@pytest.mark.parametrize("old, new, words", [
    ("12.5", "12.5 s", ["line 2", '"12.5 s"', "`time`"]),
    ("12.5", '"12,500"', ["line 2", '"12,500"', "decimal=comma"]),
    ("12.5", "12,5", ["expected 3 cells", "line 2 has 4"]),
    (",2,8", ",2", ["line 4 has 2"]),
    (",2,", ",,", ["line 4", "whole number"]),
    (",2,", ",2.5,", ["line 4", '"2.5"']),
    ("MB02", '"MB02', ["line 3", "quote"]),
    ("MB01,2", "Total,2", ["line 4", '"Total"']),
    ("time", "t", ["no column `time`", "Line 1"]),
    ("station", "time", ["line 1", "several columns"]),
])
def test_what_is_unclear_is_named(tmp_path, old, new, words):
    message = refusal(saved(tmp_path, CLEAN.replace(old, new).replace("\n", "\r\n")), [3], PICK)
    assert all(word in message for word in words), message


def test_a_mark_before_three_digits_needs_a_witness(tmp_path):
    for mark, name in (",", "comma"), (".", "point"):
        path = saved(tmp_path, f"event;time\n1;12{mark}500\n")
        assert f"decimal={name}" in refusal(path, [1], PICK)
        assert read(f"{path}:decimal={name}", [1], PICK).tolist() == [(1, 12.5)]
        assert read(saved(tmp_path, f"event;time\n1;12{mark}500\n2;0{mark}5\n"), [2], PICK).tolist() == [(1, 12.5), (2, 0.5)]
    assert "line 2" in refusal(saved(tmp_path, "event;time\n1;12.500\n2;0,5\n"), [2], PICK)


def test_missing_cells_and_narrow_types(tmp_path):
    path = saved(tmp_path, "a,good,big\n#N/A,TRUE,1\n,false,3000000000\n0.1,1,0.123456789012\n")
    assert_reads_as(f"{path}:a", np.float32([np.nan, np.nan, 0.1]), "f32")
    assert_reads_as(f"{path}:good", np.array([True, False, True]), "bool")
    assert "line 3" in refusal(f"{path}:big", [3], "i32", parts=1)
    assert "line 4" in refusal(f"{path}:big", [3], "f32")


@pytest.mark.parametrize("name, options", [("a.txt", {}), ("a.dat", dict(header="x y z")), ("a.xyz", dict(delimiter="\t")),
                                           ("a.csv.gz", dict(delimiter=",", header="x,y,z", comments="", newline="\r\n"))])
def test_plain_numbers_are_rows_by_columns(tmp_path, name, options):
    array = np.random.default_rng(2).normal(size=(9000, 3))
    np.savetxt(tmp_path / name, array, **options)
    assert_reads_as(tmp_path / name, array)
    if "header" in options:
        for by, parts in WAYS:
            assert (read(f"{tmp_path / name}:y", [9000], by=by, parts=parts) == array[:, 1]).all()


def test_rows_are_chosen_by_their_text(tmp_path):
    rng = np.random.default_rng(0)
    stations, phases = rng.choice(["MB01", "MB02", "BFO"], 4000), rng.choice(["P", "Pn", "PP", "S"], 4000)
    path = saved(tmp_path, "Station,Phase,time\n" + "".join(f'{stations[i]}, "{phases[i]}",{i}\n' for i in range(4000)))
    for by, parts in WAYS:
        chosen = read(f"{path}:phase=P,station=MB*,phase=Pn", [None], {"time": "int"}, by=by, parts=parts)["time"]
        np.testing.assert_array_equal(chosen, np.flatnonzero(np.isin(phases, ["P", "Pn"]) & (stations != "BFO")))
    assert_reads_as(f"{path}:time,phase=S", np.flatnonzero(phases == "S"), "int")
    for choices, said in ("time,phase=s", "found none"), ("time,kind=S", "no column `kind`"), ("phase=S", "declare a record"):
        assert said in refusal(f"{path}:{choices}", [None])
    assert "line 3 has 1" in refusal(str(saved(tmp_path, "phase,time\nP,1\n2\n")) + ":time,phase=P", [None])


def test_a_bad_first_row_is_not_taken_for_a_header(tmp_path):
    assert "line 1" in refusal(saved(tmp_path, "1 2 x\n4 5 6\n"), [1, 3])


@pytest.mark.parametrize("first", ["\u22121.5", "0.1234-100", "1.5\u00a0", "-1.50-2.50", " *****"])
def test_a_garbled_first_number_is_not_taken_for_a_title(tmp_path, first):
    assert "line 1" in refusal(saved(tmp_path, first + "\n2.5\n"), [1, 1])
    assert read(saved(tmp_path, "*****\n3D model\n2.5\n"), [1, 1]).tolist() == [[2.5]]


@pytest.mark.parametrize("separator", ",;\t")
def test_a_row_of_missing_numbers_is_not_dropped(tmp_path, separator):
    path = saved(tmp_path, "1,2,3\n\n,,\n4,5,6\n".replace(",", separator))
    assert "line 3" in refusal(path, [2, 3])
    assert "line 3" in refusal(path, [2, 3], "int")
    assert read(f"{path}:empty_rows=skip", [2, 3], "int").tolist() == [[1, 2, 3], [4, 5, 6]]


@pytest.mark.parametrize("separator", ",;\t")
def test_a_spreadsheets_title_and_last_separators_add_no_numbers(tmp_path, separator):
    for text in "1,2,\r\n4,5, \r\n", "Speeds,\n,\n1,2\n4,5\n":
        assert read(saved(tmp_path, text.replace(",", separator)), [None, None]).tolist() == [[1, 2], [4, 5]]
    assert_reads_as(saved(tmp_path, "1,2,\n4,5,6\n".replace(",", separator)), np.array([[1, 2, np.nan], [4, 5, 6]]))


def test_the_labels_of_a_data_frame_are_not_taken_for_numbers(tmp_path):
    assert "index=False" in refusal(saved(tmp_path, ",0,1\n0,1.5,2.5\n1,3.5,4.5\n"), [None, None])


def test_a_tuple_needs_a_column_for_each_field(tmp_path):
    assert "expected 2 numbers in a row, but found 3" in refusal(saved(tmp_path, "1,2,3\n"), [1], {"#0": "int", "#1": "f64"})


def test_joined_files_must_have_their_columns_in_one_order(tmp_path):
    assert "line 3" in refusal(saved(tmp_path, "# event time\n1 2\n# time event\n4 3\n"), [2], PICK)


@pytest.mark.parametrize("error", ["#NV", "#WERT!", "#SPILL!", "#DIV/0!"])
def test_a_spreadsheet_error_is_no_comment(tmp_path, error):
    assert "line 4" in refusal(saved(tmp_path, f"time;event\n#Note! late\n2;1\n{error};2\n"), [2], PICK)


def test_a_program_finds_its_table_unless_it_was_converted(tessel, tmp_path):
    program = tessel.write("record Pick { event: int, time: f64 }\nregion R = [0..?]\ninput picks: [R] Pick\nprint sum(picks.time)\n")
    saved(tmp_path, CLEAN)
    assert tessel("run", program, "-n", 2).stdout == "1320.75\n"
    np.save(tmp_path / "picks.npy", np.array(PICKS[:1], "i8,f8").view([("event", "i8"), ("time", "f8")]))
    assert tessel("run", program, "--interpret").stdout == "12.5\n"


def test_matrix_market_through_gzip(tmp_path):
    matrix = scipy.sparse.random(300, 200, 0.5, random_state=3)
    scipy.io.mmwrite(tmp_path / "a.mtx", matrix, precision=17)
    text, path = (tmp_path / "a.mtx").read_bytes(), tmp_path / "a.mtx.gz"
    whole = gzip.compress(text[:1000]) + gzip.compress(text[1000:])
    path.write_bytes(whole)
    assert_reads_as(path, matrix.toarray())
    for damaged in whole[:-3], whole[:-8] + b"1234" + whole[-4:]:
        path.write_bytes(damaged)
        assert "truncated or damaged" in refusal(path, [300, 200])
