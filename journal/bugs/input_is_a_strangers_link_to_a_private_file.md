# A stranger's symbolic link made an input of a private file

**Showed.** His `survey/speed.npy` led to a file in the user's home, whose values then went into an output that he could read.

**Cause.** Only links inside HDF5 files were tested.

**Fix.** `expect_no_bait` refuses an input whose name is another user's link to a file of the user's that he could not read.

**Cost.** Such a link is refused even if it was well meant. Links among the folders above are still followed, since sites make those.

**Test.** `tests/files/test_hdf5_links.py`: `test_a_strangers_symbolic_link_leads_to_nothing_private`.
