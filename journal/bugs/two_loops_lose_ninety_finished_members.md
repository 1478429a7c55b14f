# A failure where two loops meet cost 90 finished members

**Showed.** A node froze near the join of two loops of 70 members each.

**Cause.** Each loop began with a fresh allowance of 50, whatever was unsaved from before it.

**Fix.** The unsaved iterations before a loop count against its allowance. A loop whose members count in groups is saved before it ends. See [interim saves](../interim-saves.md).

**Cost.** A loop of over 256 members waits for one save as it ends.

**Test.** `test_a_failure_repeats_at_most_fifty_trips_of_a_member_and_fifty_members` in `tests/faults/test_members_trips.py`. Its programs of the kind "rounds" cover this.

**Found by** a search of 074b70fd.
