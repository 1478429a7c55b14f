#pragma once

#include <filesystem>
#include <nlohmann/json.hpp>
#include <set>

namespace tessel::checkpoint {

/// Throws a UserError if `scratch` is not a directory.
std::set<std::filesystem::path> own_stores_in(const std::filesystem::path& scratch);

/// What this user's stores under `scratch` really hold, with every checksum recomputed:
///
///   {"checkpoints": [{"job", "epoch", "iteration", "interim", "recorded", "tiles": [...],
///                     "damaged": [...],
///                     "kept_input_bytes"}],
///    "records": [{"job", "epoch", "iteration", "voters"}], "other_builds": [job, ...]}
///
/// `tiles` are the intact ones. `recorded` says that this store's record names the checkpoint; one
/// that it does not name is half written or half overwritten, so damage there means nothing.
/// That is not known of the jobs of `other_builds`, whose records cannot be read.
/// `kept_input_bytes` are those of the optional pieces that are intact, before packing.
/// If a store is in another format, "other_formats" has a sentence under its name.
/// A store may be in use meanwhile. Throws a UserError if `scratch` is not a directory.
nlohmann::json verify(const std::filesystem::path& scratch);

}  // namespace tessel::checkpoint
