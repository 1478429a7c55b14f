# A fresh job in a copied project ruined the original

**Found by.** A search of 16550526.

**Showed.** After `cp -r A B; rm B/job/*`, running B removed the hidden folder among A's outputs.

**Cause.** The keys and the list of places survive that `rm`, and were A's.

**Fix.** Without `job.json` the list is not believed.

**Cost.** Hidden files of a job that was removed so stay, unless they lie where the next one writes.

**Test.** `test_a_fresh_job_in_what_is_left_of_a_copy_leaves_the_original_alone` in `tests/launch/test_histories.py`.
