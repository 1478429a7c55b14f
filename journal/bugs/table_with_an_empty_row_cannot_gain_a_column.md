# A table with an empty row cannot gain a column

**Found by.** A check of a fix.

**Showed.** A table that ends with `,` is read whole, but writing it back with one more field is refused. 0.2.0 wrote it.

**Cause.** `layout_of_old` tries each field alone as `f64`, for which an empty row is in doubt.

**Fix.** The old table is surveyed with the type that the program read, which the reader now reports.

**Cost.** None.

**Test.** `tests/files/test_partial_updates.py`.
