# A lost piece on one machine passed for finished

**Found by.** A search of 16550526.

**Showed.** The command of a finished job with `--pieces` ended with 0, although a piece was gone.

**Cause.** It looked only at the stamp of the small HDF5 file.

**Fix.** [It goes by contents](restored_finished_job_on_one_machine_starts_over.md).

**Cost.** As there.

**Test.** In `tests/launch/test_finished_jobs.py`: `test_outputs_on_one_machine_are_known_by_their_contents`.
