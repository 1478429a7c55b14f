# A finished job did not mention a removed input

**Found by.** A search of 16550526.

**Showed.** A bad file was taken out of a globbed folder. The same command on one machine printed the old stack, with no word of it.

**Cause.** Inputs may be removed once a job has done with them, and computing again would then destroy a right result.

**Fix.** The command names the missing input, beside its advice on how to run afresh. It still computes nothing.

**Cost.** None.

**Test.** In `tests/launch/test_finished_jobs.py`: `test_a_result_that_rests_on_a_removed_input_says_so`.
