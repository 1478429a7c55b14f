# A killed run's writes stayed hidden from a run on another machine

**Showed.** On NFS, datasets that a killed run had put off were never shown unless the next run had the same machine.

**Cause.** A run was known to be dead only by its process id.

**Fix.** The run and its heir both hold the lock on the heir's log. A stage with notes whose lock is free is revealed.

**Cost.** None. Under `nolock` a free lock proves nothing, so there the stage still waits for its own machine.

**Test.** `tests/nfs/test_names_on_nfs.py`.

**Found by** a search of 074b70fd.
