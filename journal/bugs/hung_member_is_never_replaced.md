# A hung member was never replaced

**Found by.** A check of a fix.

**Showed.** A worker that slept or spun for ever in a member of an `each` stopped the job for good, although a spare was free.

**Cause.** A node watched only workers that wait for nobody, and only their main threads. A member runs on a second thread, while the main one waits for messages.

**Fix.** A worker shows its member's thread to the node, except while that waits for the main one. The node then watches that thread.

**Cost.** A member whose `extern` sleeps for 120 s is now taken to hang, as any other code is.

**Test.** `Blockage.CountsAWorkingThreadThatSleepsWhileTheMainOneIsBusy` tests the node's half, and could not be built before the fix. The whole job takes over two minutes, and has no test here.
