# A report was readable by others in a job directory that its user had made

**Found by.** A lead from a search of 074b70fd.

**Showed.** `report.html` had the mode 644, beside private files whose contents it shows.

**Cause.** It was made as any output is.

**Fix.** In its default place it is private. With `-o` it follows the umask.

**Cost.** None.

**Test.** `test_a_report_is_private_in_a_directory_that_the_user_made` in `tests/launch/test_files_beside_a_job.py`.
