# A stranger's file beside an output in pieces was given to the HDF5 library

**Showed.** In a sticky scratch folder, any user could have a file of his making parsed under this user's name. A damaged one also kept all old pieces from being removed, for good.

**Cause.** [The search for pieces that are still named](pieces_of_a_kept_dataset_are_removed.md) opened every HDF5 file beside the output.

**Fix.** The file of one who could not replace the output itself is only searched for the pieces' names, as plain bytes.

**Cost.** Only its first 16 MB are searched. A copy of an output in pieces is far smaller, unless whole datasets were there before.

**Test.** `test_his_file_beside_an_output_in_pieces_is_not_shown_to_the_library` in `tests/files/test_other_users.py`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
