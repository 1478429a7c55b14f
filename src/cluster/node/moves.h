// The file job.moves, which a job's directory has once its project folder has been moved. It is an
// encoded list of the job's `files::Places`, from the first to the present one.
#pragma once

#include "base/files/relocation.h"
#include "base/own_folder.h"

namespace tessel::node {

/// For the paths in the directory's other files.
files::Relocation relocation_in(const OwnFolder& job);

/// Every command that resumes a job calls this, before it reads those.
void note_places(const OwnFolder& job, const files::Places& before, const files::Places& now);
void forget_moves(const OwnFolder& job);

}  // namespace tessel::node
