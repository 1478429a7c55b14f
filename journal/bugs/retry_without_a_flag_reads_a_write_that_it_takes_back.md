# A retry without a flag file reads a write that it then takes back

**Found by.** A lead from a check of [a fix](retry_reads_the_failed_runs_write_as_an_input.md).

**Showed.** While a flag file existed, a job wrote 5 over its user's 1, and failed. Without the flag it read that file, and printed 5. On one machine, with a tunable, it then put the 1 back.
Otherwise the 5 stays, and a notice names it. That is what any program gives that is run twice.

**Cause.** A replaced file is put back at once only if a tunable changes. A changed input can turn the program another way too.

**At first not fixed.** To put it back at once whenever an input has gone would also put stale files in place of [the results of inputs that were cleared away](retry_deletes_the_results_of_inputs_that_were_cleared_away.md). It would have to be taken back when it is read, which was not built.

**Fix.** [A job only moves forward](../only-forward.md). A failed run no longer publishes what no save covers, so the retry reads its user's file.

**Test.** `test_a_retry_reads_the_users_file_that_the_failed_run_would_have_replaced` in `tests/launch/test_only_forward.py`.
