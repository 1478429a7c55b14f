# A change to a tunable is logged but not made, after a last `each`

**Showed.** A program stacked shots in an `each`, and then scaled the image by a tunable. Given another value, the finished job logged the change, ran its end again, and wrote the old image.

**Cause.** Changes were made only where a loop's trip ends, and never inside an `each`. With no later loop there was no such place, so the job's end marked the change as made.

**Fix.** The end of an `each` is such a place too. Its iteration does not depend on timing, though those of its members do. The special case at the job's end is gone.

**Test.** `test_what_follows_a_last_each_takes_the_change` in `tests/launch/test_tunables.py`.
