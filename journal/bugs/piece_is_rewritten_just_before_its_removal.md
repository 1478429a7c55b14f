# A run could remove a piece that the next has just written again

**Showed.** Two runs wrote `model.h5` with `--pieces`, the later with the values that the file had before both. The earlier was held just before it removed an old piece, while the later ran.
The earlier ended with status 0, and a piece of the later's output was gone. It was seen only with such a pause.

**Cause.** This is what [an earlier fix](run_removes_the_pieces_of_the_next.md) left. `OldPieces::remove` tested that a piece had not been replaced and then unlinked it, when it no longer had the output to itself.
An index that the later run found in place, and so did not write again, was not even protected by that test.

**Tried.** The piece was renamed aside, judged again there, and put back if it was new. A kill between the two renames left it hidden. So did a mere pause, if another write took the hidden name for an old draft, and removed it.

**Fix.** No system call removes a name only if it still means a given file, but nothing can be moved into a folder that has been removed. So old pieces leave only through a folder that the run makes before it publishes
(`base/files/trash.h`), and a write removes all such folders before it makes a piece on that disk. Each removal comes before the next write, or never. The inodes and dates are gone.

**Cost.** A folder is made and removed on each machine that has old pieces, and each old piece is renamed twice. Each writer of pieces lists their folder once more. What an interrupted run leaves goes with the next write.

**Test.** `tests/files/test_pieces.py`: `test_nor_is_one_that_is_written_again_just_before_its_removal`, with a pause, a kill and a third run.

**Found by** a test of the earlier fix.
