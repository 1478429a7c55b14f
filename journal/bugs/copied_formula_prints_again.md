# An element's line was printed again for each use of its value

**Showed.** If `loud` prints, `[Line where loud(x) > 1] { y = 1; z = 2 }` showed each line twice. So did `twice(loud(x))`, if `twice` names its argument twice. No result changed.

**Cause.** The lines are gathered from the checked tree. By then the checker has copied a mask into each statement of its block, and a function of only `let`s and a `return` into its caller.

**Fix.** A block's mask that prints is stored first. A function is called, and not written out, if the formula would print.
A formula that has a reduction must still be written out. It makes each printing call once, before all else, and where it names the value it calls a copy that prints nothing.

**Test.** `test_a_value_that_is_used_twice_prints_once` in `tests/runtime/test_bad_values.py`.
