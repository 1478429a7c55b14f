#pragma once

#include "cluster/net/background.h"
#include "cluster/net/errands.h"
#include "cluster/node/job_directory.h"
#include "cluster/protocol/world.h"

namespace tessel::launch {

/// What the job's directory knows of the saves and the votes. Throws if it cannot be read.
protocol::Memory recall_memory(const node::JobDirectory& directory);

/// The submitter's real disks, kept off the keeper's loop.
class ClientDisk final : public protocol::ClientDisk {
 public:
  ClientDisk(net::Loop& loop, const node::JobDirectory& directory, life::Run run,
             const protocol::JobTerms& job);

  /// As it was found. That much is synced.
  const protocol::Memory& memory() const { return memory_; }

  void remember(const protocol::Memory& memory, std::function<void(std::string)> then) override;
  protocol::Unheard notes() override;
  /// It makes the job's folder there too.
  void list_archive(
      std::function<void(std::vector<protocol::CheckpointId>, std::string)> then) override;
  /// Looks at once, and waits a few seconds at most.
  bool archive_may_lack(std::int64_t iteration) const;

 private:
  void tend_archive();

  const node::JobDirectory& directory_;
  life::Run run_;
  bool saves_;  // If not, there is nothing to remember.
  std::string archive_;
  int tiles_;
  protocol::Memory memory_;
  std::optional<life::Fact> vote_;  // The last that was written.
  bool is_tending_ = false;
  net::Wait timer_;
  net::Errands errands_;
  net::BackgroundThread writer_;
};

}  // namespace tessel::launch
