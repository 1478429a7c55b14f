# `tessel_get` gave another call's result

**Showed.** A process that was forked after a call got, with status 0, the result of the call that its parent made next. And after a call had failed because the job was stopped, `tessel_get` gave the result of the call before.

**Cause.** Only `tessel_put` and the calls tested whose job it is, though the results are in shared memory. A call that could not begin left the old results in place.

**Fix.** Getting results and waiting are refused in a forked process too. Any call, however it fails, ends the results before it.

**Cost.** A forked process can no longer get results, which the header never allowed. Get them before the fork.

**Test.** `tests/python/test_resident.py`: `test_c_never_gets_another_calls_result`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
