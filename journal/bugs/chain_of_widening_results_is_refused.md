# A chain of functions whose results widen was refused

**Showed.** After the fix of `first_return_narrows_the_others`, 16 functions that each had `return 0` before `return next(x)` were "too large to check".

**Cause.** Each was checked twice, with all that it calls.

**Fix.** Returned values are converted once their type is known. Only a function that returns arrays of several types is checked again.

**Cost.** None.

**Test.** `test_a_long_chain_of_functions_whose_results_widen` in `tests/language/test_program_texts.py`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
