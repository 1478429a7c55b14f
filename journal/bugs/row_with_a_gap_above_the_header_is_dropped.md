# A row with a gap was dropped above the header

**Showed.** `ANMO,,5` or `ANMO - 5`, which a sort had moved above the header, passed for a title.

**Cause.** The line had to have numbers just where the first row had them, and any dash made a sentence.

**Fix.** It is compared with what the columns hold in the first 50 rows, and may have gaps. A dash makes a sentence only between words.

**Cost.** None.

**Test.** `tests/files/test_table_lines.py`: "a row with a gap above the header" and the next.

**Found by** a review of the reader, while it was restructured.
