# A removed bad file failed the job for good

**Found by.** A check of a fix.

**Showed.** A job on one machine failed on a file of a globbed folder. Once that was removed, the job looked for it for ever.

**Cause.** A run from the start [kept its lists of files](rerun_on_one_machine_finds_its_own_result.md).

**Fix.** It keeps a list only while all on it is there.

**Cost.** None.

**Test.** In `tests/launch/test_mending.py`: `test_a_bad_file_may_be_taken_out_of_a_folder_on_one_machine`.
