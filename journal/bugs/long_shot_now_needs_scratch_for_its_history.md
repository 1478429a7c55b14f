# A long shot needed scratch for its history

**Showed.** A job with `iterate` on its shots finishes in 0.2.0 on a scratch that is smaller than one shot's history. It paused for good. No release had this.

**Cause.** [Saves by the clock](some_loops_offer_no_save.md) took any offer, however much was live.

**Fix.** They now follow the splits' price: at most 10 MB of a tile for each second of the period. A program with an `extern` has no such bound, since no split would ever save it.

**Cost.** A loop with a larger history is saved only by reckoned work, as before.

**Test.** `test_a_loop_whose_work_is_underrated` in `tests/faults/test_saves_in_every_loop.py`.

**Found by** a check of a fix.
