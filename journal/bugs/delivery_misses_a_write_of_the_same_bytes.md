# A job delivered an output whose pieces another job had removed

**Showed.** Two jobs wrote `model.h5` with `--pieces` on a machine that did not share the submitter's directory. One had written its pieces and was held. The other then delivered the bytes that the file had before,
and removed those pieces as old. Both ended with status 0, and the output could not be read.

**Cause.** Such jobs do not take turns. A write is made again if the submitter's file has changed since it was fetched, and that was judged by its hash alone.

**Fix.** The file's inode and date count too (`edition_of` in `node/delivery.cpp`).

**Cost.** A write was also made again if the file was merely touched meanwhile, which was [a bug of its own](touched_file_is_never_delivered.md).

**Test.** `tests/files/test_pieces.py`: `test_a_job_writes_its_pieces_again_if_another_has_meanwhile_delivered_the_old_values`.

**Found by** looking for siblings of [a race among old pieces](piece_is_rewritten_just_before_its_removal.md).
