# Adding a dataset to a colleague's file made it trusted, and locked him out

**Showed.** He let the user write his HDF5 file by an ACL. After one write its links were followed to the user's private files, and he could no longer read it himself.

**Cause.** The new file is the user's. Its ACL did not name the old owner, and was dropped if the group could not be kept.

**Fix.** `acl_for_heir` in `base/files/audience.cpp` names the owner and the group that the new file cannot have, with their old rights.

**Cost.** Such an ACL has one or two more entries.

**Test.** `tests/files/test_other_users.py`: `test_his_file_is_still_his_work_once_the_user_has_added_to_it`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
