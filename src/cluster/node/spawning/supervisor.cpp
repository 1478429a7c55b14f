#include "cluster/node/spawning/supervisor.h"

#include <fmt/format.h>

#include <csignal>

#include "base/encoding.h"
#include "base/process.h"
#include "cluster/protocol/timing.h"

namespace tessel::node {
namespace {

says::Failed failure_of(const WorkerEnd& end, int rank) {
  using Fault = protocol::Fault::Kind;
  const auto describe = [&](const char* verb) {
    return fmt::format("worker {} (process {}){} {}", rank, end.pid, verb, end.message);
  };
  switch (end.kind) {
    case WorkerEnd::Kind::mistake:
      return {Fault::mistake, end.message};
    case WorkerEnd::Kind::killed:
      return {Fault::killed, describe("")};
    case WorkerEnd::Kind::trouble:
      return {Fault::trouble, describe(" failed:"), end.last_line};
    default:
      return {Fault::bug, describe(" crashed:"), end.last_line};
  }
}

}  // namespace

Supervisor::Supervisor(net::Loop& loop, Zygote& zygote, const Zygote::Batch& batch, int first_rank,
                       Handlers handlers)
    : loop_(loop),
      zygote_(zygote),
      first_rank_(first_rank),
      handlers_(std::move(handlers)),
      pids_(batch.count),
      sockets_(batch.count),
      seconds_stopped_(batch.count),
      channels_(batch.count),
      living_(batch.count),
      watch_(loop.in_step(std::chrono::seconds(1), [this] { watch_for_frozen(); })) {
  try {
    int index = 0;
    for (SpawnedWorker& worker : zygote.start(loop, batch, [this](auto& end) { ended(end); }))
      watch(index++, std::move(worker));
  } catch (const WorldError&) {
    zygote.kill_workers();
    throw;
  }
}

void Supervisor::watch(int index, SpawnedWorker worker) {
  pids_[index] = worker.pid;
  sockets_[index] = worker.channel.get();
  seconds_stopped_[index] = 0;
  channels_[index] = net::adopt(loop_, std::move(worker.channel));
  const auto hear = [index, on_message = handlers_.on_message](const std::string& frame) {
    on_message(index, encoding::decode<WorkerMessage>(frame).value());
  };
  const auto close = [this, index](const std::string&) {
    channels_[index].reset();
    if (index == 0) tell_if_gone();
  };
  channels_[index]->handle({.on_frame = hear, .on_close = close});
}

void Supervisor::replace(int index, const Zygote::Batch& batch) {
  channels_[index].reset();
  watch(index, zygote_.replace(index, batch));
}

void Supervisor::hand(int index, std::span<const FileDescriptor> descriptors,
                      const std::string& frame) {
  if (!channels_[index]) return;
  std::vector<int> numbers;
  for (const FileDescriptor& descriptor : descriptors) numbers.push_back(descriptor.get());
  try {
    net::write_frame(sockets_[index], frame, numbers);
  } catch (const WorldError&) {
    ::kill(pids_[index], SIGKILL);  // It is probably dead already. Its end is reported as usual.
  }
}

void Supervisor::ended(const WorkerEnd& end) {
  if (!handlers_.on_end(end.index)) return;
  --living_;
  if (end.kind == WorkerEnd::Kind::done) return tell_if_gone();
  Handlers{handlers_}.on_message(end.index, failure_of(end, first_rank_ + end.index));
}

/// Ctrl-Z and a scheduler stop this process too, so that time is not counted.
void Supervisor::watch_for_frozen() {
  for (int index = 0; index < std::ssize(pids_); ++index) {
    int& seconds = seconds_stopped_[index];
    seconds = is_stopped(pids_[index]) ? seconds + 1 : 0;
    if (seconds * protocol::ticks::second > protocol::ticks::silence)
      return ended({index, pids_[index], WorkerEnd::Kind::killed, "is frozen"});
  }
}

void Supervisor::answer(int index, const std::string& frame) {
  if (channels_[index]) channels_[index]->send(frame);
}

void Supervisor::kill() {
  zygote_.kill_workers();
  watch_.reset();
  living_ = 0;
  tell_if_gone();
}

void Supervisor::tell_if_gone() {
  if (living_ == 0 && !channels_[0]) Handlers{handlers_}.on_gone();
}

}  // namespace tessel::node
