# The markers between Fortran records were read as data

**Showed.** A file of several records, read with `skip=` and `trailing=` into a region of length `?`, was refused as a rule. But if its first record was empty, or its markers had
eight bytes, the markers became elements, with status 0.

**Cause.** `fortran_record` knew only markers of four bytes, and gave up at an empty first record, since plain zeros look the same.

**Fix.** It tries both widths, and walks past up to eight empty records. A file counts as records only if the markers fit it exactly and one record has data.

**Cost.** None.

**Test.** `tests/files/test_raw.py`: `test_no_marker_between_fortran_records_is_read_as_data` and `test_zeros_are_no_fortran_records`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
