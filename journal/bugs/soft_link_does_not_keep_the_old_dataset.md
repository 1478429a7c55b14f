# A soft link did not keep the old dataset, as the manual said it would

**Found by.** A search of 074b70fd.

**Showed.** Writing `model` changed `start`, a soft link to it. The manual said that the old values stay under that name.

**Cause.** The manual's sentence was wrong. It described a write *to* the link's name, which does leave the target alone.

**Fix.** The manual is corrected. A soft link is a name for a name, so it leads to the new values, as it does after h5py writes. The job reads it back so too, through chains of links and through one that dangled before the write.
Our first fix followed the sentence, and made such links hard before the write. That silently cut a link such as `latest` from its dataset, which is itself a change that nobody asked for, and an existing test had to be reversed. It is undone, and that test is back.

**Cost.** Reading a dataset from a file that the job has added to starts one more process. To keep old values, use a hard link or a copy.

**Test.** `test_a_read_after_a_write_gets_the_dataset_that_it_names` in `tests/files/test_what_a_path_means.py`, and `test_its_own_library_finds_the_new_values_and_all_else_unchanged` in `test_updates_in_place.py`.
