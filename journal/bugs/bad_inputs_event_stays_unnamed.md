# A bad input's dataset stayed unnamed

**Found by.** A check of a fix.

This is the case of [a mended input that left the bad one's files](mended_input_leaves_files_of_the_bad_one.md) in which the stray output is a dataset of an HDF5 file. The notice went by paths, and so missed it.

**Fix.** The file is taken back. If others have added to it, it cannot be, and the notice names the dataset.

**Test.** In `tests/launch/test_mending.py`: `test_a_bad_inputs_dataset_is_named_if_others_have_added_to_its_file`.
