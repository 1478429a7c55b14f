# An output that was kept as `model.partial-result.h5` lost its pieces

**Showed.** After a run with `--pieces`, the user kept the result under that name. The next run removed its pieces, and it could no longer be read.

**Cause.** `pieces_in_use` took any name with `.partial-` in it for one of Tessel's drafts, and did not look into the file.

**Fix.** Only a hidden file is taken for a draft.

**Cost.** None.

**Test.** `tests/files/test_pieces.py`: `test_an_output_that_is_renamed_keeps_its_pieces_whatever_its_ending`.

**Found by** a tester of the fix of [renamed_output_loses_its_pieces](renamed_output_loses_its_pieces.md).
