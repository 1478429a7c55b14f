# A resident job listed files that were gone

**Showed.** `exists` stayed true after the caller had removed an output.

**Cause.** Every name that the job had ever written was added to the fresh look.

**Fix.** A resident job's written name counts only while the file is there, also for reading.

**Cost.** A look at each match.

**Test.** `test_a_resident_job_sees_that_its_caller_has_removed_an_output` in `tests/files/test_what_a_path_means.py`.

**Found by** a search of 074b70fd.
