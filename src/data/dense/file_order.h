// An array's elements as runs that follow one another in a row-major file.
#pragma once

#include <functional>

#include "comm/collectives/team.h"
#include "data/dense/array.h"

namespace tessel::dense {

using RunVisitor =
    std::function<void(std::int64_t first, std::int64_t count, const std::byte* elements)>;

/// Whether the tiles' own runs are long enough to be written as they are. Short writes cost more in
/// the file system than an exchange does. Several must also have `least_bytes` on average.
/// Collective.
bool has_long_runs(collectives::Team& team, const Array& array, std::int64_t least_bytes = 0);

void visit_own_runs(const Array& array, const RunVisitor& visit);

/// Places to cut a file: wherever a position, plus `skew`, is a multiple of `grain`.
struct Alignment {
  std::int64_t skew = 0, grain = 1;
};

/// How many workers should read or write a file, if it is worth `wanted`. Each costs the file
/// server an open, and one on each machine can take that machine's share of a large server's speed.
int streams_for(collectives::Team& team, std::int64_t wanted);

/// So many workers, evenly spaced from rank 0, each get an equal part of the file, a few megabytes
/// at a time. Collective, so `visit` must not throw.
void gather_runs(collectives::Team& team, const Array& array, int writers, const RunVisitor& visit,
                 Alignment alignment = {});

/// The opposite: they `fill` those parts, and the tiles get the elements.
using RunFiller = std::function<void(std::int64_t first, std::int64_t count, std::byte* elements)>;
void scatter_runs(collectives::Team& team, Array& array, int readers, const RunFiller& fill,
                  Alignment alignment);

}  // namespace tessel::dense
