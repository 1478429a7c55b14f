# Lodging heavy lines

**Problem.** At 64,000 tiles, the busiest station's 325,000 rays all meet one cell. Its tile sent 12 times the mean, and its machine 2.1 times.
In [the model](the-whole-command.md) an iteration took 5.80 ms, and 4.72 without the rays' bytes. Evening out the work, or leaving out the halo, gained nothing: three machines under the busiest stations held up all the rest.

**Outcome.** The busiest tile sends 2.9 times the mean (target 4), the busiest machine 1.45 (target 1.4, **missed**), and the fullest tile has 1.10 times the mean work (target 1.06, **missed**). The modelled iteration takes 5.16 ms.
All are counts from `count_balance 2714 2600000 64000 32 16`. Nothing was timed, since no job that we can run is crowded enough.

## Lodging
[We had rejected displacing those nonzeros](balance-at-real-size.md), since it costs every product one more exchange in a row. That is so only if the host is arbitrary. If it owns the nonzero's *other* position, one end is its own:

| | At home | Lodged |
|---|---|---|
| `A x` | Multiply, then send the rows' sums | Fetch `x`, then add to the host's own rows |
| `A' y` | Fetch `y`, then multiply | Multiply by the host's own `y`, then send the column's sum |

So the two exchanges of each product run side by side. A line lodges if it has half of a tile's mean nonzeros, and at least 10,000: 21 columns in the typical job. The same rule takes the hubs of a graph.
If a tile would still be fuller than displacement allows, nothing lodges, and the excess goes to any tiles with room, as before. That is needed when the other side lies on few owners.

Two things had to follow. The layout leaves heavy lines out, or it gives them tiles that then stand empty; an end-to-end test showed that. And the fast paths that displacement turned off for the whole job are now decided by each worker.

## Ballast
Lodging cures the tile and not the machine, through which all the rays still pass. That machine's mean work was a quarter of the others', but its tiles were cut by the same inflated weights, so one of them, in a corner without rays, was full.
**Ballast** is weight that counts only while a node has over 32 tiles. The machine gets less, and shares it evenly. Around a station it also draws the cuts through the crowd, which divides the rays by direction.

| Over the mean | Tile's bytes | Machine's bytes | Tile's work | Modelled ms |
|---|--:|--:|--:|--:|
| Before | 12.4 | 2.15 | 1.119 | 5.80 |
| Lodging alone | 6.1 | 2.16 | 1.119 | 5.80 |
| And nearly heavy lines weigh 40 times more, at every level | 2.8 | 1.81 | 1.229 | 5.61 |
| 130 times | 3.0 | 1.56 | 1.272 | 5.75 |
| 10 times, and 120 as ballast | 2.7 | 1.58 | 1.125 | 5.46 |
| No weight for lines, but 0.7 of what crowds add, as ballast | 4.2 | 2.41 | 1.126 | 5.23 |
| 10, 120, and half of what crowds add | 2.9 | 1.45 | 1.135 | 5.22 |
| The same without the 10 (and 130) | 4.9 | 1.45 | 1.124 | |
| 10, 300, and 0.3 | 3.1 | 1.81 | 1.131 | 5.25 |
| **10, 120 and a half, and the rule cuts a node only if it is within 2%, not 6%** | **2.9** | **1.45** | **1.103** | **5.16** |
| The same with three times the sample | 2.9 | 1.41 | 1.104 | 5.17 |

The constants were chosen on that survey. On another, of 2500³ cells and 50,000 tiles, the three figures went from 10.8, 2.11 and 1.11 to 2.7, 1.57 and 1.10.

**Wrong guesses.** Weight at every level made lumps that no cut can divide, and their neighbours got too much. And we took the remaining unevenness for the sample's noise, but three times the sample left it.
The median tile has 1.036, since crowds and ballast take that share of the tiles. So 1.06 would leave 2% for everything else, where one plane of a tile is 1.5%.

