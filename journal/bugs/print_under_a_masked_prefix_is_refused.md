# A `print` under a masked prefix was refused

**Showed.** After the fixes for statements that ignored their prefix, `[Ocean] iterate ... { u += 1; print sum(u) }` was refused, and so was
`[Grid] for ... { write u to ... }` with `u` over `Grid`. Both had run, and rightly.

**Cause.** All that happens once was refused under a mask, and files under any prefix.

**Fix.** A `print` of values, and a call that changes no array, happen if the mask holds anywhere. A file, like a call, may take an array that the prefix covers exactly.

**Cost.** An `any` over the region for each such statement under a mask.

**Test.** `tests/language/prefixes/what_happens_once.tsl`, `tests/diagnostics/prefixes.tsl`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
