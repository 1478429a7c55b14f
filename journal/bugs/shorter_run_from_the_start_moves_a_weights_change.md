# A shorter run from the start moves a weight's change for good

**Found by.** A lead from a check of a fix.

**Showed.** A weight was changed at iteration 30. A limit that a `break` tests was lowered to 5, and set back. The job then gave 355 for 130, with the weight changed at iteration 5.

**Cause.** A run that ends before a change makes it at its end, and records that as its place.

A shorter warm-up does the same, since a place is only an iteration's number.

**At first not fixed.** We worked three cures through, and built none.

| Option | Verdict |
|---|---|
| Leave the change unmade | The closing code would have a value that the user has since replaced |
| Keep the first place beside the new one, for the next run from the start | The short job may also go on from its checkpoint, which has the new weight. A later run from the start would then differ from it. And changes are made in order, so the restored one would hold later ones back |
| Refuse to start over after a weight's change | Most such runs number their iterations as before, and are right. Which do not is known only at their end |

**Fix.** [A job only moves forward](../only-forward.md). No job runs from the start any more, so the lower limit is refused.

**Test.** `test_a_change_follows_the_last_iteration_and_keeps_its_place` in `tests/launch/test_only_forward.py`.
