# Owners on whom the leaves crowd

**Problem.** If a matrix's nonzeros crowd in neighbouring columns, one of 64 processes received 30 to 48 times the mean, [in products](bugs/crowded_cells_flood_one_process_in_every_product.md) and [in histograms](bugs/histograms_of_crowded_columns_land_on_one_process.md).

| Option | Helps | Does not help | Bits |
|---|---|---|---|
| Cut the side by its slots | However few tiles share a column | A layout that is settled, a square matrix, a traversal, a gather | Change |
| Deputies in the scatter plan | Every user of a plan | If under 2 log2(P) workers share a root | The same |
| A tree of hops towards the owner | The same as deputies | It takes log2(P) hops, and its inner nodes get as much as the owner. Not built | The same |

The first two are built. Our first guess was that deputies would do alone. They gave 3 and 5 times the mean in the two cases above, but do nothing for the first row below.

The busiest of 32 processes, in 60 products each way. A matrix has 500,000 columns, a diagonal, and 1,000 long rows in its first 15,000 columns. These are counts, from one run each:

| Rows; length of the long ones | Before: MB, times the mean | With both |
|---|---|---|
| 100,000; 100 | 42, 15.8 | 16, 2.9 |
| 100,000; 250 | 92, 16.1 | 19, 2.2 |
| 100,000; 1,000; transposed | 200, 15.4 | 25, 1.6 |
| 500,000; 1,000 (square, so deputies alone) | 199, 16.1 | 36, 2.7 |
| 500,000; 200 (the same) | 78, 16.0 | 27, 4.7 |

**The layout** weighs slots no more than elements in all, so no tile gets much over twice its share of either. At their true price the crowd would take most tiles, and the rest would hold many times their share of every vector.
A sampled position brings all its slots, so at 64,000 tiles one ray would look like a crowd. A tile's count must stand four deviations above the bound.

**A deputy** cannot send one total for a root. The owner's own leaves may change until the reduce finishes, so they stay at home, and the deputy can only make the nodes of the fixed tree that lie around them.
Aggregators on the first leg must stop at those nodes too. Several deputies send parts of one node, so a combination now takes several contributions for a tile.

Roots that `on_few_owners` has gathered on purpose get no deputies.

**Cost.** From 8 workers on, making a plan takes one more small collective. A plan of over 256 KB also delivers a sample of its leaves. With deputies, all of a plan's traffic waits for two legs.

**Left.** A traversal, a square matrix or a settled layout is still uneven if the crowd is wide and only a few tiles share each column.
