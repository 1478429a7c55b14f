# A solver's raised limit started over on one machine

**Found by.** A review.

**Showed.** A finished job computed every iteration again, if its limit was an argument of `cg` or ended a `while`. The answer was right.

**Cause.** It goes on only where that is sure to give a fresh run's result, since going on for any raised limit [gave wrong answers](raised_int_on_one_machine_gives_the_old_result.md). It knew one such spelling.

**Fix.** It goes on if, until the last iteration, the tunable is used only in the last loop's head, and that head is monotonic in it. Calls are followed. The `limit` of a library's solver is taken on trust, and a test holds each solver to that.

**Cost.** None.

**Test.** `test_a_solver_on_one_machine_goes_on_to_the_bits_of_a_fresh_run` in `tests/launch/test_late_changes.py`, and `test_a_while_on_one_machine_goes_on_when_its_limit_is_raised` in `test_finished_jobs.py`.
