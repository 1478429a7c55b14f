// The folder of a dataset's pieces (data/dense/pieces.h), and removing those that nothing names.
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>

namespace tessel::files {

/// `model.h5.pieces/DATASET`, from the output's directory.
std::filesystem::path folder_of_pieces(const std::string& target, const std::string& dataset);

/// `revision` counts the job's earlier writes of the dataset. So no write has an earlier one's
/// pieces, which may be on their way out.
std::string name_of_piece(int tile, std::uint64_t hash, std::int64_t revision);

/// Spares the pieces that the output or an HDF5 file beside it names, and all if that cannot be
/// told. If the job may still be writing, `latest` is the revision that has been published.
///
/// The caller has the output's Turn, and has seen that no other job has a stage beside it. A job
/// makes its stage, and passes through that turn, before it writes a piece.
void remove_unused_pieces(const std::string& target, const std::string& dataset,
                          std::optional<std::int64_t> latest);

}  // namespace tessel::files
