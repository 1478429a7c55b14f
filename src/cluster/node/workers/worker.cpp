#include "cluster/node/workers/worker.h"

#include <thread>

#include "base/encoding.h"
#include "base/files/fingerprint.h"
#include "base/files/publishing/temporary.h"
#include "cluster/node/workers/worker_host.h"
#include "data/dense/array_files.h"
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

}  // namespace

void run_worker(WorkerStart start) {
  WorkerOrder order = encoding::decode<WorkerOrder>(std::exchange(start.order, {})).value();
  auto job = encoding::decode<job::Job>(std::exchange(order.job, {})).value();
  job.processes = 0;  // An epoch may have fewer than were asked for.
  for (const protocol::Roster::Row& row : order.rows) job.processes += row.seats * row.workers;
  files::Temporary::mark_all(order.draft_mark);
  const int rank = order.first_rank + start.index;
  Board board(std::move(start.shared[0]), order.workers, job.processes);
  Board::Vitals& vitals = board.vitals(start.index);

  auto memory = transport::SharedMemory::adopt(start.shared[1].release());
  auto note_wait = [&vitals](double seconds, int awaited) {
    if (seconds > 0.3) vitals.note_waiting(awaited);
  };
  transport::Endpoint endpoint(memory, placement_of(order), Rank(rank),
                               {.host = order.host,
                                .ports = order.ports,
                                .rdma = order.rdma,
                                .secret = order.secret,
                                .while_waiting = note_wait});
  WorkerHost host(job, order, start, board, endpoint.counters());
  int lost_rank = -1;
  try {
    host.tell(says::Listening{endpoint.address()});
    host.load_checkpoint();
    endpoint.connect([&host](Rank other) { return host.address_of(other); });
    runtime::run(job, endpoint, host);
  } catch (const files::Changed& error) {
    host.tell(says::Failed{protocol::Fault::Kind::refusal, error.what()});
  } catch (const UserError& error) {
    if (rank != 0) linger(endpoint, vitals, kTimeForRankZero);
    host.tell_unsaved_lines();
    host.tell(says::Failed{protocol::Fault::Kind::mistake, error.what(),
                           rank == 0 ? -1 : *start.last_line});
  } catch (const runtime::Damage& damage) {
    host.tell(failure_for(damage));
  } catch (const WorldError& error) {
    if (const auto* lost = dynamic_cast<const transport::LostContact*>(&error)) {
      vitals.note_waiting(lost_rank = lost->rank);
    }
    // The epoch ends long before, unless the worker that has the trouble cannot report it.
    if (dynamic_cast<const dense::TroubleElsewhere*>(&error)) linger(endpoint, vitals, 10s);
    host.tell(says::Failed{protocol::Fault::Kind::trouble,
                           "worker " + std::to_string(rank) + " failed: " + error.what()});
  }
  while (true) linger(endpoint, vitals, 1h, lost_rank);
}

}  // namespace tessel::node
