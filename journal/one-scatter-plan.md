# One plan for moving elements by index

[what-checkpoints-cost.md](what-checkpoints-cost.md) overturns reading in place, and the rule for stripes.

Partly overturned by [one-off-routing.md](one-off-routing.md), which moved the rest onto it.

**Overturned in part:** what still grew with the job, and the price of a slot, are in `no-table-of-tiles.md`; reordering is in `graph-partitioners.md`.

**Problem.** Sparse products, sparse queries, gathers and scatters each had a way of their own to fetch elements by index, or to combine them at their
owners. Only the products' knew about machines, and even those merged messages by rank: at 32 machines of 8 processes, a machine sent 8 x 31 messages where 31
would do. The order of the fixed tree, on which promise 2 rests, was written out five times. And `u[place[p]] += x` made a pass over all of `u`, and a round.

## The design
`src/comm/scatter` is PETSc's star forest (7b0db1c). What differs from PETSc's:

- **Everything is a list of moves,** worked out once. To plan a reduce, `collectives::Fold` is run on *sets* of roots in place of values, and each step notes its copies and appends.
  So rounds, scans, scatters and keyed reductions all get their order from one function of 15 lines.
- **A sum may add zeros, and nothing else may meet its identity.** That one flag replaced two classes. Without it each append is cut into new roots and known ones.
- **A machine's aggregator speaks to another's gateway.** That is one message for a pair of machines, for the price of a hop in shared memory at each end.
- **A scatter that stores is a gather.** Planning reduces each store's turn by `max`, and a use then fetches only the winners.

Gathers and scatters followed in cd5c8f0. `+=` chooses by sizes: few updates go by the plan, and many by a keyed reduction, whose positions need no planning. A pass computes
subscripts that a loop cannot change only once, so the plan is known to be good without a round. `point_sources` went from 147 times its C++ twin to 4.8; about a third of what
is left is the scatter, and the rest is the fixed cost of the step's sweep.

**What was not moved onto it.** A keyed reduction's keys change at every use. Planning sorts them and builds lists, to use them once, where `Merger` combines in one pass; and along
dimensions a box of 10 million states would need a list. So those keep their own messages and share only the order. That is a judgement, not a measurement. A sparse array's entries
(`ship`) and a scan's carries go by `all_to_all`, since their receivers do not know what to ask for. We had hoped to end 1,000 lines smaller, and ended about 600 larger.

## Messages on a slow network
64 virtual machines of one process, whose TCP goes through tunnels. Milliseconds an iteration without checkpoints, and in brackets thousands of packets in the whole job of
80 iterations. One run each, so differences under 15% mean nothing.

| | `rays` | `skew` | `grid` |
|---|---|---|---|
| Straight to the owners | 40 (1,236) | 32 (1,014) | 45 (1,584) |
| In two hops, by groups of 8 machines | 43 (691) | 31 (516) | 37 (559) |
| Nonzeros with their columns, not in clusters: straight; two hops | 33 (1,133); **27** (557) | | |
| The rays on 16 tiles only: straight; two hops | | 28 (533); 29 (416) | 29 (646); 28 (359) |
| The rays on 8 tiles only | | **26** (446) | **24** (462) |
| The MPI rival | 41 (1,035) | 40 (893) | 98 (553) |

So placement now counts messages (ae71f58), at 8,000 nonzeros each. That constant was *chosen*, so that `rays` stays in clusters at 32 tiles, where they win on one host, and leaves them at 64.
It cannot follow the real network, because placement fixes the order of sums.

**Rays are not owned by a tile that they cross.** That was the plan, but a layout is boxes in index order, and the main job itself takes a `longest_run` of the rays in file order: one value
a ray must go all-to-all whoever computes it. Putting a short side on a few tiles gets rid of the same messages with no new kind of layout. Its cost is that a program which
computes much for each ray does so on few tiles, unless it used that region before the matrix. For the same reason nothing reorders a square matrix by its graph: `shuffled_band` could send
a tenth of its bytes only if its vectors lay permuted in every sweep, file and checkpoint.

## Inside a machine
32 processes on a quiet 32-core EPYC, no checkpoints. Time over the first row's, as medians of three runs taken in turn; one run differs from the next by about 5%.

| | `rays` | `skew` |
|---|---|---|
| Roots and leaves read in place, where they fill their cache lines | 1 | 1 |
| Everything packed into messages | 1.07 | 0.95 |
| **Only roots read in place** | 1.00 | |
| A slot for every position of each line touched, moved a line at a time | 1.01; on two simulated machines 1.12 | 1.25 |
| Slots in the order of their roots | 0.94 | 0.98 |

**We expected whole lines to gain 12%, as a prototype had, and they gained nothing.** The prototype also stored the grid in 2 x 2 x 2 bricks and sorted the rays. A line of an array in
row-major order is 8 cells in a column, which makes a third more slots on `rays`, and in file order 2 to 5 times as many on `skew`. They were tried in a350306, and went with reading
leaves in place in 98782e9. Slots in the order of their roots deserve another look; we did not trust 6%.

**One message for a pair of machines is too few if it is long.** On two simulated machines it took 1.43 times as long on `rays`, and 1.48 on `skew`, because one worker then adds up
and sends for 16. So a message is cut into a stripe for each 32 KB that one worker has for it. A stripe for every owner was no better than that (0.97, 0.96, and 1.02 on `grid`).
There the rays of `grid` on all 32 tiles took 1.09 times as long as on a few.

That rule went by the busiest worker of the whole job, so one long message cut every pair's short ones too. Now each machine adds up what it has for each other one, and cuts a stripe for each 64 KB of that (09477c3).
On two simulated machines of 16, `rays` and `skew` send the same number of messages as before.

## Planning that does not grow with the job
Set-up of `skew` sent 32 GB at 8,192 processes. Three vectors with a count for each tile were all-reduced or scanned, and each layout was broadcast whole. Now (44f7c68) a tile's owner decides its
quota, excess entries meet spare room at a rendezvous, and only the top 1,024 leaves of a layout are fitted to the work; layouts travel and are saved as their departures from the balanced rule.
Up to 1,024 tiles the placement is the same as before, bit for bit. `docs/scaling.md` has the counts, and what still grows.
