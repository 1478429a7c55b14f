# A short trial was still refused for its default's memory

**Found by.** A check of a fix.

**Showed.** A history of which `--set` leaves ten rows was refused for 800 GB, if the tunable was an end time, a first step, an interval or a switch. Release 0.2.0 ran it.

**Cause.** [Storage was chosen](tunable_makes_a_thin_array_dense.md) at the defaults, and with every integer at 1. That guessed which value stores least.

**Fix.** No value is guessed. The second choice takes any loop that a tunable bounds to make one trip, any such region to have one index, and any such branch not to be taken.

**Cost.** A few more large arrays start sparse, and become dense as they fill.

**Test.** `tests/launch/test_short_trials.py`.
