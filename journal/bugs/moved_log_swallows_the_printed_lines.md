# Replacing `DIR/log` lost all later lines

**Showed.** After an editor, `sed -i` or a rotation, the command printed nothing more and ended with status 0.

**Cause.** The keeper wrote to the file that it had opened, and viewers read whatever had the name.

**Fix.** The lines are kept in `DIR/printed`, which viewers and later runs go by. `log` is a copy that is mended when it is removed, cut or replaced; an edited one is set aside. A viewer gives status 0 only if it has read as many bytes as the job printed. Copying back from the descriptor was rejected, since it cannot undo a cut.

**Cost.** The lines take twice the room, and one more sync a second.

**Test.** In `tests/launch`, test_log.py: `test_no_line_is_lost_whatever_is_done_to_the_log`.

**Found by** the independent review of 7604032.
