# Ordinary Python values were refused

**Showed.** A number that one cell had output was no `param` of the next. A nullable pandas column, and a DataFrame's rows with an unused date, ended in NumPy's error about object arrays.

**Cause.** An output of one value is an array of one. And only a whole DataFrame's columns were rid of objects.

**Fix.** A parameter may be spelt as a list of one. Every field of a record, and every nullable column, is converted as a DataFrame's column is.

**Cost.** `--set n=[3]` is now accepted.

**Test.** `tests/python/test_values_passed_on.py`, the last two.

**Found by** a search of 16550526 by a tester.
