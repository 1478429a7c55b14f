# An input that the submitter lent was replaced in mid-job

**Showed,** on machines that shared no directory, with the submitter's link `start.npy` to `m.npy`:
- A job that read `start.npy` and wrote `m.npy` replaced its input at the next save, although it then failed.
- A job that wrote `m.npy` and then read `start.npy` got the old values, if no save had come between.
- A job that added a dataset to the submitter's HDF5 file could no longer read the others.

**Cause.** Rank 0 asked its own disk whether two paths are one file, and whether a file is there. Since inputs are lent, its disk may know neither.

**Fix.** It asks the submitter. Once a job has borrowed a file, each path that it borrows or writes gets a hash of where it leads there. The checkpoint holds those, so a recovery need not ask again.

**Cost.** Two more calls for each new file that is borrowed, and one for each that such a job writes. Reading back through the submitter's link is refused, with advice, where a shared directory gives the values:
the write could not know that it must be kept.

**Test.** `tests/files/test_writing_what_is_lent.py`.
