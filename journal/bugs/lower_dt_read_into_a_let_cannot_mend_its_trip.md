# A lower `dt` cannot mend a trip that has already read it (open)

**Found by.** A check of a fix.

**Showed.** A slow shot read `dt` at its start, blew up, and failed. With a lower `dt` it fails again, for ever. Release 0.2.0 was mended.

**Cause.** A save by the clock, after the trip's last use of the tunable, replaces the one at the trip's start. The change then waits for the trip's end.

**Fix.** **Not fixed,** and nothing was tried. Keeping the last save at an iteration's end beside the later one would cost a third copy.

**Cost.** None yet.

**Test.** `test_also_if_the_trip_reads_it_only_at_its_start` in `tests/faults/test_saves_in_every_loop.py`, expected to fail.
