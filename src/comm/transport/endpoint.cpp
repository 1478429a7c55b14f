#include "comm/transport/endpoint.h"

#include <fmt/core.h>
#include <sched.h>
#include <sys/resource.h>

#include <algorithm>
#include <chrono>
#include <map>
#include <set>

#include "base/errors.h"
#include "comm/transport/bundle.h"
#include "comm/transport/heap.h"
#include "comm/transport/message_reader.h"
#include "comm/transport/pin.h"
#include "comm/transport/rdma.h"
#include "comm/transport/sleep.h"
#include "comm/transport/tcp.h"
#include "comm/transport/wait_policy.h"

namespace tessel::transport {
namespace {

using Channel = std::pair<Tag, int>;
using namespace std::chrono_literals;

constexpr auto kNap = 100ms, kTrimEvery = 250ms;
constexpr int kSpinsBetweenPolls = 16;
/// Passing on a longer message would take as long as sending it by itself.
constexpr std::size_t kMostBytesToBundle = 16 << 10;

void relax() {
#if defined(__x86_64__)
  __builtin_ia32_pause();
#elif defined(__aarch64__)
  asm volatile("yield");
#endif
}

double seconds(Clock::duration time) { return std::chrono::duration<double>(time).count(); }

long involuntary_switches() {
  rusage usage;
  getrusage(RUSAGE_THREAD, &usage);
  return usage.ru_nivcsw;
}

/// A yield is also long when a hypervisor takes the processor away. Sleeping would make that worse,
/// so only those count in which this kernel ran another thread.
void yield(const WaitPolicy& policy, Wariness& wariness) {
  const Clock::time_point before = Clock::now();
  if (!policy.minds_strangers() || wariness.is_wary(before)) {
    sched_yield();
    return;
  }
  const long switches = involuntary_switches();
  sched_yield();
  const Clock::time_point after = Clock::now();
  if (policy.is_long(after - before) && involuntary_switches() != switches)
    wariness.note_absence(after - before, after);
}

std::unique_ptr<Network> open_network(Heap& heap, Rank rank, const Options& options) {
  if (options.network) return options.network(heap);
  if (options.rdma.empty()) return std::make_unique<TcpNetwork>(heap, rank, options);
  return std::make_unique<RdmaNetwork>(heap, rank, options);
}

}  // namespace

struct Endpoint::Parts {
  Parts(const SharedMemory& memory, int seat, Options options)
      : shared_header(*reinterpret_cast<SharedHeader*>(memory.data())),
        seat(seat),
        options(std::move(options)),
        heap(memory, seat),
        policy(shared_header.threads_per_core, shared_header.wariness),
        pin(shared_header.cores) {}

  void file(Buffer message) {
    const BufferHeader::Envelope& envelope = message.header()->envelope;
    const Channel channel(envelope.tag, envelope.source);
    if (const auto found = unwanted.find(channel); found != unwanted.end()) {
      unwanted.erase(found);
    } else {
      inbox.emplace(channel, std::move(message));
    }
  }

  void hand_over(int to_seat, Buffer message) {
    if (to_seat == seat) return file(std::move(message));
    if (message.header()->owner < 0) message = heap.spill(message);
    shared_header.seat(to_seat).mail.push(shared_header.base(), message.release());
    transport::wake(shared_header, to_seat);
  }

  void trim_if_due(Clock::time_point now) {
    if (now < next_trim) return;
    heap.trim();
    next_trim = now + kTrimEvery;
  }

