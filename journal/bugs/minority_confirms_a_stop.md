# A coordinator without a majority confirmed a stop

**Showed.** The coordinator and the submitter were cut off from three of four machines, and the job was stopped. The command said that it had
been, while the three elected another coordinator and computed on.

**Cause.** Any end but success stood, however few machines had halted, and a stop between epochs halted none.

**Fix.** A stop always halts, and is confirmed only once half of the voters have, so that no epoch can begin without a client, or if no machine
is missing. Until then the coordinator leads nothing and keeps trying, and the client may find a better one. After 15 s, or at once in a pause, the message says that the job
is perhaps not stopped yet, and `tessel stop` ends with 75. It always tells the keeper too, which may not have found the coordinator that obeyed.

**Cost.** Stopping a job that has lost more than half of its machines takes up to 20 s, and is never confirmed.

A full set of new machines confirms a stop although the old set may be running out of reach; only the mark in the job's directory and the
fences stop those.

**Test.** `Minority` in `tests/unit/simulator/memory_test.cpp`.

**Found by** an independent check of the promises.
