# Python's `//` was dropped before `pi` and some imported names

**Showed.** `phase // (2 * pi)` and `n // 2;` silently left their first operand whole. So did `n // ny` and `n // mesh.cells`, if an imported file had `let (nx, ny) = ...` or that record.

**Cause.** A comment reads as a divisor only if its names are known, and these were not.

**Fix.** `pi`, and the imports' patterns and fields, are known; a last `;` ends a divisor.

**Cost.** The comment `// pi` after a formula needs two spaces before it.

**Test.** `tests/diagnostics/floor_division_by_pi.tsl` and `tests/diagnostics/floor_division_by_names_from_elsewhere.tsl`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
