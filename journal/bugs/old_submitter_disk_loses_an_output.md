# A submitter that came back with an old disk ended with status 0 and an old or missing output

**Showed.** An output was delivered and confirmed, the job saved past that write, and the submitter's disk was put back. The same command attached, mended the log, and said "finished".

**Cause.** The end checked only outputs that no keeper had confirmed, and so trusted the word of a keeper whose disk was gone.

**Fix.** Each keeper notes, in `blind_spots`, the iterations from the last save that the directory knows to where it finds the job. Outputs of those are checked by their
contents at the end. If one is wrong the command ends with 75, and running it again computes it. To check all outputs would read them all, and would
make a job repeat itself whose user had moved early snapshots away.

**Cost.** Two or three small syncs for each resume or attachment. Outputs that are put back while the job's directory is not are taken for the user's doing; running the finished job again notices them.

**Still open,** for want of time: a job that ends with the program's error has no list of its outputs, so those are not checked. Its status is 1.
`test_a_job_that_ends_with_an_error_names_an_output_that_an_old_disk_lacks` is expected to fail.

**Test.** `test_so_is_what_arrived_before_the_submitters_disk_was_put_back` in `tests/files/test_deliveries.py`, and the test after it.
