# An `.npy` field with both kinds of quote was called damaged

**Found by.** A review.

**Showed.** A structured array with the field `lat 5'30" N` was refused for a damaged header.

**Cause.** The parser of Python's literals ended a string at an escaped quote.

**Fix.** It passes over escapes, and the writer chooses its quotes as Python does.

**Cost.** None.

**Test.** `test_a_fields_name_may_have_any_quotes` in `tests/files/test_npy.py`.
