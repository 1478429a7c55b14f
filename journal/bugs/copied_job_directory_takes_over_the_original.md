# A copy of a job's directory took over the original

**Showed.** After `cp -a job trial`, the original ended with the copy's answer.

**Cause.** Stores are named after the keys, and nothing compared the directory with the one in `job.json`.

**Fix.** The command is refused while that path holds the same keys. A probe file tells a second mount from a copy.

**Cost.** A copy cannot be used for a trial. [Two copies without their original](two_copies_without_their_original_share_stores.md) are another case.

**Test.** In `tests/launch`, test_histories.py: `test_a_copy_of_the_directory_is_refused_while_the_original_is_there`.

**Found by** a search of 074b70fd.
