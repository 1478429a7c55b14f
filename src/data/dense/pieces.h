// An output that never passes through one machine.
#pragma once

#include "base/files/writer.h"
#include "base/job/outlet.h"
#include "comm/collectives/team.h"
#include "data/dense/array.h"

namespace tessel::dense {

/// Where `write_in_pieces` puts them, and their drafts.
std::string folder_of_pieces(const files::Location& location, const files::Declared& declared);

struct PieceOptions {
  std::int64_t revision = 0;  // As in job::Output.
  /// Of the file that the output replaces, if that is only with the submitter.
  std::optional<job::Readers> readers;
  TESSEL_FIELDS(revision, readers)
};

/// The workers write their tiles to files of their own, on whatever disk they find at the output's
/// path. The output itself becomes an HDF5 virtual dataset, which only says where they belong.
/// Collective.
///
///   model.h5
///   model.h5.pieces/DATASET/TILE-HASH.h5
///   model.h5.pieces/DATASET/index-HASH.h5   for copies of the dataset (files/hdf5/pieces.h)
///
/// The HDF5 library holds every piece open, and a reader fails if it cannot open one. So there
/// are at most 256: with more tiles, consecutive ones share a piece, each below the last. They are
/// a power of two, so that they usually lie on one machine. Each worker writes its own tiles,
/// unless the piece is on a disk that it does not see.
///
/// A piece is named by its contents. So the new ones never replace those that the old output names,
/// which stays whole until the new one takes its place; and no gathering can mix two runs' pieces.
/// The publisher removes the old ones (files/publishing/old_pieces.h).
void write_in_pieces(collectives::Team& team, const files::Location& location,
                     const files::Declared& declared, const Array& array,
                     const PieceOptions& pieces, files::DraftOptions options);

}  // namespace tessel::dense
