# In a resident job, a default could see a later parameter

**Showed.** With a top-level `n`, `fn f(x: [0..n] f64, b: int = n, n: int = 3)` gave `b` the parameter `n` when it was called from Python, and the top-level one when the program called it. Related functions ended the job with a false error, or could not be called, such as one whose default calls a `fn` parameter.

**Cause.** The driver declares all the parameters in one scope, in the order in which their types need them, and did not bring forward what a default needs.

**Fix.** Each parameter follows all that its type and its default name. One whose name a default uses for something else gets another name in the driver.

**Cost.** None.

**Test.** `tests/python/test_exact_results.py`: `test_a_default_sees_only_the_parameters_before_it`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
