# A test over the inner grid took four rounds

**Found by.** A search of 074b70fd.

**Showed.** Four reductions over `shrink(Grid, 1)` took four rounds, while `explain` said one.

**Cause.** Such a region might be vast, and its reads might lie outside the array. The report named only the first; mending that alone changed nothing. `explain` skipped every branch.

**Fix.** Neither is a risk if a reduction before the test visits the same indices, and reads the same places of an array of that shape. `explain` follows the branches that a trip must take for the loop to go on (`ir/exits`).

**Cost.** None.

**Test.** `tests/at_scale/test_spellings_of_tests.py`.
