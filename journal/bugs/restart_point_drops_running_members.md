# A restart point dropped running members

**Showed.** A job on one machine was stopped inside an `each`, and its members began again from their first trips.

**Cause.** Members copied their state only in a job with checkpoints. And a point could be made only when one of the job's iterations ended.

**Fix.** They copy it for restart points too. If an order for a point has waited a second, the workers obey it at an [interim point](../interim-saves.md).

**Cost.** A member's state is held twice. One of over 64 MB is not copied if the machine lacks the memory to spare, and then still begins again. No point is made before the job's first iteration.

**Test.** `test_a_stop_keeps_the_trips_of_a_member_that_ends_no_iteration` in `tests/faults/test_members_trips.py`.

**Found by** a search of 074b70fd.
