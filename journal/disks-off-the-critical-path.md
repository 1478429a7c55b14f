# Saves on 2,000 disks

**Problem.** A machine of the typical job writes 342 MB for a save, which takes 171 ms at 2 GB/s. With iterations of 5 ms that already sets the pace. Three things were wanted: 250 MB, a disk of half the speed that costs under 5%,
and an archive that does not stop the job. The archive is done, the slow disk costs a fixed 6 s, and **250 MB cannot be reached without loss.**

The whole jobs below are a stand-in with those times: 8,000 iterations that sleep for 4.8 ms, on four simulated machines and a spare, whose syncs sleep for 171 ms. The host was very busy, so runs that are compared ran at the same time. Each is one run.

## A disk of half the speed
It was never noticed. A disk had to be four times as busy as the median, and where the disks set the pace, the others are busy for half of the time beside it.

| Option | Verdict |
|---|---|
| A third machine stands in for the late copy, within the epoch | Not built. Every working disk is saturated, so it must be a spare, as for a swap. It lacks the parts that earlier saves have kept, and the late holder must still record the save. Its copy takes a whole save's time, so it could hide only stalls of over 340 ms |
| The slow machine keeps only its own copy | Not built. That is another roster, so it costs a restart too |
| **Notice it, and swap it** | Chosen. The threshold is 1.5, and the cost is the time in which only that disk writes, if the workers wait |

The gauge had sampled the disk ten times a second, which is good to a sixth, and would have accused some of 2,000 sound disks in every second. It now adds up the exact time.

| Seconds | Even disks | One at half speed, before | After |
|---|---|---|---|
| Each node on other cores | 67 | 118 | 73, 74 |
| All on the same cores, and so charged a third | 60 | 109 | 80 |

So it costs 6 s, once: 9% of this job, and under 5% of one that lasts over two minutes. Half of that is the least debt at which any machine is swapped. Without a spare nothing is gained.

**A wrong guess:** I first kept the rule that a slow disk is busy for half of the time. The pacer answers a slow disk by saving every 50 iterations, which leaves it about that busy, and the swap came after 90 s.

## The archive
The job waited for it, so that the next save but one could not overwrite what was being read.

| Option | Verdict |
|---|---|
| Keep those places in the file until the archive has them | Not built. It needs scratch for a third checkpoint, and every path that makes room on a full disk would have to know |
| **Read the share into memory, and write from there** | Chosen, since `tessel export` had the code. The job waits only for a read of its own disk. A machine that lacks the memory makes it wait as before |

`Milestone::archived` is now a report of its own. One copy is under way at a time. A stop's is awaited, and ends an earlier one, since the machines may have only seconds left.
With a file server that takes 7 s, every 15 s, the stand-in took 97 s before and 65 s after; without an archive, 65 and 60. A job that finishes in mid-copy leaves that unfinished folder behind.

## The bytes
Bits a value of `m`, from the differences that real saves wrote, in 8 of 32 tiles:

| | `grid` | `latency` |
|---|---|---|
| Share of cells on a tile's faces, which have no prediction | 9.6% | 36% |
| Share that a ray spoils | 8.1% | 11% |
| Bits of each of the others: true, and as packed | 5.5, 8.0 | 5.5, 7.0 |
| **Bits in all** | 19 | 38 |

`r` and `p` take 57 each, of which 53 are a sign and a mantissa of noise. One relation ties the three vectors, so two must be stored whole. Even with `m` at 8 bits a full save would take 305 MB; 250 would need 100 bits a cell.
What is left, by arithmetic on those figures, as shares of a full save:

| Idea | `grid` | `latency` | Why it was not built |
|---|---|---|---|
| The product's term, for the cells that rays cross | 3% | 4% | Restoring, and so `tessel export` of a stored job, would need the operator as this build placed it |
| On the faces, predict `r` from `m` and its ghosts | 2% | 6% | A halo in every snapshot and every restore |
| Predict up to a constant border | Under 2% | 2.5% | Nothing at the real size |
| Wide words in 57 bits, for 64 | 0.5% | 0.6% | |
| Widths that follow each prediction's exponent | Loses | Loses | 9.5 and 8.6 bits for 8.0 and 7.0 |

Saves are a fifth of `grid`'s time and two fifths of `latency`'s, so none of these would gain 2%.

## The time of a snapshot
A profile of `latency` showed that finding the relation took four times as long as packing all three vectors. And a relation kept all 20 terms of its stars, though only 7 are real, or 14 when the update of `m` is put off.
Now terms that fit only rounding are dropped, operands are found once for each array, and the hash is taken in the pass that makes the differences. One thread of a busy host, the best of 60, twice:

| Tile | Differences and hash, ns a cell: before | After | The fit, us: before | After | Bits: before | After |
|---|---|---|---|---|---|---|
| 12 x 11 x 64, as in `latency` | 3.9, 4.0 | 2.3, 2.1 | 119, 120 | 101, 101 | 29.07 | 29.02 |
| 52 x 40 x 256, as in `grid` | 6.4, 6.4 | 2.8, 3.2 | 345, 337 | 177, 228 | 18.32 | 18.28 |
| 68 cubed, as at the real size | 5.3, 5.5 | 2.3, 2.4 | 124, 165 | 90, 102 | 18.34 | 18.29 |

That is about 2 ms of a snapshot of `grid`, and 0.03 ms of one of `latency`. The effect on a whole run was not measured, and should be under 1%. **A save of `latency` still takes about 6 ms, where 4 are wanted.**
