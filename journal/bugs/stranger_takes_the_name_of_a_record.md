# Open: another user can end a job by taking the name of its record

**Showed.** A job that saves wrote HDF5 files in a sticky folder. Another user made `.tessel-JOB-record-second.h5` there before the job first wrote `second.h5`.
The job ended with status 1, saying that this file belongs to another user. Nothing of his is believed.

**Cause.** `Originals::record_path` follows from the job's name, which its other hidden files show, and the output's. In a sticky folder the job cannot remove his file.

**Fix.** No fix was tried. The name could depend on a secret of the job. He could still take the output's own name, if he can guess it.

**Cost.** None.

**Test.** `tests/files/test_other_users.py`: `test_he_cannot_end_a_job_by_taking_the_name_of_its_record` is expected to fail.
