# Sparse statements other than the plain product

Partly overturned by [storage-and-meaning.md](storage-and-meaning.md) and [generated-sparse-kernels.md](generated-sparse-kernels.md).

## The problem
An operator serves `sum(A * x)`. Solvers and graph programs also have masks, quotients, minima, several vectors, and matrices that
change. We wrote fifteen such programs (`bench/sparse/solvers/`), each with a SciPy twin.

## Two designs, both built
1. **List, then rewrite.** The compiler derives a pattern from what the expression does with a zero (`lower/patterns.cpp`). One step
   lists the pattern's indices as ordinary arrays, and the statement is lowered again over that list: operands become gathers, stores
   scatters, and reductions keyed ones. It needed no new kernel, and takes any statement. It was the only design until `929e988`.
2. **Traverse in place** (`plan/traversal.h`). A generated kernel runs over each tile's entries. For each operand the tile has a table of
   just the elements that it needs, and results are states, so any declared reduction works. The plans belong to the pattern, not to the
   values, so `B = B / total[i]` keeps them.

`bench/sparse/versus_scipy.py`: one process, 100,000 rows of 16 nonzeros, ms a trip, every answer checked. The Xeon was very busy (a load of
100 to 200 on 32 cores). The last three columns are the least of three alternating runs. The first is one short run, good only for its order of size.

| Program | Lists only | Now | SciPy | Ratio | Runs as |
|---|---|---|---|---|---|
| The plain product | 1.0 | 1.0 | 1.7 | 0.59 | operator |
| PageRank, with a quotient | 443 | 1.6 | 2.1 | 0.76 | operator |
| SIRT, with two | 490 | 2.7 | 3.6 | 0.75 | operator |
| Shortest paths (min-plus) | 200 | 2.1 | 8.2 | 0.25 | traversal |
| Components (column minima) | 501 | 2.0 | 6.2 | 0.32 | traversal |
| Jacobi, masked by `j != i` | out of memory | 3.8 | 1.6 | **2.3** | traversal |
| Row statistics | 346 | 8.9 | 11.2 | 0.79 | 2 traversals |
| Eight vectors at once | 2,113 | 6.7 | 13.1 | 0.51 | traversal |
| Sinkhorn, which rescales the matrix | 1,084 | 5.7 | 13.1 | 0.43 | 4 traversals |
| Attention on a fixed pattern | 659 | 6.9 | 17.6 | 0.39 | 3 traversals |
| Factorisation of rank 8 | out of memory | 43 | 146 | 0.29 | 3 traversals |
| Pruning: a new pattern each trip | 406 | 27 | 6.4 | **4.2** | 2 traversals, planned each time |
| Aggregation by a key | not run | 8.4 | 1.8 | **4.6** | a list, kept |
| Triangles | out of memory | 312 | 483 | 0.65 | masked product of matrices |
| A times A | 21,800 | 861 | 304 | **2.8** | product of matrices |

Both stay. A traversal takes what cannot fail and has plain subscripts; lists take the rest, and are kept while their arrays are unchanged.

## What we expected, and what happened
- **We meant to cache the lists and stop there.** A kept list still costs 8 plain products (aggregation), in passes over positions, gathered
  values and keys; and several vectors multiply its length. A traversal costs 2.
- **Quotients go to the operator after all.** As traversals, PageRank took 2.6 ms and SIRT 9.1, with a division or two for every nonzero. Once the
  divisors are seen to be neither zero nor NaN, the vector is divided instead. Outside a loop that would not repay the operator's planning.
- **A matrix that the loop changes must not be an operator**, which would be planned again on every trip.
- **Jacobi's mask is cheaper as a branch** (3.8 ms) than as a factor (6.2). SciPy's twin removes the diagonal once, by hand; so can a Tessel program.
- **Sparse times sparse got its own step** (`sparse/queries/matrix_product.cpp`), since a list of every multiplication was 45 times slower than SciPy. It sorts
  each row, which SciPy does not, and a quarter of its time is the kernel's clearing of new pages. Sums over three indices are nested first
  (`lower/joins.cpp`), so triangles never list the paths, and only the masked results are added up.

## Choices within both
- **A pattern may be too large, never too small**, because the kernel evaluates the real expression at each entry. So the
  intersection of two arrays over the same indices is just the smaller of them, and needs no join.
