# Open: a failure can cost more than 50 finished members in all

**Showed.** A plain `each` repeated up to 54 members that had come to their last statement. With an `each` inside each member, it repeated up to 100 inner ones. The answers were right.

**Cause.** The dealer stops at 50 unsaved members, but the one that each team is running may then finish too. And each outer member has a dealer of its own, with its own 50, as it has its own 50 iterations.

**Not fixed.** A bound of 50 in all would let no more than 50 members run at once, since all may finish in one instant. That would leave most of a large job idle, so [the design](../interim-saves.md) counts those members as still running.
Inner loops could share one allowance if rank 0 dealt it out, which was not tried.

**Test.** `test_a_failure_costs_at_most_fifty_finished_members_of_all_inner_loops_together` in `tests/faults/test_members_trips.py`, expected to fail.

**Found by** a check of a fix.
