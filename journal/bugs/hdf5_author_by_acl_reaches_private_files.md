# Whoever could write an HDF5 file by an ACL could reach private files

**Showed.** A link that he put in the user's file was followed to the user's private data. So was one of a group's member, if it took a second group
to enter the folder.

**Cause.** Only the owner, the file's group alone, and everybody counted as its possible authors.

**Fix.** Each user and group of the ACL counts, and each is taken to be in the groups that it takes to come near the file.

**Cost.** Such files are refused if they lead to what those users cannot read.

**Test.** `tests/files/test_hdf5_links.py`: `test_whoever_can_write_a_file_counts_as_its_author`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
