#include "comm/transport/tunnel.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/eventfd.h>
#include <unistd.h>

#include <array>
#include <cstring>
#include <mutex>

#include "base/file.h"
#include "comm/transport/heap.h"
#include "comm/transport/message_reader.h"
#include "comm/transport/network.h"

namespace tessel::transport {
namespace {

using Envelope = BufferHeader::Envelope;

/// A message after its envelope. It is a copy, since a Buffer belongs to one thread.
using Packet = std::vector<std::byte>;

struct LongWait {
  double seconds = 0;
  Rank rank;
};

}  // namespace

/// All that the two threads share.
struct Tunnel::Queues {
  /// For the second thread.
  void tell(const auto& change) {
    const std::lock_guard lock(mutex);
    if (!outer) return;
    change();
    outer->wake(outer->rank());
  }

  std::mutex mutex;
  Endpoint* outer = nullptr;  // Null once the tunnel has gone.
  std::vector<std::pair<Rank, Packet>> outgoing;
  std::vector<Packet> incoming;
  std::optional<LongWait> long_wait;
  FileDescriptor doorbell{eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)};
  bool is_armed = false;  // The second thread may be asleep, until the doorbell rings.
};

class Tunnel::QueuedNetwork final : public Network {
 public:
  QueuedNetwork(Heap& heap, std::shared_ptr<Queues> queues)
      : heap_(heap), queues_(std::move(queues)) {}

  void send(Rank to, Buffer message) override {
    Packet packet(message.data() - sizeof(Envelope), message.data() + message.size());
    queues_->tell([&] { queues_->outgoing.emplace_back(to, std::move(packet)); });
  }

  bool progress(std::vector<Buffer>& arrived) override {
    std::unique_lock lock(queues_->mutex);
    const std::vector<Packet> packets = std::exchange(queues_->incoming, {});
    lock.unlock();
    for (const Packet& packet : packets) {
      const Buffer& message =
          arrived.emplace_back(heap_.allocate_private(packet.size() - sizeof(Envelope)));
      std::memcpy(message.data() - sizeof(Envelope), packet.data(), packet.size());
    }
    return !packets.empty();
  }

  int arm() override {
    const std::lock_guard lock(queues_->mutex);
    eventfd_t rings = 0;
    eventfd_read(queues_->doorbell.get(), &rings);
    queues_->is_armed = queues_->incoming.empty();
    return queues_->is_armed ? queues_->doorbell.get() : -1;
  }

  // The main thread has the connections.
  std::string address() const override { return ""; }
  bool is_sending() const override { return false; }
  void expect_alive(Rank /*rank*/) override {}
  std::int64_t connections() const override { return 0; }

 private:
  Heap& heap_;
  std::shared_ptr<Queues> queues_;
};

Tunnel::Tunnel(Endpoint& outer, Rank first, int size)
    : outer_(outer),
      memory_tag_(outer.new_tag()),
      tag_(outer.new_tag()),
      first_(first),
      size_(size),
      queues_(std::make_shared<Queues>()) {
  if (!queues_->doorbell) throw_errno("cannot make an eventfd");
  queues_->outer = &outer;
}

Tunnel::~Tunnel() {
  const std::lock_guard lock(queues_->mutex);
  queues_->outer = nullptr;
}

Tunnel::Mouth Tunnel::open() {
  Options options;
  options.network = [queues = queues_](Heap& heap) {
    return std::make_unique<QueuedNetwork>(heap, queues);
  };
  options.while_waiting = [queues = queues_](double seconds, Rank rank) {
    bool is_open = false;
    queues->tell([&] {
      queues->long_wait = {seconds, rank};
      is_open = true;
    });
    if (!is_open) throw WorldError("the job has ended");
  };
  const Placement inner = placement();
  const Rank rank(outer_.rank() - first_);
  const int machine = inner.machine_of(rank);
  return {share_memory(Rank(first_ + inner.first_rank_on(machine)), inner.workers_on(machine)),
          inner, rank, std::move(options)};
}

Placement Tunnel::placement() const {
  const Placement& all = outer_.placement();
  std::vector<int> workers_on;
  for (Rank rank = first_; rank < first_ + size_; ++rank) {
    if (rank == first_ || rank == all.first_rank_on(all.machine_of(rank))) workers_on.push_back(0);
    ++workers_on.back();
  }
  return Placement(workers_on);
}

/// The memory has no name, so the others open the maker's descriptor, and then say so.
SharedMemory Tunnel::share_memory(Rank maker, int seats) {
  if (outer_.rank() != maker) {
    const Buffer message = outer_.receive(maker, memory_tag_, 2 * sizeof(int));
    const std::string path =
        fmt::format("/proc/{}/fd/{}", message.as<int>()[0], message.as<int>()[1]);
    const int descriptor = ::open(path.c_str(), O_RDWR | O_CLOEXEC);
    if (descriptor < 0) throw_errno("cannot open the shared memory of a team, " + path);
    outer_.send(maker, memory_tag_, outer_.allocate(maker, 0));
    return SharedMemory::adopt(descriptor);
  }
  SharedMemory memory = SharedMemory::create_private(seats);
  // This thread may be pinned to one core, so it cannot tell how many the job has.
  const auto& jobs = *reinterpret_cast<const SharedHeader*>(outer_.at(0));
  auto& own = *reinterpret_cast<SharedHeader*>(memory.data());
  own.cores = jobs.cores;
  own.threads_per_core = jobs.threads_per_core;
  const std::array<int, 2> name{getpid(), memory.descriptor()};
  for (int seat = 1; seat < seats; ++seat)
    outer_.send(Rank(maker + seat), memory_tag_, std::as_bytes(std::span(name)));
  for (int seat = 1; seat < seats; ++seat) outer_.receive(Rank(maker + seat), memory_tag_);
  return memory;
}

bool Tunnel::advance() {
  if (size_ == 1) return false;
  std::unique_lock lock(queues_->mutex);
  const auto outgoing = std::exchange(queues_->outgoing, {});
  const std::optional<LongWait> wait = std::exchange(queues_->long_wait, {});
  lock.unlock();
  for (const auto& [to, packet] : outgoing) outer_.send(Rank(first_ + to), tag_, packet);
  if (wait) outer_.report_wait(wait->seconds, Rank(wait->rank < 0 ? -1 : first_ + wait->rank));

  bool has_moved = !outgoing.empty();
  while (const std::optional<Rank> from = outer_.any_sender(tag_)) {
    const Buffer message = outer_.try_receive(*from, tag_);
    expect_framed(message.size() >= sizeof(Envelope), "a message of a team");
    Packet packet(message.data(), message.data() + message.size());
    lock.lock();
    queues_->incoming.push_back(std::move(packet));
    const bool rings = std::exchange(queues_->is_armed, false);
    lock.unlock();
    if (rings) eventfd_write(queues_->doorbell.get(), 1);
    has_moved = true;
  }
  return has_moved;
}

}  // namespace tessel::transport
