# Two leads of the review that were no bugs

**What an `extern fn` writes to rows.** `footprint_of` in `front/check/effects.cpp` ignores `Assemble`. That only fills an array which the checker declares for it, and an
ordinary store then copies the rows to the target, which is counted. A function that assembles rows of `A` while it also has `A` as a parameter is refused, as it was before.

**Seed 900214 of `tests/promises`** once outlasted the harness's 90 s. Run again, on a loaded machine, it ended in time with no finding. A seed does not fix the timing, so that is no proof.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
