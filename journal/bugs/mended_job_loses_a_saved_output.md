# A mended job had lost a saved output

**Showed.** The failing step rewrote `best.npy`. After a change took that step back, the job ended with 75 and the wrong file.

**Cause.** An unsaved write replaced the only copy of the version that the checkpoint lists.

**Fix.** A job with tunables keeps what its unsaved writes replace, and puts it back when it resumes. See [one history](../one-history.md).

**Cost.** At a failure, a copy and a hash of each such file.

**Test.** In `tests/launch`, test_histories.py: `test_a_mended_job_takes_back_its_files_with_its_lines`.

**Found by** a search of 074b70fd.
