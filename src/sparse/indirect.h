// Gathers from, and scatters to, a sparse array. Positions are as in arrays/indirect.h.
#pragma once

#include "arrays/array.h"
#include "sparse/sorted.h"

namespace tessel::sparse {

/// target[i] = source at positions[i]. Each request goes to the one tile that could hold its key.
void gather(collectives::Team& team, const Sorted& source, const arrays::Array& positions,
            arrays::Array& target);

enum class Collisions {
  last_wins,  // In row-major order of i.
  add,        // In an order that depends only on the layout of `values`.
};

/// The entries of `old` after values[i] is stored at positions[i].
Sorted scatter(collectives::Team& team, const Sorted& old, const arrays::Array& values,
               const arrays::Array& positions, Collisions collisions);

}  // namespace tessel::sparse
