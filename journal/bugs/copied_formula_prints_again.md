# An element's line was printed again for each use of its value

**Showed.** If `loud` prints, `[Line where loud(x) > 1] { y = 1; z = 2 }` showed each line twice. So did `twice(loud(x))`, if `twice` names its argument twice. No result changed.

**Cause.** The lines are gathered from the checked tree. By then the checker has copied a mask into each statement of its block, and a function of only `let`s and a `return` into its caller.

**Fix.** A block's mask that prints is stored first. A function is called, and not written out, if the formula would print.

**Left.** A formula that has a reduction is still written out, since the function may have no other way to run for each element. It would need the printing call stored first, under the conditions around it.

**Test.** `test_a_value_that_is_used_twice_prints_once` in `tests/runtime/test_bad_values.py`. Its last case is expected to fail.
