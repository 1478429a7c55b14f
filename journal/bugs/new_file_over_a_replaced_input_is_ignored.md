# A new file in place of a replaced input was ignored and overwritten

**Showed** The resumed job gave the old model's answer with status 0, and the user's better model was gone.

**Cause** Only the hidden original was checked, never the file under the real name.

**Fix** The record beside the file has the hash of the original and of each write, listed before it shows. A file that is none of these is refused at
each start, on attaching, and just before each write, also by the submitter for a delivery.

**Cost** Rank 0 hashes such a file once more for each write, and syncs the record.

**Test** `tests/files/test_inputs_by_contents.py`, `test_a_new_file_in_place_of_an_input_that_the_job_replaces_is_refused_and_kept`.

**Found by** the independent review of 7604032.
