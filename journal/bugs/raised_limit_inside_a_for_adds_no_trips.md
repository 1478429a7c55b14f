# A raised limit inside a `for` added no trips

**Found by.** A check of a fix.

**Showed.** As in [the same bug with `iterate`](raised_inner_limit_adds_no_trips.md), if both loops were plain.

**Cause.** That fix went by the word `iterate`. Without one inside it, the outer loop's trips are the iterations too.

**Fix.** It asks what the compiler does.

**Cost.** As there.

**Test.** `test_a_raised_inner_limit_of_plain_loops_counts` in `tests/launch/test_finished_jobs.py`.
