# Many pieces were read as fill values

**Showed.** With more tiles than `ulimit -n`, h5py silently gave -1 or NaN for part of a complete output.

**Cause.** Each tile had a file, and the library holds them all open and takes one that it cannot open for missing.

**Fix.** A dataset has at most 256 pieces. Consecutive tiles share one, each below the last, and travel to the worker of the first.

**Cost.** With more than 256 tiles, at most 256 workers write, and most tiles cross the network once. A reader that holds four such datasets
open at once can still reach a limit of 1,024. That, like a missing piece, is [now an error](h5py_reads_fill_for_a_piece_it_cannot_open.md).

**Test.** `tests/files/test_pieces.py`: `test_h5py_reads_any_number_of_tiles_within_the_usual_limit_on_open_files`.

**Found by** the independent review of 7604032.
