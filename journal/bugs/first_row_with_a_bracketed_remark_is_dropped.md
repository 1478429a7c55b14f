# A first row with a remark in brackets is dropped (open)

**Found by.** A check of a fix.

**Showed.** `ST01,(FAILED)` just below the header is skipped, so every later value is one place early. Release 0.2.0 refused it.

**Cause.** `is_surely_a_unit` takes nearly any word in brackets for a unit.

**Fix.** **Not fixed,** and nothing was tried.

**Cost.** None yet.

**Test.** In `tests/files/test_open_lines_of_units.py`, expected to fail.
