# Octave text mat joins its variables

**Showed.** `model.mat:vp` gave vp and then vs.

**Cause.** Octave's names and shapes are comments to the reader of tables.

**Fix.** Such a file is refused under any name, unless it holds one real matrix.

**Cost.** None.

**Test.** `test_plain_numbers` in `tests/files/test_table_lines.py`, the cases "Octave's two" and after.

**Found by** a search of 074b70fd.
