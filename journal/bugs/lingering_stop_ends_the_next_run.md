# A lingering `tessel stop` ended the next run

**Showed.** Once, in a full test run under load: a command that was given just after a stop was stopped too.

**Cause.** A regression of [repeating a stop](stop_is_lost_with_the_coordinator.md): the command went on until no node answered, and so found the next run's.

**Fix.** Once a stop is confirmed or the end is marked, it is repeated only to nodes that were there when it began, and no keeper is given an order after the
mark.

**Cost.** If the next run has already begun, the stop waits 10 s before it returns. A new node that has an old one's very address can still be taken for it.

**Test.** `test_a_stop_that_lingers_leaves_the_next_run_alone` in `tests/faults/test_shortages.py`.

**Again,** if the stopped run had no keeper, so that nobody marked its end. Once the machines have confirmed, `tessel stop` now gives its order only to the keeper that it found at first
(`test_so_does_one_that_found_no_keeper`). A new node at an old address is not hit: a peer's name has a nonce, which the greeting checks (`tests/unit/node/mesh_test.cpp`).

**Found by** an independent check of the promises.
