// `tessel node`: one machine's part in a job.
#pragma once

#include <chrono>
#include <filesystem>
#include <string>
#include <vector>

#include "base/address.h"
#include "base/errors.h"

namespace tessel::node {

struct NodeOptions {
  std::filesystem::path job_directory;              // See job_directory.h.
  std::filesystem::path scratch;                    // Made if need be. Several jobs may share one.
  std::vector<std::filesystem::path> more_scratch;  // On other disks, which share the tiles.
  std::string name;                                 // For messages. By default the host's name.
  std::string domain;                               // Its rack or switch, if that is known.
  std::string interface;                            // As for net::own_host.
  net::PortRange ports;
  /// How many workers it may run, if that is more than its even share of the job's.
  int slots = 0;
  int room = 0;  // As in protocol::NodeProfile.
  /// It counts as a machine of its own, although other nodes share its kernel.
  bool simulated = false;
  /// Accepts scratch that is only memory, which a power cut would lose.
  bool allow_memory_scratch = false;
  /// Removes its store once the job is done and a client knows that.
  bool tidy = false;
  /// It gives up after so long without hearing of the job.
  std::chrono::seconds patience{600};
  /// The node's own note of the job's restarts, if its copy of the keys cannot be written.
  int restarts = 0;
};

/// A job's directories in `more_scratch`.
std::vector<std::filesystem::path> other_stores(const NodeOptions& options,
                                                const std::string& job_name);

/// Runs until the job has ended, or SIGINT arrives. After SIGTERM it leaves once the job can spare
/// it (protocol/draining.cpp). SIGUSR1 asks the job to save and stop.
/// Call it on the main thread before any other thread has started, because it forks.
/// Throws a UserError if the options cannot work.
ExitStatus run(const NodeOptions& options);

/// To replace a zygote that has died, a node runs its own program with this argument and its
/// version. Another build may have been installed there by now, and that one exits.
constexpr const char* kZygoteWord = "--as-zygote";
[[noreturn]] void run_as_zygote(const char* nodes_version);

}  // namespace tessel::node
