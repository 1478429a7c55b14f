# Scaling, as it was measured for release 0.1.0

This was the manual's page. [The present one](../docs/scaling.md) keeps only current figures.

Measured up to 1,000 processes on 125 machines. [The last section](#a-projection-to-2000-machines) is a
projection, not a measurement.

## 1,000 processes on one host
`bench/thousand.py` ran all 8,000 iterations of `latency` as 20 simulated machines on 32 cores, and killed one
machine midway (commit 068478b, one run). It took 157 s. The files were byte for byte those of an undisturbed run, and passed `check.py --replay`.

| | Measured | Aim |
|---|---|---|
| From the command to the first statement | 0.43 s (0.33-0.43) | 3 s |
| Proportional memory of a worker, data included | 2.4 MB; at most 3.6 | 16 MB |
| From the kill to computing again | 2.0 s | 15 s |

Beside Open MPI, as one machine without checkpoints: 400 iterations, one checked pair each, on a host that also ran tests (929e988).

| Seconds | Tessel | MPI | Tessel / MPI | Solving alone |
|---|---|---|---|---|
| `latency` | 10.7 | 68.7 | 0.16 | 8.3 / 29.4 = 0.28 |
| `skew` | 12.6 | 99.9 | 0.13 | 9.7 / 65.5 = 0.15 |

## Separate machines
Virtual machines with no shared file system: 2 cores and one process each, or 8 and 8 for the runs with
1,000 processes. Their TCP goes through tunnels, with a round trip of 2 ms or more. **That is tens
of times slower than a real cluster's network**, so these runs weigh messages and bytes heavily and
arithmetic lightly. It also drifts: the same 64 machines took 9 ms and, half an hour later, 21 ms for an iteration of `latency`.

The rival is the yardstick's, on MPICH 4.0.2 over UCX, on the same machines. Both sides save checkpoints, and
**both sides' answers passed `check.py`**, each with the other's as its reference. Tessel is timed to its exit, which includes streaming its
outputs to one machine; the rival only to its last line, with its outputs in pieces. Kernels were cached. `bench/machines.py` makes such runs,
`bench/results/machines.json` holds them with their commits, and `bench/scaling.py` of release 0.3.0 drew the plot and fitted the model below.

Seconds, as medians of three pairs taken in turn, and the range of their ratios:

| Processes / machines | Iterations | Shape | Tessel | MPI | Tessel / MPI |
|---|---|---|---|---|---|
| 8 / 8 | 200 | `latency` | 1.0 | 1.8 | 0.52 (0.52-0.57) |
| 8 / 8 | 200 | `skew` | 4.1 | 6.7 | 0.61 (0.60-0.70) |
| 8 / 8 | 200 | `grid`, 128³ | 2.3 | 3.4 | 0.68 (0.65-0.70) |
| 8 / 8 | 200 | `rays`, 40³ | 2.8 | 4.5 | 0.59 (0.59-0.65) |
| 64 / 64 | 800 | `latency` | 18.3 | 35.3 | 0.53 (0.50-0.54) |
| 64 / 64 | 800 | `skew` | 34.6 | 41.8 | 0.83 (0.80-0.90) |
| 64 / 64 | 200 | `grid` | 7.8 | 16.0 | 0.49 (0.47-0.53) |
| 64 / 64 | 200 | `rays`, 40³ | 7.6 | 7.2 | **1.04** (1.04-1.09) |
| 1,000 / 125 | 400 | `latency` | 24.0 | 47.3 | 0.51 (0.49-0.52), two pairs |
| 1,000 / 125 | 400 | `skew` | 43.4 | 130.8 | 0.33, one pair |

At 1,000 the rival's set-up took 15 to 22 s and Tessel's 1 to 2. A worker of `skew` held 40 to 46 sockets and 6 to 9 MB.

![Milliseconds an iteration against processes](../bench/results/machines.svg)

On this network, neither side gains from more than 16 machines.

| Reductions on 64 machines, ms a call; results compared | Tessel | Hand-written twin |
|---|---|---|
| The six fused, 1,000 values each | 4.7 (4.4-6.4) | 6.3 (6.0-7.6) |
| A million buckets, 1,000 values each | 8.7 (8.4-10.1) | 19.5 (19.0-23.4) |
| A million buckets, 1,000,000 values each, one pair | 60 | 664 |

### Faults
One job ran all 8,000 iterations of `skew` on 64 machines with 3 spares (929e988), and met these in turn. It always resumed
from the last checkpoint that it had announced, and its files were byte for byte those of 6 processes on one machine of another make.
Those passed all of `check.py`'s tests but one, which [rounding alone can fail](separate-machines.md#a-check-that-failed) on this shape.

| Fault | What happened |
|---|---|
| One machine cut off | Computing again 6 s later |
| The network cut in half for 20 s | Paused; computing again 3 s after the mend |
| A machine frozen for 12 s | Computing again 6 s later |
| One disk held to 20 operations a second | Nothing failed |
| 2% of all packets lost for 20 s | Nothing failed, but it slowed from 25 iterations a second to 2 |
| Power lost on every machine at once | Computing again 3 s after the commands were run again |
| A machine destroyed | Computing again 6 s later |

[The journal](separate-machines.md) has 33 more jobs under random faults, and what they found.

## The latest runs on separate machines
The same kind of machines. 200 iterations with checkpoints, three pairs taken in turn (five of `rays` and `skew` at 64 x 1); both sides' answers passed `check.py`. Tessel's time over the rival's, with the
range of the pairs. 64 x 1 is of commit 09477c3, in `bench/results/latest.json`, and 32 x 8 of 3218768, in `later.json`.

| Machines x processes | | `grid` | `rays` | `latency` | `skew` |
|---|---|---|---|---|---|
| 64 x 1 | Wall time | 0.32 (0.31-0.33) | **0.82** (0.74-0.83) | 0.70 (0.65-0.73) | 0.75 (0.73-0.78) |
| | Iterations alone | 0.22 (0.21-0.23) | 0.69 (0.65-0.73) | 0.63 (0.57-0.66) | 0.68 (0.67-0.74) |
| 32 x 8 | Wall time | 0.42 (0.42-0.45) | 0.26 (0.26-0.29) | 0.57 (0.56-0.58) | 0.29 (0.28-0.29) |
| | Iterations alone | 0.41 (0.39-0.42) | 0.23 (0.23-0.26) | 0.61 (0.61-0.62) | 0.27 (0.26-0.28) |

The aim was 0.8 of the wall time, which `rays` just misses at 64 x 1. Its job lasts 8 s, of which Tessel spends 0.9 in starting and ending; the rival is timed only to its last line.

At 32 x 8 without checkpoints, an iteration of `grid` sends 1,975 packets between machines. At commit c15c021 it sent 22,500.

**Weak scaling keeps only 40%** on this network. With 2.1 million cells a machine, an iteration of `grid` takes 24 ms on 2 machines and 59 on 64 (medians of three; the middle rows of the larger history were not checked).

At 1,000 processes on 125 machines, 200 iterations of `latency` took 11 s in all, and 42 ms each (92da80c, one run, its answer not checked). The rival lost a rank there, for the second time, so the only ratios at that size are the older ones above.

### Set-up
On 32 machines, one run each, by `bench/machines.py --also=--profile`; all answers were checked. Every recovery repeats this. `skew` is a matrix of 125 MB (09477c3). `bench/planning.tsl` plans one of everything, on next to no data (92da80c).

| Processes, and tiles | 256 | 1,024 | 8,192 | 256, and 64,000 |
|---|---|---|---|---|
| `skew`: GB sent to read and place the matrix, counted at each hop | 0.52 | 0.82 | 2.7 | 1.7 |
| GB sent by the whole job of one iteration, the plans of its exchanges included | 0.74 | 1.2 | 3.8 | 2.5 |
| The most that a process receives, MB; rank 0 also gets the outputs | 28 | 28 | 28 | 30 |
| The largest process, MB | 48 | 55 | 68 | 67 |
| `nonzero_imbalance` | 1.20 | 1.20 | 1.20 | 1.20 |
| `planning.tsl`: MB sent for each process | 0.26 | 0.26 | 0.28 | 1.2 |
| The most that a process receives, MB | 0.44 | 0.49 | 1.4 | 1.5 |
| The largest process, MB | 15 | 17 | 25 | 40 |

At 8,192 processes `planning.tsl` takes 10 s, and the first machine has 9,000 sockets. [Before its fetches were relayed](one-off-routing.md#boxes-for-many-workers) it opened 68,000, and failed.

[Layouts and placement keep, send and work out nothing for every tile](no-table-of-tiles.md) on any worker. A layout is a table of about 2,000 cuts at most; unit tests make one of a billion tiles, and hold
placing to under a byte a tile at 64,000. **What still grows:**

- with the machines, each worker's placement, at 4 bytes each, and the comparison of their copies of an input, at 8;
- with the processes, a sort's splitters and a look-up's ranges of keys, at one of 16 or 40 bytes for every 256;
- with the tiles that read it, the list that an owner makes for a fetch of boxes, unless all want one box of under 1 KB a process;
- with the tiles, the list of an output's pieces, once on each machine.

## A cost model
An iteration is a pass over each process's cells and nonzeros; two rounds that each climb ceil(log8 machines) stages; two sparse exchanges, each of one
hop over the network, or two from 48 machines on; and the packets and bytes that each machine sends, its checkpoints' included:

    t = 2.7 ns a cell + 0 ns a nonzero + 1.8 ms a stage + 0.7 ms a hop + 74 us a packet + 9.2 ns a byte

The form was fixed before fitting, and fitted to one run of each shape on 4, 8 and 16 machines. The packets and bytes are measured, not foretold.
On this network the nonzeros' cost is lost beside that of the bytes that come with them.

| Runs | Predicted over measured |
|---|---|
| Fitted, 12 points | 0.78 to 1.21 |
| Held out: 32 machines | 0.61 to 0.92 |
| Held out: 64 machines | 0.58 to 0.73 |
| Held out: 32 other machines of 8 processes | 0.59 to 0.77 |
| Held out: the later build above, 64 x 1 and 32 x 8 | 0.58 to 0.88 |
| The same, `grid` on 2 machines; `latency` at 1,000 processes | 1.19; 0.58 |

So the model is **optimistic beyond its data, by up to 1.7 times**. It has no term for waiting on the slowest machine.

If a machine's disk takes S for a save, promise 3 makes an iteration take at least `max(t, min(S / 25, t + S / 50))`, on any system that saves whole states.
That has no fitted constant. With disks capped at three speeds it gave 30, 48 and 74 ms, and Tessel [settled at](the-disk.md) 33, 48 and 77.

## A projection to 2,000 machines
**Nothing below was measured,** and the test above says to allow up to twice as long. It puts the target's counts, 20 billion cells and 4 billion nonzeros,
into the same terms, with the constants of an assumed real cluster: 32 processes a machine, 170 GB/s of
memory bandwidth, 3 GB/s and 50 us a stage on each machine's own link, and a 2 GB/s disk.

| For each machine | Count | Cost |
|---|---|---|
| Cells | 10 million, at 64 bytes an iteration | 3.8 ms |
| Nonzeros | 2 million, read twice | 0.3 ms |
| Rounds | 2 of 4 stages | 0.4 ms |
| Halos | up to 4.7 MB | 1.6 ms |
| Sparse exchanges | 2 of 2 hops: 190 messages shared among its processes, and about 10,000 rays of 8 bytes on each hop | 0.3 ms |
| **An iteration without checkpoints** | | **6.4 ms, or 11 by the model's worst error; 50 to 90 s for the job** |
| A checkpoint | 3 vectors, packed: 215 MB sent, 430 MB written | 0.21 s |
| **An iteration with them** | a save every 25 | **8.5 to 15 ms; 70 to 120 s for the job** |
| Memory | the vectors, a staged copy, the operator, and about 10 MB a process | under 1.5 GB |
| Scratch | two checkpoints of two machines | 0.9 GB |
| Workers' connections | about 30 for rounds, 6 a process for halos, and at most 64 a machine on each of the two network hops of a sparse exchange | |
| Control | one connection to the coordinator, and up to 33 in the tree of orders | |

What sets the limits:

- **The disk.** It adds a third here, and nothing if it writes 2.7 GB/s. That depends on the cells of one machine and not on the number of machines;
  the bound above is the promise's own, and Tessel reaches it. Every save does wait for the slowest disk.
- **The coordinator** sends each node a heartbeat three times a second, and once an epoch sends all addresses, a few MB, to 32 nodes. The
  rest [ask for those they need](wire-up.md). In the simulator, eight times the machines cost nine times the bytes.
- **Connections.** Rounds, sparse exchanges and short messages keep theirs few, but the long messages of a large transpose go straight from process to process.
- **Streamed outputs** pass through one machine. A 160 GB model needs a shared file system.
