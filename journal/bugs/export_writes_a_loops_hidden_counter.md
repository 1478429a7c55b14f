# An export wrote a loop's hidden counter

**Found by.** A lead from a search of 074b70fd.

**Showed.** Inside `for s in glob(...)` it made `the position of s.npy`.

**Cause.** That counter has a name, for messages, and all that had names were exported.

**Fix.** A name with a space is none of the program's, and is passed over.

**Cost.** None.

**Test.** `test_an_export_has_only_the_programs_own_variables` in `tests/launch/test_files_beside_a_job.py`.
