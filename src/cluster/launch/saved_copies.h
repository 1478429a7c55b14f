// Finds a job's last saved checkpoint and reads it, changing nothing and waiting for no lock.
#pragma once

#include "cluster/checkpoint/copy.h"
#include "cluster/launch/ledger.h"

namespace tessel::launch {

/// Where to look, besides asking every node that answers.
struct CopySearch {
  int tiles = 0;
  std::vector<std::filesystem::path> scratch;  // A machine's, or a folder of those.
  std::vector<std::filesystem::path> archives;
  bool accepts_older = false;               // Than the job is known to have saved.
  std::optional<std::uint64_t> most_bytes;  // A larger checkpoint is refused.
  bool asks_nodes = true;
};

/// In this process's memory.
struct SavedCopies {
  checkpoint::CheckpointId checkpoint;
  std::map<checkpoint::TileRun, std::shared_ptr<checkpoint::CopyReader>> copies;

  std::vector<job::SavedImage> images_of(checkpoint::TileRun tiles) const;
};

/// Throws a Refusal if nothing is saved yet, or if the checkpoint is out of reach.
SavedCopies read_last_save(const Ledger& ledger, const CopySearch& search);

}  // namespace tessel::launch
