# An HDF5 file was fetched while h5py was writing it

**Showed** The job ended with status 1, since the half-written copy could not be opened.

**Cause** The submitter took its turn at the file for a delivery, but not for sending the base.

**Fix** It takes the same lock for both.

**Cost** Other runs' writes to that file wait while it is sent.

**Test** `tests/files/test_deliveries.py`, `test_a_file_that_h5py_is_writing_is_fetched_when_it_has_finished`. `test_a_dataset_that_is_added_during_a_delivery_is_kept` holds the retry.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
