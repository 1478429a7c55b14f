// An output that never passes through one machine.
#pragma once

#include <filesystem>

#include "base/files/writer.h"
#include "comm/collectives/team.h"
#include "data/dense/array.h"

namespace tessel::dense {

/// Each worker writes its tiles to files of their own, on whatever disk it finds at the output's
/// path. The output itself becomes an HDF5 virtual dataset, which only says where they belong.
/// Collective.
///
///   model.h5
///   model.h5.pieces/DATASET/TILE-HASH.h5
///
/// A piece is named by its contents. So the new ones never replace those that the old output names,
/// which stays whole until the new one takes its place; and no gathering can mix two runs' pieces.
/// Returns the old pieces that this worker is to remove, once the submitter has the new output.
[[nodiscard]] std::vector<std::filesystem::path> write_in_pieces(collectives::Team& team,
                                                                 const files::Location& location,
                                                                 const files::Declared& declared,
                                                                 const Array& array,
                                                                 files::DraftOptions options);

}  // namespace tessel::dense
