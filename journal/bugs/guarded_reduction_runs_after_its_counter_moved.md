# A guarded reduction ran after its counter had moved

**Found by.** A check of a fix.

**Showed.** In `let e = norm(a[k, i]); k += 1; if k == n or norm(a[k, i]) < e`, the second reduction ran although `k == n`, and failed. No release had this.

**Cause.** The fix of [the inner grid](test_over_the_inner_grid_takes_four_rounds.md) compared two reads by their text.

**Fix.** Subscripts and masks count as the same only if nothing ever assigns their variables.

**Cost.** None.

**Test.** `tests/at_scale/test_spellings_of_tests.py`.
