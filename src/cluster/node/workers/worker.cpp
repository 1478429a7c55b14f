#include "cluster/node/workers/worker.h"

#include <pthread.h>

#include <fstream>
#include <thread>

#include "base/encoding.h"
#include "base/files/fingerprint.h"
#include "base/files/publishing/temporary.h"
#include "base/large_memory.h"
#include "cluster/node/spawning/cores.h"
#include "cluster/node/workers/worker_host.h"
#include "comm/transport/kept_links.h"
#include "data/dense/array_files.h"
#include "runtime/damage.h"
#include "runtime/retained.h"
#include "runtime/run.h"

namespace tessel::node {
namespace {

using namespace std::chrono_literals;

transport::Placement placement_of(const WorkerOrder& order) {
  std::vector<int> workers_on;
  for (const protocol::Roster::Row& row : order.rows)
    if (row.workers > 0) workers_on.insert(workers_on.end(), row.seats, row.workers);
  return transport::Placement(workers_on);
}

/// To other machines a worker that exits looks like one that died, so it stays until it is killed.
void linger(transport::Endpoint& endpoint, Board::Vitals& vitals,
            std::chrono::steady_clock::duration limit, int lost_rank = -1) {
  for (auto end = std::chrono::steady_clock::now() + limit;
       std::chrono::steady_clock::now() < end;) {
    try {
      endpoint.progress();
    } catch (const WorldError&) {
      // Some other machine is already ending its workers.
    }
    vitals.note_waiting(lost_rank);
    std::this_thread::sleep_for(2ms);
  }
}

/// A thread that was left running, such as a member's, may still use what belongs to the epoch.
bool has_other_threads() {
#ifdef __SANITIZE_THREAD__
  constexpr std::size_t kOwnThreads = 3;  // It adds one at a fork, and one with our second thread.
#else
  constexpr std::size_t kOwnThreads = 1;
#endif
  // One that has been joined is listed for a moment longer.
  for (int look = 0; look < 100; ++look) {
    const std::size_t listed = paths_in("/proc/self/task").size();
    if (listed > 0 && listed <= kOwnThreads) return false;
    std::this_thread::sleep_for(1ms);
  }
  return true;
}

WorkerOrder order_in(const FileDescriptor& file) {
  std::string encoded(file.size(), '\0');
  file.read_at(0, std::as_writable_bytes(std::span(encoded)));
  return encoding::decode<WorkerOrder>(encoded).value();
}

/// One worker in one epoch.
class EpochWorker {
 public:
  EpochWorker(const job::Job& job, const WorkerOrder& order, const WorkerStart& start,
              FileDescriptor board, FileDescriptor memory, transport::KeptLinks& links)
      : job_(job),
        start_(start),
        rank_(order.first_rank + start.index),
        board_(std::move(board), order.workers, job.processes),
        vitals_(board_.vitals(start.index)),
        memory_(transport::SharedMemory::adopt(memory.release())),
        endpoint_(memory_, placement_of(order), Rank(rank_),
                  {.host = order.host,
                   .ports = order.ports,
                   .rdma = order.rdma,
                   .secret = order.secret,
                   .while_waiting = std::bind_front(&EpochWorker::note_wait, this),
                   .is_over = &board_.is_over(),
                   .kept_links = &links}),
        host_(job, order, start, board_, endpoint_.counters()) {}

  /// Returns when the epoch is over, if the worker is fit for another.
  void serve(runtime::Retained& retained) try {
    work(retained);
    while (true) linger(endpoint_, vitals_, 1h, lost_rank_);
  } catch (const transport::EpochOver&) {
    if (has_failed_ || !retained.kernels || has_other_threads()) std::_Exit(0);
  }

 private:
  void note_wait(double seconds, int awaited) {
    if (seconds > 0.3) vitals_.note_waiting(awaited);
  }

