# A member that failed lost all its saved trips

**Showed.** A member made 400 trips and then failed on a missing input, while an earlier one ran on. The mended job repeated all 400.

**Cause.** A member's copy was dropped when its report came. A failed report is not saved, so later checkpoints had nothing of that member.

**Fix.** The copy stays if the report is a failure.

**Cost.** None.

**Test.** The last in `tests/launch/test_members_changed_inputs.py`.

**Found by** a search of 16550526.
