# A first row with a remark in brackets was dropped

**Found by.** A check of a fix.

**Showed.** `ST01,(FAILED)` just below the header was skipped, so every later value was one place early. Release 0.2.0 refused it. Above plain numbers, 0.2.0 too dropped `(FAILED),(FAILED)` and `lost,lost`.

**Cause.** Nearly any word in brackets counted as a unit.

**Fix.** Only a known unit makes a line one of units. See [the decision](../tables-line-by-line.md#the-line-below-the-header).

**Cost.** A line with only unknown units needs `:units=line2`.

**Test.** `test_any_other_text_above_numbers_is_in_doubt_until_the_path_says` and `test_plain_numbers_lose_no_row_of_remarks` in `tests/files/test_lines_of_units.py`.