  SharedHeader& shared_header;
  int seat;
  Options options;
  Heap heap;
  WaitPolicy policy;
  Pin pin;
  std::multimap<Channel, Buffer> inbox;  // Equal keys stay in order of arrival.
  std::multiset<Channel> unwanted;
  std::vector<Buffer> arrived;
  std::vector<Letter> held;
  std::vector<Errand*> errands;
  Clock::duration spent_on_errands{};  // In the latest wait.
  std::unique_ptr<Network> network;
  Clock::time_point next_trim;
};

Endpoint::Endpoint(const SharedMemory& memory, Placement placement, Rank rank, Options options)
    : placement_(std::move(placement)),
      rank_(rank),
      machine_(placement_.machine_of(rank)),
      shared_(memory.data()),
      parts_(std::make_unique<Parts>(memory, seat_of(rank), std::move(options))) {
  TESSEL_CHECK(seats() <= parts_->shared_header.seats,
               "the shared memory was made for fewer workers");
  if (placement_.machines() > 1)
    parts_->network = open_network(parts_->heap, rank, parts_->options);
}

Endpoint::~Endpoint() = default;

std::string Endpoint::address() const { return parts_->network ? parts_->network->address() : ""; }

/// Workers compare around a ring, so if any two differ, some pair of neighbours does.
void Endpoint::compare_with_neighbour(const std::string& details, std::source_location where) {
  constexpr Tag kLockstepTag = 0;  // Never given out.
  if (size() == 1) return;
  const Counters before = counters_;
  const std::string_view file = where.file_name();
  const std::string here =
      fmt::format("{}:{} {}", file.substr(file.rfind('/') + 1), where.line(), details);
  const Rank neighbour((rank_ + size() - 1) % size());
  send(Rank((rank_ + 1) % size()), kLockstepTag, std::as_bytes(std::span(here)));
  flush();
  const Buffer message = receive(neighbour, kLockstepTag);
  const std::string_view there(reinterpret_cast<const char*>(message.data()), message.size());
  TESSEL_CHECK(here == there, fmt::format("workers are out of step: {} is at `{}`, and {} at `{}`",
                                          rank_, here, neighbour, there));
  counters_ = before;
}

void Endpoint::connect(std::function<std::string(Rank rank)> address_of) {
  if (parts_->network) parts_->network->set_addresses(std::move(address_of));
}

bool Endpoint::is_crowded() const { return parts_->shared_header.threads_per_core > 1; }

Buffer Endpoint::allocate(Rank to, std::size_t bytes) {
  return is_near(to) && can_share(bytes) ? allocate_shared(to, bytes)
                                         : parts_->heap.allocate_private(bytes);
}

Buffer Endpoint::allocate_shared(Rank to, std::size_t bytes) {
  return parts_->heap.allocate_shared(bytes, to);
}

bool Endpoint::can_share(std::size_t bytes) { return parts_->heap.has_room_for(bytes); }

Buffer Endpoint::allocate_for_machine(std::size_t bytes) {
  const Tag tag = new_tag();
  if (bytes == 0) return {};
  if (seat() > 0) {
    const auto offset = receive(rank_ - seat(), tag, sizeof(std::uint64_t)).as<std::uint64_t>()[0];
    return {parts_->heap, reinterpret_cast<BufferHeader*>(at(offset)) - 1};
  }
  Buffer memory = allocate_shared(rank_, bytes);
  const std::uint64_t offset = offset_of(memory.data());
  for (int other = 1; other < seats(); ++other) {
    memory.share().release();  // The receiver takes this hold over.
    send(rank_ + other, tag, std::as_bytes(std::span(&offset, 1)));
  }
  return memory;
}

void Endpoint::send(Rank to, Tag tag, Buffer message) {
  if (to != rank_) counters_.count_sent(message.size());
  message.header()->envelope = {tag, rank_};
  if (is_near(to)) return parts_->hand_over(seat_of(to), std::move(message));
  send_far(to, std::move(message));
}

void Endpoint::send_far(Rank to, Buffer message) {
  ++counters_.network_messages;
  counters_.network_bytes += message.size();
  parts_->network->send(to, std::move(message));
  counters_.connections = parts_->network->connections();
}

void Endpoint::send(Rank to, Tag tag, std::span<const std::byte> bytes) {
  Buffer message = allocate(to, bytes.size());
  // GCC 12 would make std::ranges::copy a loop over single bytes.
  std::copy(bytes.begin(), bytes.end(), message.data());
  send(to, tag, std::move(message));
}

void Endpoint::post(Rank to, Tag tag, Buffer message) {
  if (!is_holding_ || is_near(to) || message.size() > kMostBytesToBundle)
    return send(to, tag, std::move(message));
  counters_.count_sent(message.size());
  message.header()->envelope = {tag, rank_};
  parts_->held.push_back({to, std::move(message)});
}

void Endpoint::send_held() {
  if (parts_->held.empty()) return;
  for (Letter& letter : bundle(std::exchange(parts_->held, {}), placement_, seat(), parts_->heap))
    send_far(letter.to, std::move(letter.message));
}

void Endpoint::set_off() {
  // Waiting for one errand may end others.
  for (std::size_t i = parts_->errands.size(); i > 0; i = std::min(i - 1, parts_->errands.size()))
    parts_->errands[i - 1]->reach_network();
  is_holding_ = false;
  send_held();
}

void Endpoint::begin_errand(Errand& errand) { parts_->errands.push_back(&errand); }

void Endpoint::end_errand(Errand& errand) { std::erase(parts_->errands, &errand); }

void Endpoint::pass_on(const Buffer& bundle) {
  unbundle(bundle.bytes(), [&](Rank to, Tag tag, std::span<const std::byte> bytes) {
    expect_framed(to >= 0 && is_near(to), "a bundle");
    Buffer message = allocate(to, bytes.size());
    std::copy(bytes.begin(), bytes.end(), message.data());
    message.header()->envelope = {tag, bundle.header()->envelope.source};
    parts_->hand_over(seat_of(to), std::move(message));
  });
}

void Endpoint::lend(Rank to, Tag tag, const Buffer& memory) {
  memory.header()->envelope = {tag, rank_};
  parts_->hand_over(seat_of(to), memory.share());
}

Buffer Endpoint::try_borrow(Rank from, Tag tag) {
  const Channel key(tag, from);
  const auto first = parts_->inbox.lower_bound(key);
  if (first == parts_->inbox.end() || first->first != key) return {};
  Buffer message = std::move(first->second);
  parts_->inbox.erase(first);
  return message;
}

Buffer Endpoint::try_receive(Rank from, Tag tag) {
  Buffer message = try_borrow(from, tag);
  if (message && from != rank_) counters_.count_received(message.size());
  return message;
}

Buffer Endpoint::receive(Rank from, Tag tag) {
  Buffer message;
  wait_until([&] { return bool(message = try_receive(from, tag)); }, from);
  return message;
}

Buffer Endpoint::receive(Rank from, Tag tag, std::size_t bytes) {
  Buffer message = receive(from, tag);
  expect_framed(message.size() == bytes, "a message of a collective");
  return message;
}

std::optional<Rank> Endpoint::any_sender(Tag tag) const {
  const auto first = parts_->inbox.lower_bound({tag, 0});
  if (first == parts_->inbox.end() || first->first.first != tag) return std::nullopt;
  return Rank(first->first.second);
}

void Endpoint::discard(Rank from, Tag tag) {
  if (!try_borrow(from, tag)) parts_->unwanted.emplace(tag, from);
}

bool Endpoint::poll() {
  Parts& parts = *parts_;
  if (parts.options.is_over && *parts.options.is_over) throw EpochOver();
  send_held();
  parts.shared_header.seat(parts.seat).mail.drain(shared_, [&](BufferHeader* message) {
    parts.file(parts.heap.receive(message));
  });
  if (!parts.network) return advance_errands();
  const bool moved = parts.network->progress(parts.arrived);
  for (Buffer& message : std::exchange(parts.arrived, {})) {
    if (message.header()->envelope.tag == kBundleTag)
      pass_on(message);
    else
      parts.file(std::move(message));
  }
  return advance_errands() || moved;
}

bool Endpoint::advance_errands() {
  if (parts_->errands.empty()) return false;
  const bool was_holding = std::exchange(is_holding_, true);
  const Clock::time_point start = Clock::now();
  bool moved = false;
  for (std::size_t i = 0; i < parts_->errands.size(); ++i) moved |= parts_->errands[i]->advance();
  is_holding_ = was_holding;
  send_held();
  if (moved) parts_->spent_on_errands += Clock::now() - start;
  return moved;
}

void Endpoint::excuse_absences(std::chrono::milliseconds time) {
  parts_->shared_header.wariness.excuse_until(Clock::now() + time);
}

void Endpoint::progress() {
  while (poll()) {
  }
}

void Endpoint::flush() {
  send_held();
  if (parts_->network) wait_until([&] { return !parts_->network->is_sending(); });
}

void Endpoint::report_wait(double seconds, Rank rank) {
  if (rank >= 0 && !is_near(rank)) parts_->network->expect_alive(rank);
  if (parts_->options.while_waiting) parts_->options.while_waiting(seconds, rank);
}

void Endpoint::wake(Rank rank) { transport::wake(parts_->shared_header, seat_of(rank)); }

void Endpoint::wake_machine() { wake_all(parts_->shared_header); }

void Endpoint::wait(Condition done, Rank rank) {
  const Clock::time_point start = Clock::now();
  parts_->trim_if_due(start);
  parts_->pin.set_loose(parts_->shared_header.wariness.is_wary(start));
  parts_->spent_on_errands = {};
  if (!wait_awake(done, start)) wait_asleep(done, rank, start);
  counters_.waited_s += seconds(Clock::now() - start - parts_->spent_on_errands);
}

bool Endpoint::wait_awake(Condition done, Clock::time_point start) {
  for (Clock::time_point now = start, resumed = start;;) {
    const bool moved = poll();
    if (done()) return true;
    if (moved) continue;
    if (lends_core()) return false;
    switch (parts_->policy.way(start, resumed, now)) {
      case WaitPolicy::Way::spin:
        for (int spin = 0; spin < kSpinsBetweenPolls; ++spin) {
          relax();
          if (done()) return true;
        }
        now = Clock::now();
        break;
      case WaitPolicy::Way::yield:
        yield(parts_->policy, parts_->shared_header.wariness);
        if (done()) return true;
        now = resumed = Clock::now();
        break;
      case WaitPolicy::Way::sleep:
        return false;
    }
  }
}

void Endpoint::wait_asleep(Condition done, Rank rank, Clock::time_point start) {
  parts_->pin.set_loose(parts_->shared_header.wariness.is_wary(Clock::now()));
  Network* network = parts_->network.get();
  Sleeper sleeper(parts_->shared_header, parts_->seat);
  const bool is_far = rank >= 0 && !is_near(rank);
  for (Clock::time_point quiet_since = start, next_report = start + kNap;;) {
    while (poll()) quiet_since = Clock::now();
    if (done()) return;
    if (is_far) network->expect_alive(rank);
    const int descriptor = network ? network->arm() : -1;
    if (!network || descriptor >= 0) sleeper.sleep(descriptor, sleeps_lightly_ ? 1ms : kNap);

    const Clock::time_point now = Clock::now();
    parts_->trim_if_due(now);
    if (lends_core()) quiet_since = now;
    if (now < next_report || lends_core() || !parts_->options.while_waiting) continue;
    next_report = now + kNap;
    parts_->options.while_waiting(seconds(now - quiet_since), rank);
  }
}

}  // namespace tessel::transport
