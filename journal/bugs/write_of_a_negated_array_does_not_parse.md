# `write -vp to ...` did not parse

**Showed.** A syntax error, as for `write (a + b) / 2 to ...`.

**Cause.** `write` can be a name, and was taken for the statement only before a word.

**Fix.** Before `-` or `(`, it is the statement if `to` follows on its line, outside parentheses.

**Cost.** None.

**Test.** `tests/language/test_names.py`: `test_write_starts_a_statement_before_any_formula_and_can_still_be_a_name`.

**Found by** a search of 074b70fd.
