# A restored job on one machine started over

**Found by.** A search of 16550526.

**Showed.** After `tar` and back, a finished job computed everything again, and put early values over its final output.

**Cause.** Its outputs were known by their inodes and dates.

**Fix.** A job with restart points hashes its writes, as one with checkpoints does, and the same code judges both.

**Cost.** Its workers read each written file once more, and the command of a finished job reads its outputs.

**Test.** In `tests/launch/test_finished_jobs.py`: `test_outputs_on_one_machine_are_known_by_their_contents`.
