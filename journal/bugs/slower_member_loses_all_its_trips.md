# A slower member lost all its trips

**Showed.** A killed worker cost a member all 300 of its trips, even with `--save-period 1`.

**Cause.** Only a wave's longest member adds to the job's count, and [a checkpoint was named by that count](each_loses_more_than_fifty_trips.md).

**Fix.** [Interim saves](../interim-saves.md).

**Cost.** It is measured there.

**Test.** `test_a_failure_repeats_at_most_fifty_trips_of_a_member_and_fifty_members` in `tests/faults/test_members_trips.py`.

**Found by** a search of 074b70fd.
