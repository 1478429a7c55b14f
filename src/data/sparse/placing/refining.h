// Improves clusters of whole rows, so that tiles have fewer slots and equal work.
//
// It is Lloyd's algorithm. Each pass counts every tile's nonzeros in each neighbourhood of the
// columns, and moves each row to the tile where its columns are likeliest to have slots already. A
// tile with too much work raises its price. See journal/refining-clusters.md.
#pragma once

#include "data/sparse/placing/homes.h"

namespace tessel::sparse {

/// Takes the bins of `cluster_rows`, and leaves them as they are unless it can do clearly better.
/// No tile gets over 1.2 times the mean nonzeros. The result does not depend on which worker has
/// which tile. Collective: up to 17 all-reduces of 4 to 8 KB a tile, and 65 small ones.
void refine_clusters(collectives::Team& team, const Sorted& matrix, Bins& bins);

}  // namespace tessel::sparse
