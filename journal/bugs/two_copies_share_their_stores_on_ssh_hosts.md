# Two copies of a job shared their stores on hosts that saw neither

**Found by.** A search of 16550526.

**Showed.** The second copy ended with 0 and the first one's answer, made with a tunable that it was never given.

**Cause.** The first place of both was gone, and only a node that sees the job's directory notes where it last ran.

**Fix.** The submitter looks too, in the notes by which it keeps a build for each job. Their names now start with the job's id. The first try missed a home that its group can write, where no build is kept, and no note was made either.

**Cost.** A copy that is run from another home is still not told from a move.

**Test.** `test_a_second_copy_is_refused_although_the_hosts_see_neither` in `tests/launch/test_copies_and_stores.py`.
