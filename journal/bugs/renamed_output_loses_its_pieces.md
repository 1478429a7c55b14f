# An output that was renamed to another ending lost its pieces

**Showed.** After a run with `--pieces`, the user kept the result with `mv model.h5 model.old`. The next run removed its pieces, and `model.old` could no longer be read.

**Cause.** `pieces_in_use` looked only into files whose names end as HDF5's do, or contain the output's.

**Fix.** A file with an unknown ending, none, or a raw file's is looked into if it has HDF5's signature, at its start or after a user block of up to 64 KB.

**Cost.** A write that finds old pieces opens each such file beside the output. One that is HDF5, and is damaged or locked, keeps all the old pieces in place, as an `.h5` file does.

**Test.** `tests/files/test_pieces.py`: `test_an_output_that_is_renamed_keeps_its_pieces_whatever_its_ending`.

**Found by** a tester of the fix of [a race among old pieces](piece_is_rewritten_just_before_its_removal.md).
