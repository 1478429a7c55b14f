# Nothing for every tile on every worker

**Overturned in part:** a weighted layout is now fitted below the groups where the work is uneven; see `balance-at-real-size.md`.

**Problem.** At 64,000 processes, 16 bytes a tile on each worker is 65 GB in all, and a walk over the tiles is 4 billion steps, for each layout and in each recovery. After
[the first pass](one-scatter-plan.md#planning-that-does-not-grow-with-the-job) little of that was *sent*, but much was still kept or computed. We searched for every loop over tiles or ranks, and every gather:

| What grew | Now |
|---|---|
| A layout's cuts, 16 bytes a tile | A recipe, and a table of the top 1,024 groups of tiles |
| Whether a layout is in order, what it cuts, its fullest tile | One walk that skips shapes it has seen, and only if somebody asks |
| Whether a sweep's operand needs a copy: all tiles, for each operand | Beyond 1,024 tiles each worker looks at its own, and a round decides |
| The cost of a reduction along lines: all tiles | One tile of each group |
| Each rank's machine and seat, 12 bytes a rank; forests of machines, from a list of their ranks | A machine's ranks are a run, which they always were outside the tests: 4 bytes a machine |
| Every all-gather carried each rank's length | None does |
| The list of all rows that clustering might cut | Their pieces travel in a bin of their own |
| Rank 0 fitted a layout to 131,000 points, and grew the clusters' tree from 65,000 | One bisection serves both, and all workers share it |

Keyed reductions' bins, the sort's splitters and the look-up of rows changed with the rest of their code. [The counts](scaling-at-0.1.0.md#set-up) say what remains.

## A layout is a rule
Three designs were weighed, on paper, and one was built.

- **A tree that shares equal subtrees.** Queries stay as fast as a table's, and a balanced layout has few distinct shapes. But each of a weighted layout's 1,024 groups has a shape of its own,
  with some 25 nodes below it at 64,000 tiles. That is 10 bytes a tile in place of 16.
- **Nodes made when they are first visited.** Threads ask for owners, so it needs a lock, and a gather with random positions fills it anyway.
- **A table of the top, and the rule below it.** Chosen. The table is only a cache, so up to 1,024 tiles nothing is slower, and beyond that a query works out up to six cuts at 64,000.

An interior must be cut at its grid's indices, which no rule on its own box would give. So a recipe names the region that is cut, and a query carries both boxes down.
That also replaced three ways of copying cuts: for interiors, for layers, and for Fourier transforms.

**What went wrong.** Bins found their tile by a binary search over descents. That was harmless with a table, and took 51 s of a test at 64,000 tiles with a rule; one descent took 5.

## Fitting together
All workers cut the top of the tree from summed histograms, of 64 slices a dimension, until there are about 16 branches. Each branch's points then go to one worker, which fits it exactly.

Histograms all the way down would send each worker 800 KB, for 1,023 nodes. And they alone fail a small job: if one slice holds most of the work, as in a graph with a power law, a cut between
slices wastes one of four tiles. So a branch has at least 64 leaves, and a layout of 64 tiles or fewer is one branch, cut as it was before. The clusters of `rays` are as good as they were:
their estimate went from 1.41 to 1.39 at 32 tiles, and stayed 2.46 at 64.

## Labels cost more than records
At 8,192 processes a worker of `skew` has 1,300 nonzeros for hundreds of tiles. Of 3.8 GB in set-up, 0.5 fitted the layout, 0.9 told the tiles what they would get, and 2.3 moved the entries.
Nearly every parcel held one record of 16 bytes, under a label of 16. Records now travel bare, since every worker on the way can work out where they go.
With that, and with entries that no longer send a notice ahead, set-up sends 2.6 GB.

## `rays` on 64 machines
Its clusters were estimated at 2.46 a nonzero and its columns at 2.62, so it stayed in clusters, although they send half as much again. A remote slot cost the same whether or not it crossed a network.
Placement may not know the network, but it knows T, and more than 32 tiles seldom share a machine. Such slots now cost up to 6 more; any price over 0.6 would have turned this choice, and 6 is a guess.
Its iterations went from 0.97 of the rival's time (one pair) to 0.77 (three, on other machines). The wall time of 200 iterations was still 0.99, for set-up and the start weigh more.

Its entries moved in 50 waves, sized for the cache, and each waited for the network twice. Seconds of set-up at 64 x 1, as the range of four runs taken in turn:

| Entries in a wave | 8,192 | 32,768 | 65,536 | **524,288** |
|---|---|---|---|---|
| `rays` | 1.5-1.9 | 1.1-1.3 | 0.9-1.6 | 0.9-1.2 |
| `skew` | 0.8-0.9 | 0.6-1.0 | 0.6-1.1 | 0.6-0.7 |

So a wave has 8,192 entries for each other machine, up to the last of these, which costs 11 MB. Set-up of `rays` then took 1.15 s beside the rival's 1.48, and the job 0.82 of the rival's time (five pairs).
That gain is small beside the network's drift: with waves of 65,536, and set-up at 1.5 s, two earlier sets on the same machines gave 0.78 and 0.80.
