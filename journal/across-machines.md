# An iteration across many machines

**Problem.** Three targets can be seen only on separate machines: weak scaling of 80% from 4 to 64, half of MPI's time, and the full size on 96 with one destroyed. **The first was missed, at 26%. The second was just met, and the third met.**

All machines are virtual, with 4 cores and 4 workers unless it says otherwise. Their packets go through tunnels that use those cores, and other tenants make some machines twice as slow as others.
Two sets of 64 differed by half, so only runs taken in turn on one set are compared. Variants were temporary switches in one build, and changed no bit. All this took 250 core-hours.

## The questions, each written before its machines were borrowed
1. Do the scripts work where machines share nothing, also when one is destroyed? Five machines are the fewest: four and a spare.
2. With 1e7 cells a machine, what makes an iteration on 64 slower than on 4: bytes, dependent hops, or the slowest processor? And where are we against MPI there?
   On loopback a message costs its sender's processor time and has no flight, so one host cannot say. The target names 64 machines.
3. What does each cure gain by itself: halos in instalments, fewer steps for a long round, one hop for a scatter, sleeping in waits? Routes take two hops only from 48 machines, so this takes 64 again.
4. Do instalments gain where the tunnels have cores of their own, and does one halo message for each pair of machines? On loopback packets are too cheap to tell. Sixteen machines have neighbours on most sides.
5. Does the full size now fit on 96 machines and survive the loss of one, and does the model foretell its iteration? It needs 96 and a spare. The first 64 then repeat question 2.
   The model, fixed beforehand: `t = max(C, N) + min(C, N) / 4 + 7 H`. C is the slowest machine's iteration on a grid of its own of that size, N the busiest machine's bytes at the speed of a bare swap of faces, and H a bare swap of 8 bytes.
   A quarter of a halo cannot leave early. The hops are two for each sparse exchange and three for the round.

## Where the time went, before any change
| ms, with 1e7 cells a machine | 4 machines | 16 | 64 |
|---|---|---|---|
| An iteration | 24.6 | 42.4 | 86.6 |
| A bare swap of a cube's faces (`bench/links.py`) | 6.6 | 6.4 | 19.9 |
| A bare swap of 8 bytes | 1.5 | 1.6 | 5.5 |

That is 28%. Alone, each machine took 7 to 13 ms. In a traced run of 71 ms the mean worker was busy for 13 and each iteration's slowest for 33; the busiest machine sent 3.5 MB.
Six hops follow one another: two to fetch, two to reduce, and two for the round. A hop ends with the latest of some hundreds of packets, so it takes 5.5 ms where a round trip takes 2.
**Six such hops alone are longer than the 31 ms that 80% allows,** so no change to halos can reach the target here.

Over MPI, `latency` took 0.74, `skew` 0.30, `rays` 0.39 and `grid` 0.49. Of `latency`'s 9.6 s, 6.1 were in its round, and 1.9 in about 140 small rounds of reading and writing files.

## Each change by itself
**A long round in half the steps (aca138a1).** `latency` carries 11 KB in its round. An estimate of 48 KB for a step's worth of bytes had it scattered and gathered, in two lanes. A step is worth 600 KB here, and about 130 KB on a real cluster.

| `latency` on 64 machines, ms an iteration; three runs in turn | | | | Packets a machine |
|---|---|---|---|---|
| Before | 37.7 | 31.6 | 35.6 | 87 |
| A step is 128 KB | 22.4 | 19.3 | 22.6 | 47 |
| **And one lane** | 23.2 | 16.9 | 19.8 | 28 |
| And Reno for BBR | 17.9 | 16.9 | 20.3 | |
| Or sleeping after 100 us of a wait | 15.9 | 15.6 | 22.6 | |
| Or stages of 4 machines, not 8 | 18.4 | 15.8 | 19.4 | |

It sends four times the bytes. The last three were not kept: stages of 4 lost one pair of three on other machines, and the other two are within the scatter.

**Halos in instalments (839ad1ff, 11740991).** Both ends cut a long message by the order of the sender's blocks, so nothing needs a label, and each instalment is an ordinary exchange. The sweep sends one once its last block is done.
Computing a tile's edges first would have changed the order of its reductions, and so the bits.

