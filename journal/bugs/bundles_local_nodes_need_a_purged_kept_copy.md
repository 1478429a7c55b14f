# Local nodes needed a bundle's purged copy

**Found by.** A search of bee01f0a.

**Showed.** Once a file of a bundle's kept copy was gone, every job on simulated machines failed.

**Cause.** [Their nodes start from that copy](node_starts_from_a_half_unpacked_bundle.md), which counted as whole if it had its launcher.

**Fix.** It is made again if it lacks any of the installation's files. At first the nodes did not wait for that.

**Cost.** A look at each of those files, for each job.

**Test.** `test_a_kept_copy_that_lacks_a_file_is_made_again` in `tests/install/test_tarball.py`.
