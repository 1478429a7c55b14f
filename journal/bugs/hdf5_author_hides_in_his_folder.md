# A colleague's HDF5 input reached private files from inside his own folder

**Showed.** He filled a file of the user's that the group can write, and moved it to a folder of his that lets in only the user. Its links were then followed to private files.

**Cause.** Nobody of the group could enter that folder, so the file seemed to have no author but the user.

**Fix.** The owner of each folder above a file counts among its authors, if he can write it.

**Cost.** None but those refusals.

**Test.** `tests/files/test_hdf5_links.py`: `test_an_author_cannot_hide_by_moving_the_file_into_his_folder`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
