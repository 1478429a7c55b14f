# Succession without etcd

This overturns the part of [recovery-protocol.md](recovery-protocol.md) that kept etcd for elections.

## The problem
Safety never rested on etcd: it only chose which of three machines would stand when the coordinator was lost. For that it cost 1,084 lines, a 21 MB program on every
machine, libcurl, two more ports, and the certificate authority's private key on every node, which needed it to sign its member's address. Nobody had measured at scale what it bought.

## The decision
The machines stand in a fixed order. First come the two *heirs*, seat 0 and its partner. They hold the same tiles, so one of them survives anything that the job can, and both are given the whole roster.
(Before, the first three seats stood, and those share a rack.) The second waits a second for the first to call. After them twice as many stand in each second, and claims sort out any who collide.

etcd was to go only if a lost coordinator is replaced within 2 s without it. From the kill, in seconds:

| | Until | Without etcd | With |
|---|---|---|---|
| 125 one-core virtual machines, 119 processes, five losses in a row | the client hears from the successor | 0.24 (0.16-0.73) | 0.21 (0.17-0.82) |
| | the job computes again | 1.43 (0.98-1.49) | 1.16 (0.98-1.35) |
| 2,000 simulated machines, three losses in a row | all have recorded the successor's epoch | 0.14-0.17 | not run |
| | the job computes again | 1.7-2.1 | not run |

The two real series ran one after the other, not in turn, before spares left the path of a save, and on tunnels with a round trip of 2 ms. The simulated time to compute again is nearly all the slowest of 2,000 pretended workers, which takes 1.5 s to
load. The simulator charges nothing for a handshake, and a real successor makes one with each machine, so expect a second or two more at 2,000.

A first attempt at the real series was spoilt by its own script, which killed each successor half a second after its predecessor, three coordinators in all. That took both heirs, and so a tile, and the job paused as it should.
