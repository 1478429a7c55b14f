#pragma once

#include "base/own_folder.h"

namespace tessel::node {

/// Throws a WorldError if the job's directory is a copy of one that is still at `original`, where
/// the job has run. Stores are named after the job's keys, so the two would overwrite each other's
/// checkpoints.
void require_no_original(const OwnFolder& job, const std::filesystem::path& original);

}  // namespace tessel::node
