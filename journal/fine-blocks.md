# Blocks that are sized by their nonzeros

**Problem.** On `skew` the loop of one sweep reads `A` once where the other reads it twice, and moves 300 MB for 430. Yet [it gained nothing](main-job-roofline.md#one-reading-of-a-for-all-three-products),
and we had concluded that its second kernel was as fast as it could be. That was wrong.

All times are microseconds for the median iteration on 32 processes of a Zen 3 EPYC virtual machine, as one machine and without checkpoints. Rows of one table ran in turn on one host; hosts differ by a fifth.

## How we knew
Each worker stamped each step. In the loop of two rounds, 3,718 in all:

| | Mean worker | Slowest |
|---|---|---|
| Clearing the slots | 72 | 125 |
| The sweep with `A p` | 894 | 1,326 |
| Packing the sums | 59 | 202 |
| Adding them, and packing `w u` | 185 | 247 |
| Taking `w u` into the slots | 121 | 479 |
| The sweep with the transpose | 1,168 | 1,680 |

The slowest workers stay so for a whole run, but are others in the next. So it is their processors, and not their tiles.

We then cut the job down to a few hundred lines of C++ with threads, in which each idea is a switch. It has the sweeps and our exchange, but no halo and fewer sums.

| In that model; three runs | Two rounds | One sweep |
|---|---|---|
| Blocks of at most 4,096 nonzeros | 2,554, 2,708, 2,629 | **2,362, 2,227, 2,092** |
| Blocks of 2,048 cells, as ours were | | **2,722, 3,206, 2,850** |
| Values in 7 bytes, with no loss | 2,620, 2,893, 2,624 | 2,284, 1,968, 1,836 |
| Slots read from one shared vector, not from messages | 2,505, 2,784, 2,554 | 2,286, 2,012, 2,037 |

Near a busy station 2,048 cells have up to 5 MB of nonzeros, and commonly 270 KB. A hyperthread has 256 KB of L2. So the first product pushed out both what the second was to read and the slots that it adds to.

## What was built
A layout that a matrix chooses says how many blocks a tile must have at least: one for each 4,096 nonzeros of the mean tile. Tiles with many nonzeros are small, so theirs get the fewest cells.
Such blocks are walked in strips of 16 rows, so that a ray's slot is still in cache in the next plane. Rows with like ends get near slots, and each column lists them in rising order.
A square matrix keeps large blocks, since its solvers take one product at a time.

| Tessel on `skew`; median of five | Iteration | First product | Second |
|---|---|---|---|
| Two rounds | 3,601 | | |
| One sweep, as it was | 4,099 | 813 | 731 |
| 128 blocks a tile | 3,347 | 669 | 628 |
| And strips of 8 rows | 3,135 | 624 | 605 |
| And each line sorted by slot, with lines in the order of cells | **3,013** | 587 | 574 |

| On another host, with 128 blocks and strips of 8 | Iteration | Mean sweep |
|---|---|---|
| Slots by first use | 3,061 | 1,599 |
| By first block, then last cell | 3,054 | 1,575 |
| **By a k-d tree on their ends** | 2,917 | 1,542 |
| That, with 64 blocks; with strips of 16 | 2,746; 2,670 | 1,543; 1,472 |
| That, with a cell weighing 1.4 or 3 nonzeros, for 2 | 2,715; 2,710 | 1,505; 1,453 |
| That, in two rounds | 3,315 | 848 + 1,064 |

The order of those runs was fixed, and all the later ones were faster, so the last rows show only that the constants matter little. Small blocks do nothing for two rounds (3,648 for 3,709).
We had tried the k-d order before, and found nothing, because large blocks hid it. The example now takes its loop of one sweep on `skew`.
Two banded least-squares problems over vectors of rank 1, which were not tuned for, took 0.98 to 1.14 of their former time, on 1 and 8 processes.

## What lost
The switches are in commit 7935dc76.

| Tried | With over without |
|---|---|
| **Early workers take blocks from late ones,** in the model, with no exchange and no cost for keeping the order of sums | Two rounds 1.00-1.06; one sweep 0.76-0.95; `grid` 0.80-0.94 |
| Every second sweep takes its sixteenths backwards, in the model | `skew` 0.85-1.20; `grid` 0.73-0.91 |
| All but an eighth of `grid` prefetched past the caches, in the model | Mean sweep 0.96-1.04 |
| Slots in the order of their rays, so that messages are read and written in place, in the model | Mean sweep 1.08 in two rounds, and 1.32 in one |
| Two rounds, with `p` stored only in the second sweep and `m` put off | 1.03 |
| Cutting a block's nonzeros into several panels; lines of up to 1,000 in SELL | 1.00; 1.09 |
| Cuts chosen to sever the fewest rays, by counts | 0.90-0.97 of the slots |

The first two are upper bounds, of about a tenth of a sweep. Taking blocks needs the workers' arrays in shared memory, and slots of their own for the blocks that may be taken.
Going backwards needs a pipeline that can start anywhere and keep its bits. Neither is built. The last row's gain is small because every ray of a busy station passes through its one cell.

## The same search on `grid`
There our mean sweep takes 5,732, and the model's, which has no ghosts, 5,271. With two machines, the median of five runs in shuffled order (commit ceef20da):

| | Iteration |
|---|---|
| As it is | 8,166 |
| Halos packed with stores that pass the caches by; unpacked so too | 8,497; 8,467 |
| Strips of 6,144 elements, for 16,384 | 8,833 |
| Blocks of 1,024 or 512 cells | 8,790; 8,110 |

Nothing gained. The histogram of every 50th iteration adds 14 ms to it on `grid`, 3.6 on `skew` and 0.44 on `latency`: 2 to 4% of each job.
