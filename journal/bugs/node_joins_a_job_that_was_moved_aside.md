# On NFS a node joined a job that had been moved aside

**Found by.** A lead from a search of 074b70fd.

**Showed.** After `mv job old` and a new submission, `tessel node --join job` ended with 0, and the new job waited.

**Cause.** The node's machine still had the name in its cache, and so found the finished job.

**Fix.** A job's directory is [looked up afresh](../fresh-names.md) when it is opened.

**Cost.** One request for each step of its path.

**Test.** `tests/nfs/test_names_on_nfs.py`.
