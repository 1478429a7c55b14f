# A run removed the pieces of another that wrote the same output just after it

**Showed.** Two runs wrote `model.h5` with `--pieces`, the later with the values that the file had before both. Both ended with status 0, and the output could not be read.

**Cause.** A run lists the old pieces while it has the output to itself, but removes them after publishing. Pieces are named by their contents, so the next run may have written the same names again.

**Fix.** At first the list had each file's inode and date, and a file that had been replaced stayed. That left an instant between the test and the removal, so [another fix](piece_is_rewritten_just_before_its_removal.md) has taken its place.

**Cost.** See there.

**Test.** `tests/files/test_pieces.py`: `test_old_pieces_that_another_run_has_written_again_are_not_removed`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
