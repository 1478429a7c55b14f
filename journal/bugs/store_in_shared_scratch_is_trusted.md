# Another user's folder in scratch was trusted

**Showed.** Whoever made `SCRATCH/job-NAME` first owned the checkpoints, and by links had the owner's files overwritten and removed.

**Cause.** Stores were opened by path, whoever owned them and wherever their names led.

**Fix.** `base/own_folder.h` is the one way to open such a folder: it tests the owner of what it has opened, follows nobody else's link, and creates privately.
`checkpoint/folders.h` reaches every file of a store through it, on the further disks too.

**Cost.** A stranger who takes the name first still keeps the job off that machine, with a message.

**Test.** `test_a_store_that_another_user_made_is_not_used` in `tests/faults/test_damage.py`; `tests/unit/base/own_folder_test.cpp`.

**Found by** the independent review of 7604032.
