# Python dropped an `output` that had the name of an `inout` parameter

**Showed.** After `job.step(x)`, where `step` ran `output x = 10 * x`, there was no `job.outputs["x"]`, or it was an older one. Of two outputs whose names shared their first 127 letters, one was dropped too.

**Cause.** The results were put in one dictionary by name.

**Fix.** The `inout` parameters come last, and are taken off the list first. A name that does not fit is an error, as an argument's is.

**Cost.** None. An `inout` value that is not passed as an array has no other place than `job.outputs`, and still hides the output there. `tessel_get` gives the parameter; C finds the output with `tessel_result_at`, and Fortran must `--bind` it to a file.

**Test.** `tests/python/test_exact_results.py`: `test_an_output_may_have_the_name_of_an_inout_parameter`, `test_an_outputs_name_is_not_cut_short`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
