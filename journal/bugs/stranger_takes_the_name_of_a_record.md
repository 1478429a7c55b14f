# Another user could end a job by taking the name of its record

**Showed.** A job that saves wrote HDF5 files in a sticky folder. Another user made `.tessel-JOB-record-second.h5` there before the job first wrote `second.h5`.
The job ended with status 1, saying that this file belongs to another user. Nothing of his is believed.

**Cause.** `Originals::record_path` followed from the job's name, which its other hidden files show, and the output's. In a sticky folder the job cannot remove his file.

**Fix.** The name also holds an HMAC of the output's name, under a secret that follows from the job's key. What remains: a record's name that he has seen in one folder, he can take in another sticky one.
The folder cannot be part of the HMAC, since its path may differ from machine to machine. Falling back on a second name was rejected: he could free the first again, and a replaced worker then start a second record,
which would turn an error into a wrong original. He can also still take the name of an output that does not exist yet.

**Cost.** An HMAC at each look at a record. The job's terms hold the secret. Records that an earlier build made are not found.

**Closed by** [writing once](../write-once.md). There are no records. A stage's name is keyed by the job's secret and its directory.

**Test.** `test_he_cannot_end_a_job_by_taking_the_name_of_its_stage` in `tests/files/test_other_users.py`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
