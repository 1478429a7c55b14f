# A stop was undone if the keeper died during it

**Showed.** In two of the promise check's runs (`pc` seeds 2200099 and 2200216): `tessel stop` said "stopped" with status 0, and the job then ran to its end. The keeper had been killed just after the stop was given.

**Cause.** Only the keeper knew of the stop. The attached command replaces a keeper that dies without ending the run, and the new one resumed the job. Ctrl-C was already
passed on to each new keeper, but `tessel stop` was not, least of all once it [left later keepers alone](lingering_stop_ends_the_next_run.md). It also took any keeper's going for a confirmation, though no machine had answered.

**Fix.** `tessel stop` changes the file `last_stop`. A command that has replaced a keeper, and finds that file changed since it began, gives the order again. If the keeper dies
and no machine has confirmed, `tessel stop` says that machines may still run, and shuts them out, as when it finds no keeper.

**Cost.** One more small file. The machines may start once more, and stop at once.

**Test.** `test_a_stop_outlasts_the_keeper` in `tests/launch/test_silence.py`, and the test after it.

**Found by** an independent check of the promises.
