# A Matrix Market file that claimed no columns lost its entries

**Showed.** With the sizes `3 0 1`, `--interpret` read an empty array. A compiled run refused it.

**Cause.** Only the runtime looks at entries that no element needs.

**Fix.** Such sizes are refused.

**Cost.** None.

**Test.** `test_a_matrix_without_columns_has_no_entries` in `tests/files/test_damaged_headers.py`.

**Found by** [changing each byte of a header](../fuzzing-the-readers.md).
