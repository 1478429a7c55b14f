# `clean` of a reused path took a moved job's checkpoints

**Found by.** A search of 074b70fd's stored jobs.

**Showed.** A stopped job's project was renamed, and a trial ran under the old name. `tessel clean trial/job` then removed every checkpoint of the first job.

**Cause.** A path named the one missing job that had been there. The guard against several counted only missing jobs, and a finished job may leave no store at all.

**Fix.** A node that first notes its job's directory marks the stores beside it that name the same path. A path never names such a store; its job's name does.

**What failed.** The mark first lay inside the other job's store, which an older test rightly forbids. It lies beside it.

**Cost.** A new job's node reads one note in each store of its scratch.

**Test.** `tests/launch/test_clean.py`.
