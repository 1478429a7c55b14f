# Each run from a restart point repeated its `tuned` events

**Showed.** One change gave several.

**Cause.** Workers report every change that they replay, and the command passed all on.

**Fix.** The point records which have been announced.

**Cost.** One more write of its record for each change.

**Test.** In `tests/launch`, test_restart_points.py: `test_a_tunable_changes_at_the_restart_point_and_keeps_its_value`.

**Found by** a search of 074b70fd.
