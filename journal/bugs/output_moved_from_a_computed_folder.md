# An output that is moved out of a folder with a computed name is taken for lost

**Showed.** The program wrote `"{k}/u.npy"`, the user moved that file and left its folder, and the keeper was killed. The job finished, and the command ended with 75 and named the output.

**Cause.** Only the folders that the program's text names have [receipts](moved_output_is_taken_for_lost.md). Without one, an emptied folder looks like one that a fault has replaced.

**Tried.** The receipt above the folder spoke for it, but then [a lost output passed with status 0](receipt_vouches_for_a_replaced_folder.md), which is worse. A receipt in every such folder
would cost the keeper an open file, and a write at each save, for each of perhaps thousands.
The receipt above could list each folder's inode and date of birth instead. That was not built: a backup that is restored into the same folder (`rsync --delete`) leaves both as they were,
so a lost output would again pass with status 0.

**Closed by** [writing once](../write-once.md). A published file is the user's, so nothing has to tell a move from a loss.

**Test.** `test_a_published_file_is_the_users_and_is_named_if_it_is_gone` in `tests/files/test_deliveries.py`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
