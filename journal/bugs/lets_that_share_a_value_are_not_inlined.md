# A function with `let a, b: T = value` was no longer written out in place

**Showed.** After the fix of `shared_first_value_is_computed_for_each_name`, such a function was refused for each element if it held a whole reduction.

**Cause.** Inlining left out declarations of several names.

**Fix.** It gives the value to each of them.

**Cost.** None.

**Test.** `tests/language/functions/lets_that_share_a_value.tsl`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
