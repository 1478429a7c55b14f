# Weights stood still in a sum along an index

**Showed.** In `[(i, j) in Grid] b = sum[j](a * w)`, `w` was read at the statement's `j`.

**Cause.** Names belonged to factors of regions, and `axis` of a product lost them.

**Fix.** The one rule in `check/implicit_index.cpp` (the manual's "Arrays without subscripts"): each dimension has a name, and a reduction's index takes the place of its namesake.

**Cost.** None.

**Test.** `tests/language/reductions/arrays_without_subscripts.tsl`, and the generator `tests/oracle/names.py`.

**Found by** the independent review of 7604032.
