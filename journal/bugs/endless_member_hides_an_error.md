# A member that never ends hides an earlier member's error

**Showed.** An `each` of 25,600 members hung, where the interpreter reported that member 1011 failed. All later members had an endless loop.

**Cause.** An earlier member could wait for a later one in three ways.
- A worker cut a batch short, gave the rest back, and began the later batch that it already held. Once all workers had done so, nobody was left for the rest.
- An error about a file is found only when its member is applied. The member waited for the end of its batch, and its report for the end of its group.
- A resumed job started the members that were under way at once, ahead of earlier ones that had to run again. This was found by reading.

**Fix.** The worker gives its second batch back too, and the dealer queues no batch behind a later one. In a loop that writes files, a member that reads or writes one ends its batch,
and is announced when its turn comes. Resumed members are dealt in their turn.

To cancel the second batch at the dealer would have left its rows in flight. So the worker reports it as an empty result, after they have come.

**Cost.** One more round trip after a batch that is cut short. It was not timed.

**Test.** `tests/language/each/error_after_a_cut_batch.tsl`, `error_found_at_a_members_turn.tsl` beside it, and `NoMemberWaitsForALaterOneThatNeverEnds` in `tests/unit/runtime/dealer_test.cpp`.
