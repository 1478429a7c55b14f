"""Lines that only just pass for titles, remarks or rows."""

import pytest

ROWS = "0 5.8\n0.01 6.5\n"


def read(tessel, text, status):
    tessel.write(text, "t.csv")
    return tessel("run", tessel.write('input t: [0..?] f64 from "t.csv:depth"\nprint t'), "--interpret", status=status)


@pytest.mark.parametrize("text", [
    "ANMO,34.9,1950\nStation,lat,depth\nTUC,32.3,910\nWCI,38.2,210\n",
    "Tucson,1950\nsite,depth\nReno,910\nElko,210\n",
    "station,depth\nMIN,1\nORV,2\nMean,1.5\n",
    "net,station,depth\nIU,A,1\nIU,B,2\nIU,Total for IU,3\n",
    "# depth dt=0.01\n" + ROWS,
])
def test_one_that_would_lose_add_or_misname_a_row_is_refused(tessel, text):
    assert "t.csv" in read(tessel, text, 1).stderr


def test_a_title_with_a_setting_is_passed_over(tessel):
    assert read(tessel, "# depth dt=0.01\n# time depth\n" + ROWS, 0).stdout == "[5.8 6.5]\n"


def test_columns_may_be_named_by_the_values_of_one_setting(tessel):
    assert read(tessel, "depth T=5 T=10\n1 2 3\n4 5 6\n", 0).stdout == "[1 4]\n"