- **Zeros that are not stored** are put back by a reduction that the compiler writes around the user's (`lower/gaps.cpp`). The
  runtime knows nothing of gaps. The value in a gap need not be zero: `count(A == 0)` and `mean(A + 1)` are queries too.
- **Storage is tested at run time**, so each query is emitted beside its dense twin. A test in every statement would stop fusion for a
  dense table that merely might have been sparse. So the program after its inputs is emitted twice, and the dense copy has no tests.
  The main job has no query.
- **Nothing that is kept decides a bit.** Entries are dealt by their keys and T alone, and states combine along the fixed tree.
  `tests/sparse/test_resuming.py` resumes, on fewer processes, a chaotic program whose pattern changes.

## A traversal's messages
They first went from tile to tile, so an element that 16 workers of a machine wanted crossed the network 16 times, and the owner of a full column heard
from every tile. Routes (`sparse/queries/route.h`) now use the operator's wiring and relays (`sparse-exchange.md`). Exactly this holds:

- **An element of a dense operand enters a machine once** for each table that has it. A replicated operand sends nothing.
- **A machine sends one state of a result for each node of the fixed tree that its tiles make up.** The owner used to fold the tiles' states from left to right, which
  no relay can do a part of. The operator's `Junction` would not serve either: it swaps its operands, and adds zeros. A `Bracket` keeps the lower tiles on the
  left, and combines only states that exist, since a user's identity need not be exact.
- **Work overlaps the operands' messages.** A tile's entries are cut into pieces of about 4,096, between lines where it can be. While a message is awaited, the pieces
  that read only the worker's own elements run, and between them the worker relays. Pieces of a store, or of different rows' reductions, share nothing and run in any
  order. Those of a column or whole reduction share states, so only the first few can run early. A graph without locality has no such piece.

`tests/sparse/test_traversals.py` counts the bytes on a loopback of its own, headers included. For a trip of min-plus on a random graph of 4,096 vertices:

| Processes, simulated machines | Tile to tile | Now | Each element once |
|---|---|---|---|
| 8, 2 | 133,755 | 34,096 | 32,768 |
| 9, 3 | 200,157 | 67,293 | 65,536 |

The gain in time on a real network is unmeasured. The cost on one process, where a table that is not a run of its array is copied through a message, was lost in
the noise of a machine with a load of 300.

## Zero times NaN
A query skips a zero, so it gave 0 where a dense sweep and the interpreter gave NaN, and which ran depended on counts. Even `abs(A) * x` differed
for an annotated `A`. Three cures were weighed, and only the last built:

| Option | |
|---|---|
| IEEE unless annotated | Every product would first have to look for infinities, and a graph with infinite distances would go dense |
| Any matrix's zero wins | `mask * image` would hide NaNs in programs that have nothing sparse |
| **Sparseness is inherited** (`tree/sparseness.h`) | One bit for each array, set by rules that the interpreter follows too. Only such an array may be stored sparsely |

## Falling to dense is the real cliff
We tried 37 one-line statements on the same matrix, whose dense copy is 80 GB. Thirteen were refused for memory, among them `log(1 + A)`,
`A / sqrt(d[i] * d[j])` and `A + f64(i == j)`. Twelve now stay sparse: a function is tried on zeros, a divisor is tested one side at a time, and `i == j`
becomes an array. A matrix built entry by entry needs no annotation either.

A formula of the indices, such as a ball in a grid, has no pattern to follow, and was stored densely even when annotated. Now its sweep keeps only the
nonzeros (`runtime/nonzeros.h`). Without an annotation it counts as it goes, gives up a list that grows too long, and if they are not few runs again, densely.

## What falls short
- `A[p[i], j]` visits every index. The manual says to scatter the nonzeros instead.
- An array that a loop computes from dense ones stays dense, however many zeros it has, unless it is annotated.
- A traversal's states leave only when all its work is done. A sparse operand that is looked up by key, and the rows that a product of matrices fetches,
  still go from worker to worker, without relays or overlap.
- Each traversal is a pass and a round of its own. A transposed or shifted sparse operand is looked up by key whenever its values change.
- Only sums have the product of matrices; min-plus lists every term.
- A check is made only where a query visits, so `A[i, j] * (1 / n[j])` may miss a zero in `n` that the interpreter reports.
- An operator multiplies by its vector's zeros as by any number, even if that vector is an unannotated matrix that counts as sparse. It shows only if the
  operator itself holds a NaN or an infinity.
