// How `tessel run`, `status` and `stop` talk to a job's nodes.
#pragma once

#include <chrono>
#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/address.h"
#include "base/job/job.h"
#include "cluster/net/loop.h"
#include "cluster/protocol/reports.h"

namespace tessel::node {

struct Submission {
  job::Job job;
  int machines = 2, spares = 0;  // The workers are spread evenly over `machines`.
  bool checkpoints = true;
  std::chrono::seconds pause_limit{600};
  /// If given, checkpoints are also copied to this shared directory, on a stop and once every
  /// `archive_period`, and a job whose own copies are out of reach resumes from there.
  std::string archive;
  std::chrono::seconds archive_period{600};
  /// A save is made so long after the last, however few iterations there have been.
  std::chrono::seconds save_period{60};
  std::int64_t expected_iterations = 0;  // At most, or 0 if that cannot be told beforehand.
  protocol::Consent consent;
};

struct ClientOptions {
  std::filesystem::path job_directory;  // See job_directory.h.
  std::string interface;                // As for net::own_host.
  net::PortRange ports;
  std::int64_t logged_lines = 0;  // How many printed lines the job's log already holds.
  /// If there are any, it listens on the first instead. Any client of the job on one of these has
  /// the same name, and all are published, so that old copies of `addresses/` still lead to it. No
  /// promise rests on which client is which.
  std::vector<std::uint16_t> lasting_ports;
};

/// Attaches to the job if it is running, and otherwise hands it to the nodes, which may be started
/// before or after this is made. It follows the job from one coordinator to the next. The job goes
/// on without it, and keeps the printed lines until it is told that they are in the log.
class Client {
 public:
  struct Handlers {
    /// `saved` iterations only rise.
    std::function<void(const protocol::Event&)> on_event;
    /// The next lines, each once and in order. Call `logged` when they are safe.
    std::function<void(const std::vector<std::string>&)> on_lines;
    /// A few times a second, for a progress bar.
    std::function<void(std::int64_t iteration, std::int64_t saved)> on_progress;
    /// Once, after the last line. The summary is empty unless the job finished. The nodes then
    /// exit by themselves. The last checkpoint stays in their scratch directories.
    std::function<void(const protocol::Outcome&, const job::Summary&)> on_end;
    /// So many lines come before the next, but were given to a client whose log is lost.
    std::function<void(std::int64_t count)> on_lost_lines;
  };

  Client(net::Loop& loop, const ClientOptions& options, const Submission& submission,
         Handlers handlers);
  ~Client();

  /// The log now holds `count` lines in all, synced, so later checkpoints may leave them out.
  /// That is only a saving: once a second is enough.
  void logged(std::int64_t count);

  /// Asks the job to save and stop. `on_end` follows.
  void stop();
  /// Lets a paused job give up the checkpoint that its pause names.
  void accept_older();

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

/// Asks the coordinator. Nothing if no node is alive; at once if every address refuses, and
/// otherwise after `patience`. While nodes live but none coordinates, the state is "recovering",
/// or "waiting" if none of them has been given the job.
std::optional<protocol::Status> ask_status(const std::filesystem::path& job_directory,
                                           net::Clock::duration patience = std::chrono::seconds(3));

/// Asks the job to save and stop, and waits until it has. False if no coordinator answered.
bool stop_job(const std::filesystem::path& job_directory);

}  // namespace tessel::node
