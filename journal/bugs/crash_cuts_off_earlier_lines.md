# A worker that crashed took lines with it that were printed before

**Showed.** Rank 1 crashed in an `extern fn` while rank 0 was behind, and the lines that precede the call in the program never appeared.

**Cause.** Only the program's own errors waited for rank 0.

**Fix.** Every worker notes the last line that it has passed in memory that outlasts it. The command, or the coordinator, ends the workers once that line is out. Rank 0 may need the dead worker to get so far,
so they give up once all the living workers have only waited for 5 s ([at first](slow_rank_loses_lines_to_a_crash.md), after any 5 s without a line).

**Cost.** A store for each printed line. A crash may take 5 s longer to report. `Fault` has a new field.

**Test.** `tests/launch/test_crashes.py`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
