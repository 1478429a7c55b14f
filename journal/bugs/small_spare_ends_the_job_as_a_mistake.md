# A spare with less memory ended the job as a mistake

**Showed.** A small spare took over. At the next large array the job ended with status 1, beside a spare that was large enough.

**Cause.** Arrays that do not fit the smallest machine were always the user's mistake. During a restore they were trouble, but of whichever machine reported first.

**Fix.** `Instances::refuse` follows the rule for [a missing input](later_input_missing_on_one_machine_ends_the_job.md): once an iteration has ended, it is the smallest machine's trouble if at least half of them have enough.

**Cost.** With no spare that is large enough, such a job pauses instead of ending.

**Test.** `tests/faults/test_small_machine.py`.

**Found by** a tester of the fix of that bug.
