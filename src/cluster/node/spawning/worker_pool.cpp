#include "cluster/node/spawning/worker_pool.h"

#include <csignal>

#include "base/errors.h"
#include "cluster/protocol/timing.h"

namespace tessel::node {

WorkerPool::WorkerPool(net::Loop& loop, Zygote& zygote, const std::string& job, int count)
    : loop_(loop),
      zygote_(zygote),
      batch_{.count = count, .order = job},
      attendance_(count),
      supervisor_(loop, zygote, batch_, 0,
                  {.on_message = std::bind_front(&WorkerPool::hear, this),
                   .on_end = std::bind_front(&WorkerPool::note_death, this)}) {}

bool WorkerPool::suits(const std::string& job, int count) const {
  return count == batch_.count && job == batch_.order && zygote_.is_alive();
}

void WorkerPool::warm_up() {
  for (int index = 0; index < batch_.count; ++index) supervisor_.hand(index, {}, kWarmUp);
}

void WorkerPool::begin(Call call) {
  supervisor_.number_from(call.first_rank);
  call_ = std::move(call);
  attendance_.begin();
  for (int index = 0; index < batch_.count; ++index) {
    if (attendance_.is_missed(index)) replace(index);
    call_if_due(index);
  }
}

void WorkerPool::end() {
  if (!std::exchange(call_, std::nullopt)) return;
  attendance_.end();
  // That is how the transport wakes a worker.
  for (int index = 0; index < batch_.count; ++index)
    if (!attendance_.is_dead(index)) ::tgkill(pids()[index], pids()[index], SIGURG);
  patience_ = loop_.after(protocol::ticks::leaving * protocol::kTickLength, [this] {
    for (int index = 0; index < batch_.count; ++index)
      if (attendance_.is_leaving(index)) replace_or_fail(index);
  });
}

void WorkerPool::hear(int index, WorkerMessage message) {
  if (attendance_.is_heard(index)) return pass_on(index, std::move(message));
  if (!std::holds_alternative<says::StandingBy>(message)) return;
  attendance_.note_standing_by(index);
  call_if_due(index);
}

void WorkerPool::pass_on(int index, WorkerMessage message) const {
  const auto on_message = call_.value().on_message;  // A copy, since it may end the epoch.
  on_message(index, std::move(message));
}

bool WorkerPool::note_death(int index) {
  attendance_.note_death(index);
  if (attendance_.is_heard(index)) return true;
  if (attendance_.is_missed(index)) replace_or_fail(index);
  return false;
}

void WorkerPool::replace(int index) {
  supervisor_.replace(index, batch_);
  attendance_.note_replacement(index);
}

void WorkerPool::replace_or_fail(int index) try {
  replace(index);
  call_if_due(index);
} catch (const WorldError& error) {
  if (call_) pass_on(index, says::Failed{protocol::Fault::Kind::trouble, error.what()});
}

void WorkerPool::call_if_due(int index) {
  if (attendance_.calls(index)) supervisor_.hand(index, call_.value().shared);
}

}  // namespace tessel::node
