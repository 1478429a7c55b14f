# An old disk lets a rival epoch begin

**Problem.** One of 100,000 fresh schedules failed, seed 73019322. Three machines of four began epoch 2 without a client. Their coordinator lost power and came back with a disk of epoch 1.
With the fourth machine and a new client it began another epoch 2, of a lesser tag, and saved. The other two were within reach, but still waited for their dead coordinator.

The fault was the protocol's. The pacer and the adoption of copies have no part in it, and the manual excludes only saves that nobody has heard of. No save was lost in that seed, but staged scenes showed three faults.

1. **The old disk voted although machines within reach knew better.** [Seed 86366](the-end-of-a-job.md) was the same, and its fix covered only the first 5 s of a restarted coordinator. This one was a successor.
   Staged, the job resumed from 25 with 1,238 saved.
2. **Epochs' numbers no longer followed time.** Paxos orders them because majorities overlap, and the overlap was the disk that forgot. So the forgotten side could outrank the one whose saves the client had announced.
3. **A working leader ignored its client.** One that came with a later save, or a vote for a rival, simply followed it. So the job went on behind an announced save. Or the client announced that leader's saves,
   and after a restart refused its machines.

## Options
| | |
|---|---|
| A restarted node never votes while a voter is missing | Safe, but a power cut that one machine does not survive would pause every job. Not built |
| Only the tie is forbidden: half, with a restarted node | Mends this seed alone. Three of five with one old disk do the same, as the scenes show. Not built |
| Such an epoch founds a generation | Orders the sides, but gives up for good the saves of machines that were merely away, without consent. Not built |
| **Wait for those that refuse, leap, and heed the client** | Chosen |

## What was built
- While any node answers that it follows another, no client vouches for a restarted node, and nothing is given up. That lasts at most 7 s after the last arrival, and nodes give a dead coordinator up after 5.
  It replaces the special case for restarts.
- An epoch that needs the votes of restarted nodes takes a number 100,000 above its record's. That costs one more round of promises, and only then. The numbers have room for 42,000 such restarts.
- Only a client lets an epoch leap, also if it has merely learnt the number from another. If the client changes to a side that has got further, that side leaps in turn.
- A leader prepares anew if a client has accepted a later epoch, or knows a later save. The usual choice then goes on, or pauses for the machines that have the save.

Each rule has a scene that fails without it (`tests/unit/simulator/rivals_test.cpp`, `tests/faults/test_simulated_rivals.py`). The eight scenes run on seeds 0 to 7, and have passed on seeds 0 to 399.

**Why Spin missed it.** Once a client had vouched for an old disk, the model excused everything, also the saves of that very epoch. Now an excuse covers only earlier epochs, as the referee's does, and without the leap Spin finds the fault.
That model takes the leap to be long enough, and has room for one. `tests/model/rivals.pml` has real numbers, three sides and four epochs, each of which may leap.
It catches four planted bugs. With five epochs it is clean too, but takes 16 s. We planted a fifth bug, a client that vouches for a side after it has accepted a later one, and Spin showed that the leap alone makes that safe.

## Every voter comes back old
At first no epoch leapt if all its record's voters were there, since that is every ordinary restart. But newcomers may have taken the job over, of which the old disks know nothing.
Staged (`OldVoters`), that failed on all eight seeds: the client's side announced saves in epoch 2, under the newcomers' epoch 4. Now every restart leaps, which costs it one round of promises.
Four of that scene's first 400 seeds found another bug. The cost of a wholly hidden save rounded to below 0, the pacer took its root, and the workers' limit was garbage until the stall was noticed.

## Seed 168
There the client changed sides, and the side that it had left saved iteration 623, past the 615 from which the other had gone on. The other had by then saved far more.
The referee was wrong. The sides share no voter and no link, so no protocol could stop that save, and the manual says that such a side may go on. The referee took the other side's origin for its progress.
It now follows each epoch's line of descent, and passes such a save only if three things hold: the saving side descends from an old disk and the other does not, they share no voter, and the other has already saved as much.
All the planted bugs are still caught, and the seed stays in the suite.

That excuse [has since been withdrawn](checking-the-promises.md#tests-that-had-become-looser), since nothing in the suite needs it. If the scene meets such a save again, the alarm is false, and `db53fcf2` has the rule.

## What is left
If the forgotten side is out of reach, its unheard saves are [still forgotten](bugs/unheard_save_is_forgotten.md), and it may compute on by itself.
So may a side that the client has left, as the manual says. The referee would object if such a side overtook the other, although nobody could have heard of those saves.

## Wrong guesses
- **That the leap is enough.** A node of the chosen side joined the forgotten one for 0.3 s, which thus learnt the number without the record. Its epoch 100,002 resumed from 973, with 5,980 announced.
- The first scene passed without the leap. A paused minority prepares every 12 s, so its number was the higher one by chance. The forgotten side now goes through up to three more epochs.
