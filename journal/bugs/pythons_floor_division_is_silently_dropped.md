# Python's `//` was silently dropped

**Showed.** `let m = n * 3 // 2` gave `n * 3`; `"{n // k}"` and `print n // 2` printed `n`; `m // factor` passed if `factor` was declared later.

**Cause.** Any number after a digit or in a `print` was excused as a remark, and only the names seen so far counted.

**Fix.** Only a number after a whole constant (`n = 100 // 200`) is excused. The file's names are collected first, and a `{hole}` has no comments.

**Cost.** A file is split into tokens twice. `print n // 7` is refused, which `tests/diagnostics/python_syntax.tsl` had recorded as accepted; two
spaces before the comment cure it.

**Test.** `tests/diagnostics/floor_division.tsl`.

**Found by** the independent review of 7604032.
