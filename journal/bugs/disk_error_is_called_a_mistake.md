# A disk's error was called a mistake in the input

**Showed.** One EIO ended a job with status 1 and no retry: a `.npz` file was "truncated", a SEG-Y cube had "the shape (6, 4)", an input was "missing", or a file that the job wrote was "not on machine0".

**Cause.** The failures of libzip and segyio, of HDF5's `lstat`, and of `access` and `exists`, were not told from damage and absence.

**Fix.** They are WorldErrors if `is_trouble` says so of errno, as HDF5's were, or if they are no absence.

**Cost.** None.

**Test.** `tests/files/test_failing_disks.py`: `test_an_input_that_the_disk_fails_to_give_is_not_called_wrong`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
