# A keeper that was only out of touch let the job go back behind a save that `status` had shown

**Showed.** The keeper was frozen, the job saved on, and `status` said so. The disks were put back, the keeper woke, and the job resumed a hundred iterations earlier without asking.

**Cause.** `unheard` and `shown/` were read once, when a keeper started.

**Fix.** The client reads them whenever it follows a coordinator, and before it promises an epoch. If it cannot, it does not promise, and says why.
It does not look once the user has agreed to give a checkpoint up, or machines that go on saving could never be given up.

**Cost.** Two small reads at each of those.

**Test.** `test_nor_by_a_keeper_that_was_only_out_of_touch` in `tests/faults/test_memory.py`; the simulator's `rewound` schedules and `tests/model/unheard.pml`, each with the bug planted.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
