# Balance at the real size

**Overturned in part:** displacing the station's nonzeros needs no dependent exchange; see [lodging](lodging-heavy-lines.md).

**Problem.** At 2e10 cells and 544 tiles `nonzero_imbalance` was at its cap of 6, and the busiest process worked twice the mean. The target has 64,000 tiles.

`bench/real_size/count_balance.cpp` (a734b852) gives the real layout code a sample of analytic rays, and then follows the rays through the boxes. So all figures below are counts at the full size, from one process.

## Why the cap was hit
Our first guess was a thin sample. It was not: the tiles' work was within 1.03 of the mean, by the layout's own price of 4 nonzeros a cell. But at that price the nonzeros are 5% of the work,
so a tile with the mean work may hold 19 times the mean nonzeros. And the price holds only where memory is the limit. Three single processes side by side took 3.0 ns a cell and 2.1 a nonzero (busy machine), which is 1.4.
At that price the same layout's busiest tile has 1.35 times the mean.

Beyond 1,024 tiles there was a second cause: only groups of tiles were fitted, and each was then cut evenly.

## Changes (14502dcb)
- **Fit below the groups, where the rule would leave a tile too full.** The sample grows to 128 points a tile, and is shared among up to 256 workers. At first a marker stood for each node that was left to the rule,
  which broke the test of a byte a tile; two flags in the parent's cut cost nothing.
- **Respect three prices at once:** 4, 1.4, and nonzeros alone. A bisection evens out one weight. So if the first fit fails another price, each small neighbourhood gets the weight of its dearest, and it is fitted again.
  That is skipped if it would take over 12% of the tiles. A single price of 2 would have been simpler, but was 6% slower on `grid` ([placement](sparse-placement.md)).
- **Cut long rows in jobs of over 32 tiles.** The last dimension counted as an eighth of its length, so tiles were about 165 x 165 x 1357. It is a new rule, so stored layouts mean what they did.
- **A short side goes on few owners only if they are at most 64.** By the formula 200 owners would have served 8,192 tiles, though aggregators hold a tile to 64 messages anyway. This was reasoned, not measured.

| Before, after | 544 tiles, 4 a machine | 8,192; 32 | 64,000; 32 | Mostly due to |
|---|---|---|---|---|
| Work at a price of 4 | 1.03, 1.04 | 2.15, 1.09 | 6.45, 1.10 | The deeper fit |
| At 1.4 | 1.35, 1.16 | 4.67, 1.22 | 15.6, 1.24 | The three prices, at 544 |
| Nonzeros | 4.9, 4.4 | 31, 4.9 | 111, 5.7 | Both |
| Bytes of the busiest tile | 1.64, 1.47 | 4.5, 4.4 | 13, 12 | |
| GB between machines | 3.43, 2.33 | 4.39, 3.19 | 9.07, 6.85 | Cutting long rows |

The changes were counted together; the last column is inferred from which can act where. The counts "before" leave out displacement, which lowered the nonzeros and raised the bytes.
Neighbourhoods of a quarter of a tile and an aim of 4.5 left 6.2 at 64,000 tiles, over the cap; an eighth and 4 do not. The four benchmark shapes at 32 tiles have the counts that they had.

**Missed: the bytes of one tile,** beyond 544. The tile that has the busiest station needs a slot for each of its 325,000 rays. Curing that needs tiles that divide the cone by angle, and a quota of slots for the one at its tip.
Those tiles would share a machine, and machines are already within 2, so it was left.

## `skew`: no gain
The fullest tile at 32, with a slot as 1.5 nonzeros. Nine variants were tried on seeds 1 to 4, and the best on six fresh ones:

| Mean over the seeds | 1 to 4 | 5 to 10 | ms to fit |
|---|---|---|---|
| As it is: look ahead in nodes of 10 tiles | 1.137 | 1.165 | 12 |
| In nodes of 16 | 1.115 | 1.166 | 20 |
| In all, with the points under each station doubled in the sample | 1.097 | 1.146 | 58 |

So most of the gain was the choice among variants, and none was kept; they were a few constants and a dozen lines. The search cannot see slots: the fullest tiles have 30,000 to 75,000, where the mean is 20,000.

## Cuts at round numbers
A machine has consecutive tiles, but halving 544 leads to nodes of 17, and coarse slices gave sides such as 4,131 of 8,192. So most machines had two or three boxes that lay apart.
The layout may not know the machines. It now cuts at the tile in a node's middle third whose number is the roundest in binary, which suits every power of two at once.
The top cuts then need positions inside their slices: they interpolate, and a second round corrects the sides' tiles if that was over 0.5% out.

| GB between machines in an iteration | 544 tiles, 4 a machine | 4,800; 48 | 8,192; 32 | 64,000; 32 |
|---|---|---|---|---|
| Before | 2.33 | 2.19 | 3.19 | 6.85 |
| After | 1.95 | 2.01 | 2.49 | 5.29 |
| After, over release 0.1.0 | 0.57 | | 0.57 | 0.58 |

These follow one ray in 16. Work is as even as before, within 0.02. A tolerance of 1% with a stronger preference gave the same bytes. At 64,000 tiles the busiest machine sends 7% less than it did, but that is now 2.15 times the mean.
Groups are rounded up to a power of two as well; without that their cuts doubled, and broke the test of a byte a tile. Even layouts, which no matrix has chosen, still halve.

The busiest tile's bytes are unchanged. Displacing its rays would cure that, but one displaced nonzero costs every product another dependent exchange.
