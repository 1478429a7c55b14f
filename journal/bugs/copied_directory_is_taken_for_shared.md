# A copy of the output directory was taken for the directory

**Showed** After `rsync` of the project to the machines, no output reached the submitter; status 0.

**Cause** The proof of sharing was the existence of an empty file, and a copy had it too.

**Fix** The challenge of [output_left_on_a_machine](output_left_on_a_machine.md). A job must also go on without its submitter, so when that is silent
its sign counts instead. The sign holds its own inode number and must be unchanged since it was written, which no copying of files keeps.

**Cost** As there. A snapshot or overlay of the whole file system does keep both. So outputs written on a sign's word are hashed by the submitter before
status 0, and if one is missing or differs, also because the user has moved it, the status is 75 and the same command computes it again.

**Test** `tests/files/test_deliveries.py`, `test_a_copy_of_the_directory_is_not_taken_for_it` and
`test_without_its_submitter_a_job_writes_only_in_the_real_directory`.

**Found by** the independent review of 7604032.
