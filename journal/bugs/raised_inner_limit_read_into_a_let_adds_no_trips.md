# A raised inner limit that is read into a `let` adds no trips (open)

**Found by.** A check of a fix.

**Showed.** A finished job printed the new limit beside the old result, with status 0. So did 0.2.0.

**Cause.** The search for a loop's limits follows arguments, but no `let` in a loop's body, and no `break`.

**Fix.** **Not fixed,** and nothing was tried.

**Cost.** None yet.

**Test.** In `tests/launch/test_open_cases_of_tunables.py`, expected to fail.
