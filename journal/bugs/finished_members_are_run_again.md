# A failure can cost any number of finished members

**Showed.** Of 200 members the first was long, and the other process ran the rest meanwhile. A worker was killed, and all 200 ran again.

**Cause.** A job saves only at the end of an iteration, and in an `each` one ended only when the member whose turn it was ended, or ended a trip of its own `iterate`.
Finished members would have been in the checkpoint, but none was taken, even after `--save-period`.

**Fix.** Members count as they finish, in any order. The loop has as many iterations as before, so every number outside it is unchanged. The dealer waits while 50 iterations' worth are unsaved.

Only the iteration of a member's write now depends on timing, and outputs are published by those:
- A replay may write sooner than the lost epoch did. The publisher then moves the lost writes to that file forward, or they would supersede the new ones.
- A replay may write later, so the lost write is published before a save covers it. Its bytes are the same. But publishing removes the earlier version, which a member may still read.
  So a write over a file that the job may read back carries the latest iteration that any replay could give it.

**Dropped, unbuilt.** A save between two iterations needs a serial number in the protocol, the store and the ledger. To stop dealing 50 members beyond the one whose turn it is
would leave all but 50 processes idle behind a long member.

**Left.** More than 256 members count in groups, so 50 iterations can be a fifth of the loop, though never much more than `--save-period` and one group.
With an iteration for each, a million members would take 20,000 saves.

**Tests.** `test_a_failure_costs_at_most_fifty_finished_members` in `tests/faults/test_each.py`, `Dealer.WaitsForASaveOnceEnoughMembersHaveFinished`
and `Publishing.ALostWriteDoesNotSupersedeAReplayThatCameSooner`.
