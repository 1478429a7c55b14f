# A keeper that had been cut off spoilt the finished job

**Showed.** It put back an old `log.length` and added old lines, so the job later ran from the start.

**Cause.** As for [a run on one machine](run_that_was_cut_off_overwrites_the_finished_result.md).

**Fix.** A superseded keeper vanishes, without sending machines away or removing stages. A finished job goes by the log's length in its summary.

**Cost.** None.

**Test.** In `tests/launch`, test_file_servers.py: `test_nor_does_a_keeper`.

**Found by** a search of 074b70fd.
