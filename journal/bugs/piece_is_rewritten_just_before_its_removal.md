# Open: a run can remove a piece that the next has just written again

**Showed.** Two runs wrote `model.h5` with `--pieces`, the later with the values that the file had before both. The earlier was held just before it removed an old piece, while the later ran.
The earlier ended with status 0, and a piece of the later's output was gone. It was seen only with such a pause.

**Cause.** This is what [an earlier fix](run_removes_the_pieces_of_the_next.md) left. `OldPieces::remove` tests that a piece has not been replaced and then unlinks it, when it no longer has the output to itself.

**Fix.** No fix was tried. The removal could take the output's turn again, and look there at which pieces are named.

**Cost.** None.

**Test.** `tests/files/test_pieces.py`: `test_nor_is_one_that_is_written_again_just_before_its_removal` is expected to fail.