| Median iteration, ms | Sent at the end | In instalments |
|---|---|---|
| One busy host, 4 simulated machines, loopback capped at 1.5 Gbit/s, which alone needs 9.6; alternating within three runs | 13.8 | **10.3** |
| 64 machines; three runs each | 104, 89, 77 | 100, 87, 80 |
| 64 others; alternating within a run | 110 | 121 |
| The same; two runs each | 116, 120 | 118, 116 |
| 16 machines of 8 cores: 1 worker each | 65, 52, 61 | 83, 52, 61 |
| 4 workers each | 53, 29, 48 | 38, 30, 32 |
| 8 workers each | 36, 29, 33 | 39, 38, 36 |
| The full size; alternating within a run | 768 | 784 |

**We had expected a third on the virtual machines, and got nothing,** or lost up to a tenth where every core had a worker. Our reading is that their network is processor time, which cannot overlap computing,
and that the slowest machine sets the pace, whose incoming halos are there long before it wants them. It is kept for links that work by themselves, as a real cluster's do, though only the capped loopback shows that.
It does not act if a small store comes between the sweep and its halo, as in the wave example, nor with threads.

**One halo message for each pair of machines (0baa1adb, 91e36b6e)** puts the short ones on the relay that transposes use. Planning that takes a dozen rounds, so it waits for a halo's eighth use.

| `latency`, ms an iteration | From each worker | Joined |
|---|---|---|
| 16 machines of 8 workers | 8.7, 9.4, 11.9 | **7.9, 7.5, 9.1** |
| 64 machines of 4 | **21.4, 20.9, 19.8** | 31.4, 22.1, 26.1 |

We first turned it on from 4 workers. There it saves under two packets an iteration, so it now starts at 8.

**File steps share rounds (86c5a429).** Whether anyone failed, and the value that all want, were two rounds in seven places. The gain was lost in the scatter of set-up, 1.2 to 1.9 s.

*No gain:* one hop for a scatter on 64 machines took 116, 81 and 89 ms for 100, 87 and 80.

Afterwards, on the second set, `latency` took 0.55, 0.50 and 0.50 of MPI's time, and `grid` 0.49, 0.49 and 0.50. A third of each is still start, files and end. Weak scaling there was 34, 78 and 131 ms. Halos were still joined at 4 workers in those three, which made no difference to that job.

## The full size
2,714 cubed, with 4,396,127,085 nonzeros, on 384 workers. A machine was destroyed at iteration 68. The exact sums were right, and the true residuals matched to 5e-14.

| | Release 0.1.0, on 136 machines | Now, on 96 |
|---|---|---|
| An iteration, s | 0.88 | 0.71 (0.76 in the run without checkpoints) |
| Placing A, s; GB sent | 33; 218 | 42; 71 |
| From the loss to computing again, s | 96 | 44 |
| The most memory on a machine, GB | 15.8 | 7.0; the largest worker has 1.2 times what it has without checkpoints |
| The most scratch, over the mean state | 6.7 | 3.9, and 4.3 by the end |

The model gave 0.68 s, from C = 0.525, N = 0.253 and H = 0.0136. For the two sets of 64 it gives 67 and 87 ms, against 87 and 131.
So an iteration is 1.35 times the slowest machine's own, and 2.4 times the median machine's. `work_imbalance` was 1.6, which counts those speeds too.

The build was of 11740991 before its rebase, so it lacked the shorter recoveries of a907c3da. Seen, and not run again at this size:
- **After a recovery the job saves again one iteration later,** which here stood still for 50 s, longer than the recovery. [That save is now skipped](pacing-saves.md) if it is known to be dear.
- The job said that a machine needs 19.4 GB of scratch "and a recovery no more". The fullest had 21.7 by the end. The kept matrix is the likely difference: its two copies are 0.9 GB on the mean machine, and more under the stations. On one host it grows the same way with no recovery. It is optional, and gives way to a save, so only the message was changed.
- On five machines a straggler was swapped out 50 s into the job, during its first save, and the job began again. A swap's price left out a save under way, and took iterations for free until the first save had timed them. It now is at least the time since the last save, less the straggler's share of that.
- Placing waits for the machines under the stations, which receive over four times the mean.

## 2,000 simulated machines
On 32 quiet cores they started in 27 s, and resumed 9 s after losing a node and 18 after losing the coordinator. An earlier try was ended after 170 s, and its output was lost.
Its virtual processors had waited for their host 72% of the time.

## Not built
- **Rounds in the background.** No plan has work between a round's start and its end.
- **Saves in the solver's gaps.** A save and 50 iterations need 5.9 GB from each link, of which the solver's are 0.9, and the link is the limit. At the full size there is also no room for a copy to send from.
- **The busiest tile's bytes.** One cell has 325,000 rays. Sharing them out adds a dependent hop to every product, and hops are what cost most.
