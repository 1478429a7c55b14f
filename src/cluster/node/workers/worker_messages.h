// What a node and its workers tell one another, besides what is on their board.
#pragma once

#include <chrono>
#include <variant>

#include "base/address.h"
#include "base/encoding.h"
#include "base/job/held_writes.h"
#include "cluster/net/frames.h"
#include "cluster/protocol/messages.h"

namespace tessel::node {

/// The same for all the workers of a machine, for one epoch.
struct WorkerOrder {
  std::string job_name, machine, draft_mark;
  std::vector<protocol::Roster::Row> rows;
  int first_rank = 0, workers = 0;
  std::string host, rdma;
  net::PortRange ports;
  std::string secret;

  std::string job_directory;
  int restarts = 0;           // As in NodeOptions.
  std::int64_t closings = 0;  // How often the job had ended when the node started.

  bool saves = false, accept_older = false;
  checkpoint::CheckpointId from;
  checkpoint::Epoch epoch;
  std::string copy;             // The file of this machine's tiles.
  int workers_on_host = 0;      // That share its memory. Simulated machines have one host.
  std::int64_t iterations = 0;  // As in protocol::JobTerms.
  job::Changes changes;
  std::vector<protocol::CopySource> sources;  // The other machines that have some of its tiles.
  std::vector<std::vector<int>> cores;        // For each worker, or empty; see cores.h.
  TESSEL_FIELDS(sources, cores, job_name, machine, draft_mark, rows, first_rank, workers, host,
                rdma, ports, secret, job_directory, restarts, closings, saves, accept_older, from,
                epoch, copy, workers_on_host, iterations, changes)
};

namespace says {

struct Listening {
  std::string address;
  TESSEL_FIELDS(address)
};
/// It waits for the address of this rank to be put on the board.
struct Seeking {
  int rank = 0;
  TESSEL_FIELDS(rank)
};
struct Running {
  TESSEL_NO_FIELDS
};
/// Only where there is no board.
struct Reached {
  std::int64_t iteration = 0;
  TESSEL_FIELDS(iteration)
};
/// In a run on one machine: it has written its tiles of a restart point, or says why not.
struct Stored {
  std::string error;
  std::int64_t took_ns = 0;
  std::optional<job::Place> trip_start;  // As in job::Snapshot.
  job::ClosingLines since_iteration;
  TESSEL_FIELDS(error, took_ns, trip_start, since_iteration)
};
struct Read {
  std::vector<job::Input> inputs;
  TESSEL_FIELDS(inputs)
};
/// It may be about to make hidden files there.
struct Drafting {
  std::string folder;
  TESSEL_FIELDS(folder)
};
struct Wrote {
  std::vector<job::Output> writes;
  TESSEL_FIELDS(writes)
};
/// From rank 0, ahead of an interim save, and on resuming from one.
struct Holding {
  job::HeldWrites writes;
  TESSEL_FIELDS(writes)
};
struct Line {
  std::int64_t number = 0;
  std::string text;
  TESSEL_FIELDS(number, text)
};
struct Applied {
  std::uint64_t change = 0;
  std::int64_t iteration = 0;
  TESSEL_FIELDS(change, iteration)
};
/// The checkpoint holds these changes, and the epoch has others.
struct Recalled {
  job::Changes changes;
  TESSEL_FIELDS(changes)
};

/// Comes before the program's own error, in a tunable job.
struct Closing {
  job::ClosingLines lines;
  TESSEL_FIELDS(lines)
};
struct Profiled {
  job::Summary so_far;
  TESSEL_FIELDS(so_far)
};
struct Finished {
  job::Summary summary;
  TESSEL_FIELDS(summary)
};
struct Failed {
  protocol::Fault::Kind kind{};
  std::string text;
  std::int64_t after_line = -1;  // The job goes on until this printed line is out.
  TESSEL_FIELDS(kind, text, after_line)
};

/// It has left its epoch, and can be called to another.
struct StandingBy {
  TESSEL_NO_FIELDS
};

}  // namespace says

using WorkerMessage =
    std::variant<says::Listening, says::Seeking, says::Running, says::Reached, says::Stored,
                 says::Read, says::Drafting, says::Wrote, says::Holding, says::Line, says::Applied,
                 says::Recalled, says::Closing, says::Profiled, says::Finished, says::Failed,
                 says::StandingBy>;

/// The answer to `Wrote` in a run on one machine.
struct Published {
  std::string error;  // Empty if there was none.
  bool is_mistake = false;
  TESSEL_FIELDS(error, is_mistake)
};

/// For a worker, to its supervisor.
inline void tell(int channel, const WorkerMessage& message) {
  net::write_frame(channel, encoding::encode(message));
}

/// Other ranks wait so long before they report the program's error. Rank 0 may be about to, and
/// then the message is always the same. No printed line depends on it.
inline constexpr std::chrono::milliseconds kTimeForRankZero{1500};

/// What a spare's worker is sent in place of a call.
inline constexpr char kWarmUp[] = "warm up";

}  // namespace tessel::node
