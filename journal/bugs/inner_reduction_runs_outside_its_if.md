# An inner reduction ran outside its `if`

**Showed.** In `max[j](if j != i then own[f](...) else 0)`, the inner reduction also ran where the `if` is false, and there never ended.

**Cause.** Its own steps were asked only whether they could fail.

**Fix.** `Effects::needs_guard()` is now the one test of whether code may leave its guard. It knows of failures, unchecked subscripts, `extern` calls, recursion, every loop whose trips are not evidently few, and a reduction's own steps.

**Cost.** Such an inner reduction's results are stored.

**Test.** `tests/compiler/test_guards.py`, "inside another".

**Found by** the independent review of 7604032.
