# Resident job tests an npz only once

**Showed.** A second call computed with a damaged archive.

**Cause.** A path whose checksums had been tested was never tested again.

**Fix.** The file's stamp is remembered with its path, and each call forgets all.

**Cost.** Each read opens the file once more. An `.npz` that the job wrote is tested when it is read back.

**Test.** `test_each_call_tests_the_checksums_of_what_it_reads` in `tests/python/test_given_values.py`.

**Found by** a search of 074b70fd.
