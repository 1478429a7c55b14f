// `tessel export`, as the workers do it.
#pragma once

#include "base/job/host.h"
#include "base/job/job.h"
#include "comm/transport/endpoint.h"
#include "compiler/plan/epilogues.h"

namespace tessel::runtime {

struct Export {
  plan::Epilogues epilogues;
  std::vector<std::string> names;  // None means all that the checkpoint holds.
  std::string ending;  // Of the files. By default .npy, or .npz for a vast sparse array.
  bool only_lists = false, is_silent = false;
  job::Changes changes;  // The job's. A checkpoint of another history is refused.
};

/// Restores a checkpoint, makes the updates that had been put off, and writes the program's
/// variables in the job's output directory. It prints a line for each. Nothing that the saved job
/// has written is touched, and an input is read only if its values are needed.
///
/// Every worker calls it, as with `run`, and gives the images of its tiles.
void export_checkpoint(const job::Job& job, const Export& what,
                       std::span<const job::SavedImage> images, transport::Endpoint& endpoint,
                       job::Host& host);

}  // namespace tessel::runtime
