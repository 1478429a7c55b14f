# A write-protected output was refused only after the work

**Showed** A colleague's file in a shared directory, or one of mode 444, cost a run without checkpoints all its work.

**Cause** Only the directory was checked beforehand, and for a link the wrong one.

**Fix** A new job is refused at once for a file that a statement at its top level would write and may not replace.

**Cost** None.

**Test** `tests/files/test_replacing.py`, `test_a_write_protected_output_is_refused_before_the_work`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
