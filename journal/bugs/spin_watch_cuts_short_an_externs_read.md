# The watch on spinning cut an `extern`'s read short

**Found by.** A check of a fix.

**Showed.** With no fault, a read from a socket that has a timeout failed with EINTR, and the job ended with 0 and a NaN.

**Cause.** [The watch](spinning_worker_is_never_replaced.md) stopped any thread that had run since the last look, asleep or not. We knew that a few calls are not made again after such a stop, and had wrongly taken the count of sleeps to keep the watch off them.

**Fix.** It stops only a thread that is running. That may still enter such a call in the moment between, so an interrupted call is made again.

**Cost.** Its timeout then starts anew.

**Test.** `Blockage.CutsNoWaitShort`.
