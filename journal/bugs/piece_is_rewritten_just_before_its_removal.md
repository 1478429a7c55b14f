# Partly open: a run could remove a piece that the next has just written again

**Showed.** Two runs wrote `model.h5` with `--pieces`, the later with the values that the file had before both. The earlier was held just before it removed an old piece, while the later ran.
The earlier ended with status 0, and a piece of the later's output was gone. It was seen only with such a pause.

**Cause.** This is what [an earlier fix](run_removes_the_pieces_of_the_next.md) left. `OldPieces::remove` tested that a piece had not been replaced and then unlinked it, when it no longer had the output to itself.

**Fix.** The piece is renamed aside, judged again there, and put back if it is new. What remains: if the run is also killed between those two renames, the piece keeps its hidden name.
No system call removes a name only if it still means a given file, and taking the output's turn would not do either, since a frozen holder is deposed and may wake.

**Cost.** A rename and two more `stat`s for each old piece.

**Test.** `tests/files/test_pieces.py`: `test_nor_is_one_that_is_written_again_just_before_its_removal`. Its case with a kill is expected to fail.
