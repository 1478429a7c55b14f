# In an `each`, a failure can cost more than 50 trips

**Showed.** Of two members with 400 trips each, the second made its trips after the first had finished. A kill at its last trip cost all 400. And of 2,560 members, a kill cost the 200 that had finished. Both answers were right, and the job lost fewer than 50 of the iterations that it counts.

**Cause.** A checkpoint is named by its iteration, so a job can be saved only when its count rises. That count must follow from the members alone, since outputs and layouts depend on it ([the design](../each.md)).
So a wave counts only its longest member's trips, and a member that is no longer than an earlier one of its wave counts none. A member with a large state also copies it at no more than 10 MB a second. More than 256 members count in groups.

**Fix.** [Interim saves](../interim-saves.md). A member waits rather than run 50 trips beyond its saved copy, and the dealer waits rather than leave 50 finished members unsaved.

**Cost.** It is measured in that entry.

**Test.** `test_a_failure_costs_a_later_member_at_most_fifty_trips` and `test_a_failure_costs_at_most_fifty_of_very_many_members` in `tests/faults/test_each.py`; `tests/faults/test_members_trips.py`.

**Found by** a check of the promises for 0.2.0.
