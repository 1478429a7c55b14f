# `break` and `return` ignored a prefix's mask

**Showed.** `[Grid where is_nan(u)] break` left the loop though nothing was NaN. `continue`, `return`, `print`, a call and an inner prefix ignored the
mask too.

**Cause.** Only an `if` or a loop counted as a mask; the prefix's own did not.

**Fix.** It counts too. `how_it_obeys` in `check/statements.cpp` says for every kind of statement, with no default, whether it can stand under a mask.

**Cost.** Those statements are refused under a masked prefix, as `not-uniform`, like under an `if` that differs by element. For `print`, see
`print_under_a_masked_prefix_is_refused.md`. Three recorded diagnostics changed their words.

**Test.** `tests/diagnostics/prefixes.tsl`.

**Found by** the independent review of 7604032.
