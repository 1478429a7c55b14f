#pragma once

#include "compiler/lower/builder.h"

namespace tessel::lower {

/// Joins neighbouring statements that choose between two versions by the same test of sizes, as a
/// block's scatters do. Nothing fuses across a branch, so only then can they share a
/// pass and an exchange.
///
///   if few { A } else { B };  if few { C } else { D }   becomes   if few { A; C } else { B; D }
void join_versions(Builder& builder, Block& block);

/// For the version of joined `+=` that goes by key. Defined in merged_scatters.cpp.
void merge_scatters(const Program& program, Block& block);

}  // namespace tessel::lower
