# A damaged name in an .npz gave another array

**Showed.** One changed bit in the archive's directory made `input v0` read v1.

**Cause.** No checksum covers a name. The later of two alike was taken, and a member that no longer ended in `.npy` left another as the only array.

**Fix.** Every member counts. Where two have one name, the members' own headers must agree with the directory.

**Cost.** An archive that has a name twice, and whose members do not lie end to end, is refused.

**Test.** `test_a_damaged_name_is_told_from_an_array_that_was_appended_again` and `test_an_array_whose_name_is_damaged_still_counts` in `tests/files/test_chosen_datasets.py`.

**Found by** a search of 074b70fd by a tester.
