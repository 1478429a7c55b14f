# One failed look at a directory removed the pieces of a kept copy

**Showed.** With `kept.h5`, a copy of an earlier `--pieces` output, beside it, one EIO in listing the directory or in examining the copy made the next write remove the pieces of `kept.h5`, with status 0. Found by failing each system call of a run in turn.

**Cause.** `paths_in`, `lstat` and `access` took every error for an absence.

**Fix.** `base/file.h` now says what an absence is (`is_absence`), and has `status_if_present`, `link_if_present` and `all_paths_in`, which throw for anything else. If a copy cannot be ruled out, no piece is removed. The lock on an HDF5 file and the fences list directories that way too.

**Cost.** Old pieces may stay until the next write.

**Test.** `tests/files/test_failing_disks.py`: `test_the_pieces_of_a_copy_stay_if_it_cannot_be_seen`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
