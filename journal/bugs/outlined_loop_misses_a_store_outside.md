# A loop that ran for each index alone missed a store outside its array

**Showed.** A store outside an array that was declared in such a loop, over a smaller region, was no error.

**Cause.** Every array that the loop declared became one variable for each index.

**Fix.** Only one that is over the prefix's region does.

**Cost.** Other such loops run in step.

**Test.** `tests/language/errors/store_outside_an_array_of_a_loop.tsl`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
