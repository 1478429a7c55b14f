# A lost piece was not written again

**Showed** The finished job's command ended with 0, and h5py read NaN there.

**Cause** Only the small file that names the pieces was looked for.

**Fix** A dataset in pieces stands only if that file is unchanged and all its values can be read. Otherwise the end is repeated. A job that leaves
pieces keeps its last checkpoint for that.

**Cost** The default scratch of such a job is not cleared. Until the pieces have been gathered, its command repeats the end instead of showing the
log.

**Test** `tests/files/test_deliveries.py`, `test_a_lost_piece_is_written_again_from_the_last_checkpoint`.

**Found by** the independent review of 7604032.
