# A first row with a remark was dropped as a line of units

**Showed.** `2020-01-01,,(gauge broken)` vanished, and so did a row without values that equalled a padded title. Both came with [the restructuring](../tables-line-by-line.md#fewer-words), and were never released.

**Cause.** One unit in a column that was empty so far made a line of units, whatever else it held. And every repeat of a title was skipped.

**Fix.** A line of units has no date, and its unit is above numbers. A repeated title that could be a row is refused, unless the header follows.

**Cost.** Its first form had [faults of its own](first_row_without_values_is_refused_or_dropped.md).

**Test.** `tests/files/test_table_lines.py`: "a first row with..." and "a row like the title".

**Found by** a check of the fix.
