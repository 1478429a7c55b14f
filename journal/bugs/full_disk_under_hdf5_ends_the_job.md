# A full disk under HDF5 ended the job

**Showed.** A full output directory was "a mistake", with status 1, which also removed the job's directory.

**Cause.** Every failure of the library was taken for a fault of the file.

**Fix.** `hdf5_check` throws a WorldError if a system call failed for a reason of the disk's, and so does the gate when it cannot open a
file. Closing the draft is tested too.

**Cost.** None.

**Test.** `tests/files/test_hdf5.py`: `test_a_full_disk_is_no_mistake_of_the_users`.

**Found by** the independent review of 7604032.
