# Where the second copy goes, and when a checkpoint may be given up

[recovery-in-proportion.md](recovery-in-proportion.md) overturns the choosing of partners afresh in each epoch.

## The problem
On separate machines the partner was the next seat, and seats were sorted by name. Two neighbours lost at once, with three spares idle, cost 4,226 iterations; three
machines that were not neighbours cost 41. `--accept-older` was ignored by a paused job, and yet, left in the command, it threw away iteration 587 because its holders were 6 s late.

## Partners
| Rule | What it fails |
|---|---|
| The seat halfway round the ring of seats | Seats follow the tiles, not the room. After a spare has taken a seat, or after `--allow-resize`, halfway round the seats can be next door |
| Halfway round the *holders in their physical order* | Many spares. With 2 working and 4 spare the holders are the first two of six, which is a contiguous third |
| **The same, and the holders are spread over the whole line if the preferred ones are too close** | Nothing that a permutation could avoid |

So a partner is a field of the seat, chosen afresh in each epoch, which costs nothing because a recovery saves again anyway. The holders are by preference those who have the
tiles already; they are spread only if that lowers the number of exposed pairs, because spreading moves tiles. A shift of half the line parts every pair as long as no domain has more than
half of the holders, and otherwise exposes the least number possible. Spares from other domains are seated to get under the half. One holder could guard two others to do better
still, but a domain that large takes the majority with it anyway.

## Consent
Waiting longer (the first idea) only moves the moment at which a late machine loses its checkpoint. What was missing is that the user agrees to something in particular.
The option now answers a pause: it carries the iteration that the pause named, and lapses when the job computes. With no pause to answer it acts only when the job has its full number
of machines, since then nobody can be late. Even a named checkpoint gets 15 s, because running the command again also restarts lost machines.

The simulator's test of the advice found an older bug: a paused successor invited its machines again every 12 s but waited 13 s before it would update its reason, so the reason never changed.
