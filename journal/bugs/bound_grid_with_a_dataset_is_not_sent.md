# A bound grid with a dataset was not sent

**Showed.** `--bind topo=topo.grd:z` failed on machines that lacked the file.

**Cause.** A name without a known ending was split at its colon only if the file was on that machine.

**Fix.** The submitter is asked whether it has the file.

**Cost.** Two questions for such an input.

**Test.** `test_the_submitters_array_comes_before_the_machines_table` in `tests/files/test_what_a_path_means.py`.

**Found by** a search of 074b70fd.
