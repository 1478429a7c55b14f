# The total of a record depended on its caller

**Found by.** A check of a fix.

**Showed.** A helper with `let n = size(region_of(x)); return sum(x / n)` gave another number when a function with an index of one field called it. No release had this.

**Cause.** It [inherited the tie](helper_in_a_tied_function_gives_every_field.md), so `n` was one field's size.

**Fix.** A helper inherits the tie only if that changes the type of its result, or it cannot be checked without.

**Cost.** It is checked once more.

**Test.** `total_in_a_helper` in `tests/language/test_records.py`.
