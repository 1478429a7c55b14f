# A NumPy array that was given for `inout place: f64[3]` kept its old values

**Showed.** The call returned, and the array was as before. The new values were only in `job.outputs`.

**Cause.** Only parameters that are arrays over regions were copied back.

**Fix.** So is any `inout` value that is given as a NumPy array.

**Cost.** Such an array must now be able to hold the result, as the others must.

**Test.** `tests/python/test_exact_results.py`: `test_an_inout_value_that_is_given_as_an_array_is_changed`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
