# Inner members lost the file that their outer member had written

**Found by.** A review of a member's reading back.

**Showed.** Members of an inner `each` that read it side by side failed now and then, since it was not there.

**Cause.** The outer member made a private copy for each question, and removed the one before, which another inner member was about to read.

**Fix.** It keeps one copy for each write. They go when the member itself has read one, or the next member begins.

**Cost.** None.

**Test.** `test_inner_members_read_their_outer_members_file_side_by_side` in `tests/files/test_what_a_path_means.py`.