  void work(runtime::Retained& retained) try {
    host_.tell(says::Listening{endpoint_.address()});
    host_.load_checkpoint();
    endpoint_.connect([this](Rank other) { return host_.address_of(other); });
    runtime::run_retaining(job_, endpoint_, host_, retained);
  } catch (const transport::LostContact& error) {
    vitals_.note_waiting(lost_rank_ = error.rank);
    host_.tell(trouble(error));
  } catch (const files::Changed& error) {
    has_failed_ = true;
    host_.tell(says::Failed{protocol::Fault::Kind::refusal, error.what()});
  } catch (const UserError& error) {
    has_failed_ = true;
    if (rank_ != 0) linger(endpoint_, vitals_, kTimeForRankZero);
    host_.tell_unsaved_lines();
    host_.tell(says::Failed{protocol::Fault::Kind::mistake, error.what(),
                            rank_ == 0 ? -1 : *start_.last_line});
  } catch (const runtime::Damage& damage) {
    has_failed_ = true;
    host_.tell(says::Failed{protocol::Fault::Kind::trouble, damage.what()});
  } catch (const WorldError& error) {
    has_failed_ = true;
    // The epoch ends long before, unless the worker that has the trouble cannot report it.
    if (dynamic_cast<const dense::TroubleElsewhere*>(&error)) linger(endpoint_, vitals_, 10s);
    host_.tell(trouble(error));
  }

  says::Failed trouble(const WorldError& error) const {
    return {protocol::Fault::Kind::trouble,
            "worker " + std::to_string(rank_) + " failed: " + error.what()};
  }

  const job::Job& job_;
  const WorkerStart& start_;
  int rank_, lost_rank_ = -1;
  bool has_failed_ = false;  // By itself, and not for want of another worker.
  Board board_;
  Board::Vitals& vitals_;
  transport::SharedMemory memory_;
  transport::Endpoint endpoint_;
  WorkerHost host_;
};

/// Whether `next` begins from a checkpoint that the epoch of `last` has made or begun from. Any
/// other may be of another history.
bool follows(const WorkerOrder& next, const WorkerOrder& last) {
  return !next.from.is_start() && (next.from.epoch == last.epoch || next.from == last.from);
}

/// So a recovery needs no library from a file server. If it fails, a new process is called instead.
void warm_up(const job::Job& job, runtime::Retained& retained, const cpu_set_t& all_cores) {
  // A library may count the cores as it is loaded, and must find no more than a worker gets.
  std::vector<int> cores;
  for (int core = 0; core < CPU_SETSIZE && std::ssize(cores) < job.threads; ++core)
    if (CPU_ISSET(core, &all_cores)) cores.push_back(core);
  pin_to(cores);
  if (!retained.load_kernels(job) || has_other_threads()) std::_Exit(0);
  ::sched_setaffinity(0, sizeof all_cores, &all_cores);
}

}  // namespace

void run_worker(WorkerStart start) {
  auto job = encoding::decode<job::Job>(std::exchange(start.order, {})).value();
  const cpu_set_t all_cores = allowed_threads();
  runtime::Retained retained;
  transport::KeptLinks links;
  for (WorkerOrder last;;) {
    ::pthread_setname_np(::pthread_self(), "tessel-standby");
    std::vector<FileDescriptor> shared;
    const std::optional<std::string> word = net::read_frame(start.channel.get(), &shared);
    if (!word) return;
    if (*word == kWarmUp) {
      warm_up(job, retained, all_cores);
      continue;
    }
    if (shared.size() != 3) throw WorldError("too many files are open");
    ::pthread_setname_np(::pthread_self(), "tessel-worker");

    WorkerOrder order = order_in(shared[0]);
    job.processes = 0;  // An epoch may have fewer than were asked for.
    for (const protocol::Roster::Row& row : order.rows) job.processes += row.seats * row.workers;
    files::Temporary::mark_all(order.draft_mark);
    if (!order.cores.empty()) pin_to(order.cores.at(start.index));
    *start.last_line = -1;
    const Rank rank(order.first_rank + start.index);
    if (follows(order, last) && !order.from.point().is_shortcut())  // That has two states.
      retained.narrow_to(order.from.point(),
                         collectives::Ownership(job.tiles, job.processes).tiles_of(rank));
    else
      retained.drop_arrays();
    EpochWorker(job, order, start, std::move(shared[1]), std::move(shared[2]), links)
        .serve(retained);

    last = std::move(order);
    release_free_memory();  // Or arrays that are mostly untouched would be given pages, and
                            // cleared.
    // Resets the peak of its memory, in which the next epoch's saves would be counted twice.
    std::ofstream("/proc/self/clear_refs") << 5;
    ::sched_setaffinity(0, sizeof all_cores, &all_cores);
    tell(start.channel.get(), says::StandingBy{});
  }
}

}  // namespace tessel::node
