# A failure can cost any number of finished members (open)

**Showed.** Of 200 members the first was long, and the other process ran the rest meanwhile. A worker was killed, and all 200 ran again.

**Cause.** A job saves only at the end of an iteration, and in an `each` one ends only when the member whose turn it is ends, or ends a trip of its own `iterate`.
Finished members are in the checkpoint, but none is taken, even after `--save-period`. Also, more than 256 members count in groups, so 50 iterations can be a fifth of the loop.

**Open.** To stop dealing at 50 unsaved members would leave all but 50 processes idle behind a long member. To count members as they finish would make the numbers of iterations
depend on timing, and outputs are published by those.

The cure is a save between two iterations:
- A checkpoint's id gains a serial number after its iteration, in the protocol, the store and the ledger. The publisher goes on using the iteration alone.
- Rank 0 marks a bulletin as a place to save, once 25 members have finished since the last one, or `--save-period` is over. All workers have the same contributions after the same bulletin, so `saved_loop` needs only a new version for the position.
- The dealer waits while more than 50 finished members are unsaved. Very short members need a rule by time, or a million of them would take 20,000 saves.

**Test.** `test_a_failure_costs_at_most_fifty_finished_members` in `tests/faults/test_each.py` is expected to fail.
