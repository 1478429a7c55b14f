# A table with an empty row cannot gain a column

**Found by.** A check of a fix.

**Showed.** A table that ends with `,` is read whole, but writing it back with one more field is refused. 0.2.0 wrote it.

**Cause.** `layout_of_old` tries each field alone as `f64`, for which an empty row is in doubt.

**Not yet fixed.** Nothing was tried.

**Test.** An expected failure in `tests/files/test_partial_updates.py`.
