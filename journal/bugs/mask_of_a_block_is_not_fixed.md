# A call changed the mask of its own block

**Showed.** `[R] { if x > 1 { y = clear() } }` and `[R where x > least] { y = raise(least); z = 1 }` ran at the wrong indices.

**Cause.** The test for a changing mask knew only some kinds of statement, and a lone store was never tested.

**Fix.** `changes_of` says what any code changes, through its calls. A prefix's region and mask, and the condition of an `if`, are saved first
whenever that affects them.

**Cost.** One pass to save such a mask. A call that changes nothing no longer causes one.

**Test.** `tests/language/prefixes/fixed_before_calls.tsl`.

**Found by** the independent review of 7604032.
