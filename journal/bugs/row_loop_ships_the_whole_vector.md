# A loop over compressed rows ships the whole vector

**Still open.** No fix has been tried yet.

**Showed.** Every process gets the whole vector in every iteration, and a copy of the matrix.

**Cause.** A loop whose bounds differ by index becomes a function, whose computed subscripts need whole tables.

**To try.** Also emit the form that runs in step with gathers, and choose by `kernel::can_look_up`.

**Test.** `test_a_loop_over_compressed_rows_gets_only_its_entries` in `tests/at_scale/test_ordinary_spellings.py`, which is expected to fail.
