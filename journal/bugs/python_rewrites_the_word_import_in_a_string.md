# Python took the word import in a string for a statement

**Showed.** `"{if k > 0 then "import" else "export"}"` became a syntax error. This was never released.

**Cause.** [The fix for relative imports](program_as_text_cannot_import.md) knew strings, but no strings inside them.

**Fix.** The word must begin a statement.

**Cost.** None.

**Test.** `tests/python/test_programs_as_text.py`.

**Found by** a check of the fix.
