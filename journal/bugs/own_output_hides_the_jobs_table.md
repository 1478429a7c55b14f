# A job's own output kept it from going on

**Showed.** A finished job that had read `x.csv` and written `x.npy` said that the table had changed when its limit was raised.

**Cause.** The workers looked for `x.*` again, and found the output.

**Fix.** They keep to the file that the job read if the other is its own output. Whether a table gives way is left to the submitter, which knows the earlier runs' outputs.

**Cost.** None.

**Test.** `test_a_finished_job_goes_on_although_its_output_lies_beside_its_table` in `tests/files/test_what_a_path_means.py`.

**Found by** a search of 074b70fd.
