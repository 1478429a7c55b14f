#pragma once

#include "base/own_folder.h"

namespace tessel::node {

/// Whether the job's directory is a copy of one that is still at `original`.
bool is_copy_of(const OwnFolder& job, const std::filesystem::path& original);

/// Throws a WorldError if it is a copy of one at `last_place`, or wherever else this user has run
/// it. Stores are named after the job's keys, so the two would overwrite each other's checkpoints.
void require_no_original(const OwnFolder& job, const std::filesystem::path& last_place);

}  // namespace tessel::node
