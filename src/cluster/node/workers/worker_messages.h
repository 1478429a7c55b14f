// What a node and its workers tell one another, besides what is on their board.
#pragma once

#include <variant>

#include "base/address.h"
#include "cluster/protocol/messages.h"

namespace tessel::node {

/// The same for all the workers of a machine.
struct WorkerOrder {
  std::string job;  // An encoded job::Job.
  std::string job_name, machine, draft_mark;
  std::vector<protocol::Roster::Row> rows;
  int first_rank = 0, workers = 0;
  std::string host, rdma;
  net::PortRange ports;
  std::string secret;

  std::string keys;              // Their directory.
  std::string earlier_end_mark;  // As the node found it in the job's directory when it started.

  bool saves = false, accept_older = false;
  checkpoint::CheckpointId from;
  std::string store, archive;             // Directories. The archive's may be empty.
  std::vector<protocol::Source> sources;  // Other machines that have `from`.
  TESSEL_FIELDS(job, job_name, machine, draft_mark, rows, first_rank, workers, host, rdma, ports,
                secret, keys, earlier_end_mark, saves, accept_older, from, store, archive, sources)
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
struct Line {
  std::int64_t number = 0;
  std::string text;
  TESSEL_FIELDS(number, text)
};
struct Finished {
  std::string summary;
  TESSEL_FIELDS(summary)
};
struct Failed {
  protocol::Fault::Kind kind{};
  std::string text;
  TESSEL_FIELDS(kind, text)
};

}  // namespace says

using WorkerMessage = std::variant<says::Listening, says::Seeking, says::Running, says::Line,
                                   says::Finished, says::Failed>;

std::string encode(const WorkerOrder& order);
std::string encode(const WorkerMessage& message);
/// Both ends are the same program, so bytes that make no sense are a bug.
WorkerOrder decode_order(std::string_view bytes);
WorkerMessage decode_worker_message(std::string_view bytes);

}  // namespace tessel::node
