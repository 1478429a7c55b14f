# A spreadsheet's footnote became a row of NaNs

**Showed.** `Source: ISC,` below the rows, or the heading `Second day,` among them, added a NaN to the column that was read.

**Cause.** A spreadsheet pads such a line to the rows' width. Only the first row was examined for that.

**Fix.** Any row that has no number, and has text where the first rows have numbers, is refused.

**Cost.** A true row of that form needs `empty_rows=nan`. A footnote below a column of text is still a row, as a station without values is.

**Test.** `tests/files/test_table_lines.py`: "a footnote" and "a heading among the rows".

**Found by** a review of the reader, while it was restructured.
