# A raised inner limit added no trips

**Found by.** A search of 16550526.

**Showed.** A finished job printed the new limit beside the old result, if that loop lay inside an `iterate` or an `each`.

**Cause.** It passed for the last loop, but the outer trip ends one more iteration.

**Fix.** The job starts over, unless the outer limit changes too: then the new trips get the new inner limit.

**Cost.** Changing only an inner limit costs the whole run.

**Test.** In `tests/launch/test_finished_jobs.py`: `test_a_raised_inner_limit_counts`.
