# A long Fortran record was misread

**Showed.** The markers between subrecords were taken for data.

**Cause.** `skip=4,trailing=4` only cut bytes off the ends.

**Fix.** If the bytes around the data are Fortran's markers, in either byte order, the subrecords are followed. Other headers and trailers
are skipped as before.

**Cost.** Newly refused: several records read as one, and a record that lacks some subrecords.

**Test.** `tests/files/test_raw.py`: `test_a_fortran_record_in_subrecords`.

**Found by** the independent review of 7604032.
