# The archive was taken for the latest save

**Showed.** If the submitter died before the machines, the job went back to an old archive unasked.

**Cause.** The archive was compared with the last save that the client had heard of, which is only a lower bound.

**Fix.** An end at which the holders and a majority have halted gives the client a ceiling, which accepting an epoch takes away.
`proven_start` allows the archive only at that very iteration. An epoch that needs the client says so in its record, so that no successor
can begin without one. If no client heard the stop, the next reads the ceiling from `dismissal`.

**Cost.** After an allocation that ends without warning, other machines always need `--accept-older`. So they do after a stop that no client
heard, if the job's directory is not shared.

**Test.** `tests/faults/test_memory.py::test_an_archive_is_not_the_last_save_just_because_no_client_heard_of_a_later`; the simulator's
`orphaned` schedules, with the referee's excuse removed; `generations.pml`.

**Found by** the independent review of 7604032.
