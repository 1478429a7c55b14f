# A long function of `let`s was refused for each element

**Showed.** Twelve `let`s, each of which used the one before three times, were `too-complex` if the function read an array.

**Cause.** Its formula was too long to write out in place, and nothing else was tried.

**Fix.** It is then called for each element, like any function with a `var`.

**Cost.** It holds its arrays as such a function does.

**Test.** `tests/language/test_calls.py`: `test_a_function_that_is_too_long_to_write_out_is_called`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
