# A finished job exported less after an upgrade

**Found by.** A review of the manual.

**Showed.** A later build left out the variables whose updates the compiler had put off, such as a solver's solution.

**Cause.** Only the job's own build has the code for those updates. A finished job let go of its build, although its checkpoint stayed in `--scratch` or in the archive.

**Fix.** It keeps the build while it keeps the checkpoint. Storing that code instead would not do, since it calls into its own build's runtime.

**Cost.** The build's room, until a year after the job's directory is removed.

**Test.** `test_a_finished_job_that_leaves_a_checkpoint_keeps_its_build` in `tests/launch/test_finished_jobs.py`.
