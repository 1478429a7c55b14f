# Open: a function that is written out in place does not evaluate what it does not use

**Showed.** `first(i, x[i + 9])` reports no error for each element if `first` ignores its second argument; called once, it does. The values are right.

**Cause.** Arguments and `let`s are put where their names are used, and nowhere else.

**Fix.** None yet; not tried.

**Cost.** None.

**Test.** `tests/language/test_known_issues.py`, expected to fail.
