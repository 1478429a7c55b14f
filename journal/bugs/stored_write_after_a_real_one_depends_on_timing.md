# Stored numbers that follow real ones depend on what was published

**Found by.** A check of a fix.

**Showed.** A program writes real numbers to a scaled variable, and then integers with `,stored`. The variable keeps its scale in one way of running, and not in another.

**Cause.** Real numbers remove the scale when they are merged, and a write that is superseded may never be.

**Not yet fixed.** Nothing was tried, for lack of time. The table of writes could refuse the second write.

**Test.** An expected failure in `tests/files/test_updates_in_place.py`.
