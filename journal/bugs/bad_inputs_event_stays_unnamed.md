# A bad input's dataset stays unnamed (open)

**Found by.** A check of a fix.

This is the case of [a mended input that leaves the bad one's files](mended_input_leaves_files_of_the_bad_one.md) in which the stray output is a dataset of an HDF5 file. The notice goes by paths, and so misses it. That entry has the test.
