# A scan of look-ups in a large table gave zeros

**Showed.** `sums = scan sum(table[key])` left `sums` zero if the table was too large for each tile to hold. Random seed 7152 found it, with low thresholds, half an hour after f87dd120. No release had it.

**Cause.** Both versions of such a statement share one reduction, and so one target. `widen_versions` began to copy the store of the result into each. `swap_instead_of_copying` then
pointed the reduction at `sums` for the first version's sake, and the second swapped the result away.

**Fix.** A reduction that has several sweeps keeps its target.

**Why the tests missed it.** None of those that were run copied the result of such a scan in the version for large tables.

**Test.** `tests/compiler/test_versions.py`.
