# A stranger's symbolic link made an input of a private file

**Showed.** His `survey/speed.npy` led to a file in the user's home, whose values then went into an output that he could read.

**Cause.** Only links inside HDF5 files were tested.

**Fix.** `open_input` refuses an input whose name is another user's link to a file of the user's that he could not read.

**Cost.** Such a link is refused even if it was well meant. For links among the folders above, see [that bug](strangers_link_among_the_folders_is_followed.md).

**Test.** `tests/files/test_hdf5_links.py`: `test_a_strangers_symbolic_link_leads_to_nothing_private`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
