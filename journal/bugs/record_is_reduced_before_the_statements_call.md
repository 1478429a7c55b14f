# A record was reduced before the statement's call

**Showed.** `norm(g) / misfit(m, g)` took the norm of the old gradient if `g` was a record.

**Cause.** Such a reduction is named by a statement of its own, which was emitted ahead of the calls to its right. So were a formula in a tuple, and a scan or a keyed reduction that is computed beforehand.

**Fix.** These are marked as early. `early_reads.cpp` moves them behind any call that changes what they read.

**Cost.** In a branch of `if ... then`, the reduction of a record is not named, and so is made again for each field.

**Test.** `tests/language/test_records.py`: `reduction_after_call`, `reduction_after_later_item`, `reduction_in_a_branch`, `formula_after_call`, `scan_after_call`.

**Found by** a search of 074b70fd.
