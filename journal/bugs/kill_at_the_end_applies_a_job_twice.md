# A kill between replacing two inputs applied a job twice

**Showed.** On one machine the same command started again, on one new input and one old.

**Cause.** Nothing recorded the end, or what was left to publish.

**Fix.** It records the fact `finished` with its list first, as a keeper does, and the next command publishes the rest.

**Cost.** A few syncs at the end of each job with `--job`.

**Test.** In `tests/launch`, test_finished_jobs.py: `test_nor_if_it_dies_on_one_machine_between_replacing_two_inputs`.

**Found by** a search of 074b70fd.
