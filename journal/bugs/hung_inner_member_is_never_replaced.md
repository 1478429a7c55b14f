# A hung inner member was never replaced

**Found by.** A check of a fix.

**Showed.** A hang in an `each` inside an `each` stopped the job for good.

**Cause.** [Our fix](hung_member_is_never_replaced.md) showed the node only the outer member's thread, which polls for the inner one.

**Fix.** A worker shows a thread for each level, and the node watches the innermost.

**Cost.** Only four levels are shown.

**Test.** `Blockage.CountsAWorkingThreadThatSleepsWhileTheMainOneIsBusy` has a thread in between. The whole job has no test here.
