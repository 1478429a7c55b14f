# The fused normal product, a row at a time

This overturns the panel-sized "round trip" of [generated-sparse-kernels.md](generated-sparse-kernels.md).

## The problem
`rays` had become the worst shape: 0.92 of MPI without checkpoints, and 1.08 with. Its iteration is `u = A p` and `A^T (w u)`, in one reading of A.
Seven changes of panel size and compiler flags had each helped one processor and hurt another.

## How we found the way
We stopped tuning Tessel, and wrote a 32-thread program that does only the fetch, the two products and the reduce, on the same clusters of rows. It took 4.2 ms
(the median iteration) where Tessel took 7.4 and MPI 7.8 (means of 200). So the design was sound and the loss was ours, and options could be tried in seconds. Zen 3 EPYC, median ms an iteration, three runs:

| In that program | |
|---|---|
| Only streaming the matrix, with the exchange | 4.0, 4.1, 3.7 |
| **A row there and back, then the next; slots in the order of first use** | **4.5, 4.4, 4.2** |
| Without prefetching | 4.9, 4.9, 4.7 |
| Prefetching past the caches | 4.8, 5.0, 4.0 |
| Rows padded to 8, so that no loop has a tail | 4.6, 4.3, 4.0 |
| The transposed product one row behind, in the same loop | 4.5, 4.5, 5.0 |
| Slots in the order of their roots, so that nothing is packed | 5.4, 4.7, 4.6 |
| In Morton order, likewise | 4.9, 4.6, 4.4 |

Nothing beat the plainest loop by more than the noise, since that is already near the speed of streaming.

## What we chose
- **One generated kernel** takes a long row along, computes the step between, and takes the row across while it is in the L1 cache. Other formats still go a panel at a time.
  The order of every sum is that of two separate products, so fusion changes no bit. The two-speed prefetching went.
- **The transposed sums are sent at once**, while they are in cache, rather than after the workers have met for the round between. That removes one wait of three.
  The compiler knows that this ends the life of that product's last result.

Tessel then took 5.3, 4.8 and 5.1 ms, against MPI's 8.2, 6.8 and 6.8 (200 iterations, run in turn, answers not checked; the README has checked figures).
The kernel alone, on a busier host, had given 8.1, 7.0 and 8.0 against 9.3, 7.7 and 8.3.

**Only matrices with long rows are clustered.** With 2 million rows of 10 nonzeros the cost model had chosen clusters, and four processes were busy for 2.1, 2.0 and 1.8 s,
against 1.2, 1.1 and 0.9 with the nonzeros at their rows (a loaded host).

## What did not pay
- In Tessel, each within 4% of the plain kernel in its own step: prefetching 4 KB ahead, past the caches, across the gaps between panels, or the vector's elements; panels of 512 or 16,384
  nonzeros; not sorting lines by length; no SLP vectoriser; reading eight indices of an exchange before storing; COO in fours (on `grid`).
- **The one-sweep form that `grid` uses, for the other shapes.** It reads A once on `skew` too, but has a third product: 4.7, 4.1 and 4.8 ms against 4.1, 3.6 and 4.1.
  On `rays`, with the nonzeros at their columns, it took 8.8 to 9.3 against 7.1 to 7.9.
- **Balancing.** A worker still waits a quarter of its time, and we blamed the tiles. But with tiles dealt to other cores the slow ones were different each run,
  from 2.0 to 4.1 ms for equal work, and charging each row 10, 20 or 40 nonzeros changed nothing. It is the host's sharing of memory among virtual cores. Only stealing
  work could use that time, and a stolen row would be summed in another order.

`skew` stays at about 0.85 of MPI, where the target is 0.7. While it computes it moves about 350 MB in 2.2 ms, which is the speed of streaming here, and it waits for the rest.
