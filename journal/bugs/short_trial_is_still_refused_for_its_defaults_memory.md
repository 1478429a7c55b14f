# A short trial is still refused for its default's memory (open)

**Found by.** A check of a fix.

**Showed.** A history of which `--set` leaves ten rows is refused for 800 GB, if the tunable is an end time, a first step or an interval. Release 0.2.0 ran it.

**Cause.** [Storage is chosen](tunable_makes_a_thin_array_dense.md) only at the defaults, and with every integer at 1.

**Fix.** **Not fixed,** and nothing was tried.

**Cost.** None yet.

**Test.** In `tests/launch/test_open_cases_of_tunables.py`, expected to fail.
