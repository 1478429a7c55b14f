# Streaming the matrix, and sorting a thin histogram

**Problem.** The main job took 0.73 of MPI's time on `skew`, where 0.68 was wanted, and 1.20 on one process of `latency`.

**Outcome.** Four small changes, none of which changes a bit. By their parts we expect 0.93 to 0.95 of the old time on `skew` and `rays`, and 0.97 on `latency`; **that was not measured as a whole. One process still loses.**

Times are from 32 processes as two simulated machines, without checkpoints, on a virtual machine with 32 hardware threads of a Zen 3. There were two sittings on it. The first was quiet.
In the second, other tenants made iterations up to 15 times as long, and only its last few seconds are of any use. The yardstick's checker was not run on these runs.

## Where an iteration goes
Microseconds from its start, at the median of 300 iterations of `skew`. [patches/turns-and-timeline.patch](patches/turns-and-timeline.patch) applies to 89e59ba4, and has the marks and the switches.

| Ends | First worker | Mean | Last |
|---|--:|--:|--:|
| The pass over the rays, which packs `w u` | 33 | 75 | 133 |
| It has crossed, and been passed on | 191 | 203 | 217 |
| It is in the slots | 214 | 282 | 469 |
| The sweep | 1,153 | 1,840 | **2,343** |
| The aggregators have added | 2,366 | 2,442 | 2,567 |
| The sums have crossed | 2,505 | 2,570 | 2,701 |
| The owners have added | 2,587 | 2,685 | 2,794 |
| The round | 2,834 | 2,837 | 2,850 |
| The iteration | 2,877 | 2,891 | 2,966 |

So the mean sweep is 53%, waiting for the slowest 17%, and the exchange 30%, in seven steps of which none is over 5%.

