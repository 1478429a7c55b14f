# A resident job read an old `.npy` beside an edited table

**Found by.** A search.

**Showed.** `input picks` gave the old values, where `tessel run` refuses.

**Cause.** The checks of files before a run were added only to `tessel run`.

**Fix.** `tessel serve` makes them too, but for the inputs that its caller gives.

**Cost.** None.

**Test.** `tests/python/test_options_of_resident_jobs.py`.
