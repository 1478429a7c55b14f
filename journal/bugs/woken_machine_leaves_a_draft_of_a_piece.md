# A machine that woke after the end left an empty hidden file among the pieces

**Showed.** Once, in the promise check (finding 27).

**Cause.** A node that leaves removes its workers' drafts in the outputs' directories, but drafts of pieces lie two folders further down. Only a later write of the same dataset looked there.

**Fix.** Before it writes pieces a worker names the folder to its node, which remembers the last of each epoch and tidies those too. To search every `.pieces` folder from every node would cost too much.

**Cost.** One local message from each worker for each write in pieces.

**Test.** `test_a_machine_that_wakes_after_the_end_leaves_no_draft_among_the_pieces` in `tests/files/test_pieces.py`.

**Found by** an independent check of the promises.
