# `%%tessel` missed parameters

**Showed.** A parameter in an imported file, or after a continued line, kept its default.

**Cause.** The names were found with regular expressions.

**Fix.** The magic asks the checker (`tessel check --names`), and its own parser is gone.

**Cost.** One more check of the cell, some milliseconds.

**Test.** `test_the_magic_finds_imported_and_continued_parameters` in `tests/python/test_exact_results.py`.

**Found by** the independent review of 7604032.
