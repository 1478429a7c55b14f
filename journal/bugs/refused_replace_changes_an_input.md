# A refused `job.replace` had changed some inputs

**Showed.** `job.replace(A=..., b=...)` raised for a `b` of the wrong shape, and the job went on with the new `A` and the old `b`.

**Cause.** Each input was a call of its own.

**Fix.** `tessel_begin_describe` tests an argument that has been put, and `replace` asks that of each input but the first, before it replaces any.

**Cost.** Those inputs are copied twice.

**Test.** `tests/python/test_exact_results.py`: `test_no_input_is_replaced_unless_all_fit`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
