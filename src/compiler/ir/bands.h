// When sweeps may share one outer loop. They need only an axis in common, whatever their ranks and
// their inner loops:
//
//   [i] top = max[j](x)             for each band of i:
//   [i, j] e = exp(x - top[i])        top, e, total and y, for the rows of that band
//   [i] total = sum[j](e)
//   [i, j] y = e / total[i]         top, e and total then need memory for only one band
//
// Each sweep keeps its own kernels and its own order, so no bit changes.
#pragma once

#include <span>

#include "compiler/ir/effects.h"

namespace tessel::ir {

struct BandMember {
  const Sweep* sweep;
  int dimension;
};

/// Whether the sweep gives the same bits if it is run a band of that dimension at a time.
bool can_cut_into_bands(const Program& program, BandMember member);

/// Whether a band of the member's results along lines is complete once that band has run.
bool ends_lines_in_band(BandMember member);

/// The arrays that one member stores and another names.
std::set<ArrayId> shared_by(const Program& program, std::span<const BandMember> members);

/// Whether each member names those arrays only in the band that it is working on.
bool keep_to_their_band(const Program& program, std::span<const BandMember> members);

std::vector<BandMember> members_of(const Bands& bands);

}  // namespace tessel::ir
