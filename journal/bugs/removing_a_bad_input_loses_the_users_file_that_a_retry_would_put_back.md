# Removing a bad input lost a user's file that a retry would put back

**Found by.** A check of [a fix](retry_deletes_the_results_of_inputs_that_were_cleared_away.md).

**Showed.** A changed job read the failed run's write in place of the user's file, which was then deleted.

**Cause.** That fix took nothing back once an input was gone.

**Fix.** After a change, a file that replaced an older one is still taken back. It is always set aside.

**Cost.** None.

**Test.** `test_a_change_puts_the_users_file_back_although_a_bad_input_was_removed` in `tests/launch/test_daily_runs.py`.