## The two targets pull apart
A later search found no constants that meet both 1.06 and 1.4, and changed none. The median tile's 1.036 is 2.2% for the hedge against cheap cells and 2.0% of ballast.

| | Tile's work | With cheap cells | Nonzeros | Machine's bytes | Chosen cuts |
|---|--:|--:|--:|--:|--:|
| As it is | 1.103 | 1.25 | 4.8 | 1.45 | 4,000 |
| Every node is fitted unless the rule is within 0.5% | 1.103 | 1.23 | 4.8 | 1.49 | 31,000 |
| Half the hedge | 1.087 | 1.34 | 5.4 | 1.61 | 4,700 |
| A third of the hedge, and as much ballast as now | 1.102 | 1.42 | 6.1 | 1.48 | 4,100 |
| 0.7 of what crowds add as ballast, for a half | 1.107 | 1.25 | 4.8 | 1.44 | 3,800 |
| 0.8, and half the ballast for lines | 1.102 | 1.23 | 4.7 | 1.54 | 3,700 |

**Closer fitting does nothing,** which we had not expected. A tile keeps rows of 256 cells or more, so it is about 30 × 30 × 340 and a plane is 3% of it, not 1.5%. Following only one ray in 16 also blurs each tile's count by about 0.6%.
Shorter rows might reach 1.06, but would need timing on every sweep. **It is not worth it:** with every machine's work cut to 1.06 the replay gains 0.06 ms of 5.2, and at 1.00 only 0.12.
Without the halo it gains 0.18, and without the rays' bytes 0.52. About 0.4 of those are the mean machine's four hops and bytes, which no layout changes. They would have to overlap the sweep.

## What the saves would like
The disks now set the pace, so the command follows the cells of the fullest machine, and hardly the iteration. A last search counted that too, and again changed nothing. The survey has 2,620,000 rays, as in the model.

| Hedge; ballast for crowds, and for lines | Tile's work | With cheap cells | Nonzeros | Machine's bytes | Machine's cells | Iteration, ms | Command, s |
|---|--:|--:|--:|--:|--:|--:|--:|
| **1; 0.5, 120, as it is** | 1.101 | 1.26 | 4.9 | 1.45 | 1.103 | 5.37 | 64.3 |
| 1; 0, 120 | 1.097 | 1.25 | 5.0 | 1.58 | 1.091 | 5.44 | 64.0 |
| 1; 0, 0 | 1.141 | 1.39 | 5.7 | 2.14 | 1.081 | 5.96 | 64.7 |
| 0; 0, 0 | 1.226 | 2.68 | 18.6 | 2.29 | 1.059 | 7.53 | 69.9 |
| 1; 0.8, 100 | 1.106 | 1.25 | 4.9 | 1.43 | 1.108 | 5.40 | 64.6 |
| 1; 1, 80 | 1.111 | 1.26 | 4.8 | 1.43 | 1.115 | 5.32 | 64.8 |
| 1; 1.2, 120 | 1.120 | 1.25 | 4.6 | 1.51 | 1.117 | 5.40 | 65.0 |
| 0.5; 0.8, 120 | 1.100 | 1.31 | 6.9 | 1.49 | 1.097 | 5.32 | 64.0 |
| 0; 1.4, 120 | 1.104 | 2.40 | 16.4 | **1.33** | 1.100 | 5.37 | 64.2 |

The rows with more ballast for crowds than 0.8, and the one with half the hedge, could have 5% of ballast, for 3%. Only the last meets 1.4, and it gives one tile 16 times the mean nonzeros, which is memory. Two more mixtures gave 1.44 and 1.50.
**Both targets stay missed.** The fullest machine's mean tile already has 1.058, so 1.06 would leave nothing for whole planes.

## What is left
- With 1.5 ms of noise on each node once a second, the model gave 6.4 to 6.5 ms before and after. The gain shows only when nodes are quiet.
- Lodging more than the first cells does not pay. Fifteen cells from the station, a machine's rays hardly share a column, so as many bytes would travel the other way.
- A worker whose tiles have a lodged column does not replay its sweeps.
