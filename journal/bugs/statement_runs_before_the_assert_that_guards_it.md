# A statement ran before the `assert` that guards it

**Showed.** Bad data hung or crashed the job in place of giving the assertion's message. `irfft` overtook its own check of lengths.

**Cause.** `conflict` kept a statement after an `assert` only if it could itself fail or be seen.

**Fix.** What `may_do_harm()` (a loop of unknown length, recursion, an `extern` call) stays after all that can fail or be seen. What `trusts_sizes` (a declaration of an array, a transform, a sweep over a region that no array of its own has) stays after an `assert`.

**Cost.** Such statements no longer share a pass or a round with the reductions of an earlier `assert`. The main job's plan is unchanged.

**Test.** `tests/compiler/test_guards.py`, `test_nothing_outruns_an_error`.

**Found by** the independent review of 7604032.
