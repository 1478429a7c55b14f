# An output outside the output directory stayed on a machine

**Showed** With `--bind m=/local/m.npy` on machines that do not share that place, the job ended with 0 and the submitter's file was the old one.

**Cause** One sign in `--output` answered for every directory.

**Fix** Sharing is proved for each directory, and each link, before the first write there. Rank 0 puts up a fence with a new name and asks whether the
submitter sees it (`node/delivery.h`). What is not shared is delivered.

**Cost** One TLS exchange for each directory and epoch, or up to 1 s once if the submitter is silent. While it is away, a first write waits if the
directory is neither named in the program's text nor under one that is. The delivery protocol has changed, and the job's directory has the files
`places` and `writer`.

**Test** `tests/files/test_deliveries.py`, `test_an_output_arrives_from_any_directory_that_is_not_shared`.

**Found by** the independent review of 7604032.
