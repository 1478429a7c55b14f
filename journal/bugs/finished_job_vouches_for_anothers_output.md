# A finished job vouched for another run's output

**Showed** Its command showed its log and ended with 0, though the output had been overwritten or cut short.

**Cause** Only the existence of each name was checked.

**Fix** The summary has the hash of each output, and of each dataset in an HDF5 file, so that others may add to that. If one differs, the job repeats
its end if that wrote it, and otherwise runs from the start (`launch/job_files.h`).

**Cost** A job that saves hashes each output as it writes it, and the command of a finished job reads them all. `summary.json` has new fields.
Rank 0 does that hashing alone, while the others wait. For 512 MB on a busy machine (best of three), an `.npy` output showed no difference in 1.1 s,
and an HDF5 one, whose dataset is hashed as well, took 1.2 s against 0.75 s.

**Test** `tests/files/test_deliveries.py`, `test_a_finished_job_vouches_only_for_what_it_wrote` and
`test_it_vouches_for_its_datasets_whatever_is_added_beside_them`.

**Found by** the independent review of 7604032.