**Every 50th iteration takes 10,070, for its histogram: 4.7% of the job,** where [we had said](fine-blocks.md#the-same-search-on-grid) 2 to 4%. On `latency` it takes 1,077 for 153, which is 11% without saves.

## The products
Variants took turns within a run, ten iterations each. A figure is a trimmed mean over 16 to 26 turns, over the plain one's; there were two runs of each shape. Differences under 2% mean nothing.

| Each by itself | `skew` | `rays` | |
|---|---|---|---|
| **The first product prefetches its nonzeros as non-temporal** | 0.959, 0.975 | 0.968, 0.941 | Kept |
| The second does so too | 0.968, 0.961 | | |
| **Taking a fetch asks for the next message,** as adding did already | 1.012, 1.009 | 0.966, 0.968 | Kept for `rays` |
| **Ordinary stores into a message that its own worker reads,** or hashes and writes to a socket | 0.998, 0.964 | 0.955, 1.001 | Kept, though only two runs of four show it |
| Ordinary stores into all messages | 1.052, 1.040 | 1.012, 1.063 | |
| That, with the first row | 0.999, 1.002 | 1.045, 1.019 | |
| One instruction less for the address of a pair of sums | 1.013, 0.991 | | |
| And no prefetches in the second product | 0.988, 1.003 | | 0.984 on `latency` |
| Reno for BBR, in separate runs | 1.11, 1.02, 1.08 | | |

The nonzeros are half of the bytes, and are not wanted again before everything else has been. Our reading is that, kept out of the third cache, they leave it to the slots, the messages and their lists; no counter could be read.
[Two](what-checkpoints-cost.md#where-skew-goes) [earlier](fused-normal-product.md#what-did-not-pay) tries had found nothing. The first was of the loop with two rounds, and the second resolved only 4%.

**When.** A matrix that fits the caches would be read from memory each time, and what such a prefetch does is up to the processor. So it is done only if the machine's share is over 3 MB for each hardware thread, workers have over half of the threads,
and the processor is of Zen 3's family. On one process of a busy Zen 5 it took 1.07 and 1.02. On 8 processes of the disturbed Zen 3 it took 1.03 (`skew`) and 0.97 (`rays`).
Letting the clock choose, as for [replays](replay.md), would serve every processor, but a trial of a few iterations cannot see 3%.
The trial had two copies of each loop. What landed has a branch in one, and **its only timing was in the disturbed sitting,** where it took 1.00.
With streaming off, that branch cost the two products of `latency` 3 to 11% on one process, in five pairs of six. So only the loops `along` have it, which leaves about 0.4% of that job.

## The histogram
A tile of `latency` has 8,192 cells, which fall in 1,670 pages of 64 buckets, five to a page. It set up a thousand pages, parted the rest of its elements from those, sorted them, and then looked through every state of every page.
On `skew` a page has 25. Bins that had half of their pages travelled whole: 21 MB, for 0.93 million counts that are not zero.

A table cannot know that from its first block, but the next use can. **If a table set up more than two states for each element, the tile sorts its elements next time,** and tries the table again at every 64th use.
That needs an exact reduction, since a resumed job would choose otherwise. It also needs four keys for each element, which leaves the larger tiles of `grid` as they were; `grid` was not timed.

Microseconds for the mean worker and the slowest, in the second sitting; one run of each, with 6 histograms on `skew` and 18 on `latency`. [patches/switches-of-the-histogram.patch](patches/switches-of-the-histogram.patch) has the switches.

| | Taking the elements | Cutting the pieces | The whole iteration |
|---|---|---|---|
| `latency`, before | 139; 275 | 183; 397 | 2,029, and 1,077 in the quiet sitting |
| **Sorted** | 45; 83 | 76; 108 | 839 |
| And no merging on the way | 41; 62 | 75; 110 | 1,281 |
| `skew`, before | 1,085; 4,950 | 560; 3,427 | Disturbed |
| **Sorted** | 593; 2,094 | 589; 3,071 | Disturbed |
| And no merging on the way | 587; 2,263 | 572; 1,720 | Disturbed |

With listed pieces the owners of `skew` no longer count as crowded, so the pieces take two stages and not three.

What landed was also counted on one process of a busy Zen 5, with a histogram in every iteration; three runs in turn, all with the same `history`:

| | Before | After |
|---|---|---|
| `latency`, 32 tiles: all samples | 4,852, 4,631, 4,395 | 2,081, 1,651, 1,778 |
| 8 tiles: user seconds | 1.17, 1.22, 1.19 | 0.71, 0.81, 0.98 |
| 2 tiles | 1.01, 0.88, 1.05 | 0.82, 0.76, 0.70 |
| `skew`, 32 tiles: samples in the reduction | 2,201, 1,978, 1,988 | 1,416, 1,354, 1,463 |
| All samples, with the set-up | 7,947, 6,996, 7,079 | 6,674, 6,371, 7,392 |

What is left is that the middle of a histogram is crowded, and its region is cut across the buckets: two owners of 32 get half of all counts on `latency`, and a quarter on `skew`. Cutting by depth would even that out, but [a layout does not follow its use](keyed-reductions.md#what-the-profile-changed).

## One process
`latency` took 2.38 s for MPI's 2.06, in one pair of 3,200 iterations. Shares of the samples:

| The loop of `r` | `m` and `p` | `roughness(r)` | The two products | The histogram | Calls for each block |
|--:|--:|--:|--:|--:|--:|
| 32% | 16% | 11% | 20% | 8% | 7% |

The rival does the first three in one loop, with fused multiplications and additions, which our rule of bits forbids. No one item is the 15%. These were tried on a busy Zen 5, built for AVX2, on a grid that fits the second cache.
Each is the loop of `r` over that of `roughness`, which they leave alone, in three runs:

| | |
|---|---|
| As it is | 2.97, 2.73, 2.58 |
| The search for NaNs as one fused operation, for two additions | 2.80, 2.65, 2.57 |
| And two additions of the stencil as `a * 1 + b`, which is exact, to use the multipliers | 2.81, 2.92, 2.94 |
| Those two, with no search at all, as a bound | 2.61, 2.71, 2.37 |

**A wrong guess:** that 13 additions on two ports bound that loop. Nothing here was kept. The calls for each block are a flat profile of loads that miss the first cache, with no function over 1.3%.

Through `cgls` an iteration of `latency` takes about 20 us more, in one timeline of each. Its seam ends later: `r . regularise(r)` reads ghosts on all six sides, where the example's `roughness` reads three. The library cannot know that the operator is symmetric. Nothing was changed.
