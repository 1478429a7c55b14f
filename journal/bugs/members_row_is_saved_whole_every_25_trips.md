# A member's row was saved whole every 25 trips

A check of a fix found it. It has the cause, the fix and the test of [a member's files](members_snapshots_are_saved_again_every_25_trips.md).
