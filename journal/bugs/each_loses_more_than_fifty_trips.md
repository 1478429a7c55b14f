# In an `each`, a failure can cost more than 50 trips

**Showed.** Of two members with 400 trips each, the second made its trips after the first had finished. A kill at its last trip cost all 400. And of 2,560 members, a kill cost the 200 that had finished. Both answers were right, and the job lost fewer than 50 of the iterations that it counts.

**Cause.** A checkpoint is named by its iteration, so a job can be saved only when its count rises. That count must follow from the members alone, since outputs and layouts depend on it ([the design](../each.md)).
So a wave counts only its longest member's trips, and a member that is no longer than an earlier one of its wave counts none. A member with a large state also copies it at no more than 10 MB a second. More than 256 members count in groups.

**Not yet fixed.** Neither of these was built.

| Option | Why not |
|---|---|
| Count every trip of every member | With 8,000 workers, 50 trips are a 160th of one step of each. The job would do nothing but save |
| Name checkpoints by a number of their own, which may depend on timing, and hold each member 50 trips beyond its saved copy | This is the cure. But the protocol, the stores, the publisher and the places of tunables all compare iterations. It also brings back the cost of copying a wave field every 50 steps |

**Test.** `test_a_failure_costs_a_later_member_at_most_fifty_trips` and `test_a_failure_costs_at_most_fifty_of_very_many_members` in `tests/faults/test_each.py`, which are expected to fail.
