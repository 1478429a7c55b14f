# A stray key of a whole row was blamed on the program's first line

**Showed.** `min[i in R, j in C per i % 8](p[i, j])` into seven keys failed, rightly, but the error pointed at line 1, if the rows were long or `p` was sparse. Release 0.3.0 has it.

**Cause.** Such a reduction takes the rows first. Its key is then wrapped in a test for empty rows, and the wrapper had no place in the source.

**Fix.** The wrapper takes the key's place (`use_keys_only_if`). The error's note still names only the row's index.

**Test.** `tests/language/errors/key_of_a_long_row.tsl`.

**Found by** [random programs with planted errors](../a-fourth-search.md).
