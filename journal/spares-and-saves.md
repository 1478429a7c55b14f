# Spares vote, but nothing waits for them

This overturns "a save is announced once its record is on *all* machines" in [recovery-protocol.md](recovery-protocol.md).

## The problem
Spares were leaves of the tree of saves. On separate machines an idle spare with a slow disk took the job from 142 iterations a second to 69, and one with 500 ms of delay to 44. Losing a spare restarted every worker.

## Options
| | Why not |
|---|---|
| Spares do not vote | Two machines and a spare could not survive a loss without the client, nor could a job survive losing half of its holders, which is a contiguous third |
| Only holders record, and a new epoch needs a majority *and* a holder | Safe, but the spares then know nothing, so a holder with an old disk beside a new client would take the job back by hours |
| **A version is chosen once all holders and a majority have it** | Chosen. It is ordinary Paxos, so the rule for beginning an epoch hardly changes |

Spares hang from the root and are sent one version at a time, so a slow one skips versions. With more holders than spares, which is the usual case, no save waits for any spare; otherwise it waits for the quickest.

Two things followed that were not in the plan.
- **Lost spares must be voted out within the epoch.** The restart used to do that. Without it, two machines with three spares that died over a week could not survive the loss of a holder with a fresh machine at hand.
  The configuration shrinks in two steps, as an epoch's first record does.
- **A spare no longer knows every save.** "All voters are present and one has run throughout" now needs that one to be a holder. And a spare that is cut off before it has the epoch's record was not
  "current", so three of four machines had no majority (seed 2465). A store that was empty when its node started cannot be old, so it now counts.

## Two limits
**A save waits if half of all the voters are slow spares**, and never otherwise; a test takes 18 shapes across that bound. Voting slow spares out would lift it, but then the job would survive fewer losses than it promises.

**Losing the coordinator ends the epoch**, so it should be a holder. It used to be seated only if no tiles had to move, so a restarted job that was handed to a spare kept that as its coordinator. Now they move.
It stays a spare if it was set aside for its disk or links, or if no choice with it that is tried keeps the copies as far apart: of five machines, three holders must be the first, third and fifth.
Handing over to a holder was not built. The successor would lack what is known of bad links, and a job's start would show as a recovery.

## What the model checker found
`tests/model/epochs.pml` has the rules for promises, records and copies, and Spin visits every state of nine small worlds (3 to 5 machines, 2 or 3 epochs, up to 4 million states each).
Its first run found a bug in this very design that 40,000 simulated schedules had not. A node promises epoch 3, accepts it, and comes back with an old disk. Epoch 2 is still preparing, and has a true majority of promises from
before. It seats the node, whose *acceptance* then completes a majority, so both epochs run. When every machine had to accept, the third, which had promised epoch 3, would have refused. So a node whose
disk may be old now counts for neither kind of majority until an adoption has been chosen without it. The bug stays among the eleven that are planted.

One world with everything in it (4 machines, 3 epochs, copies, restarts) passed 15 million states without an end, hence the nine. The model is written by hand, so it checks the rules and not the code; the simulator does the reverse.

## Where it stands
The simulator now also has slow machines, racks, the archive and `--accept-older`, and a job that has lost too many disks must finish once the user gives up its checkpoint. Its first million such schedules gave 20 alarms:
15 from the [rule for stragglers](stragglers.md), four from a new schedule that erased the disks after a stop that was never confirmed, and one stop that did not say that the archive was behind.
The million of commit 09ee5ce gave none: 4,938 simulated hours and 1,055,302 failures, and every job finished.

A machine that joins or returns was not voted *in*, and the pairs were not chosen again, until the next epoch. [newcomers.md](newcomers.md) mends that.
