# Originals and versions evaded the test of another user's links

**Showed.** A colleague who swapped a shared folder for his link at the right moment had the user's private namesake of an output linked into that folder, as its original. And his link to a private
file that a saving job had written was followed, though any other job refuses it.

**Cause.** The original was linked by two paths, which the kernel looks up one after the other. A version or an original is read by its own path, which has no links left to test.

**Fix.** The original is linked within one open folder, which was tested. The path that the program gave is tested before a kept file is read in its place.
Fences and records still go by path. Each has the job's name and mode 600, and only such files are removed, so a swap can do no more than leave one elsewhere.

**Cost.** A few system calls on rank 0 for each reading.

**Test.** `tests/files/test_other_users.py`: `test_no_private_file_is_kept_as_an_original_in_a_folder_that_he_swaps`, and the next.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
