# A thawed worker outruns its stop (open)

**Found by.** A rerun of an older bug's script.

**Showed.** Under heavy load, a job that was stopped while one machine was frozen computed 15 more iterations once that thawed. No output changed. It was seen in three runs.

**Cause.** Not shown. Probably the worker wakes before its node has read of the stop.

**Fix.** **Not fixed,** and nothing was tried.

**Cost.** None yet.

**Test.** None: it cannot yet be made to happen at will.
