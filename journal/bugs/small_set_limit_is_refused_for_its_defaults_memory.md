# A short trial was refused for its default's memory

**Found by.** A check of a fix.

**Showed.** `--set limit=10` was refused for lack of 8 TB. And a tunable without a default still changed bits.

**Cause.** [Our fix](raised_limit_gives_other_bits_with_a_large_history.md) chose storage by the default. We had guessed that unknown trips would make a vast history dense, but they are taken to be few.

**Fix.** We then took a tunable as unknown, [which was wrong too](tunable_makes_a_thin_array_dense.md).

**Cost.** As there.

**Test.** `test_a_short_trial_needs_no_room_for_the_default_limit` in `tests/launch/test_copies_and_stores.py`.
