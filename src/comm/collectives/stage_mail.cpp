// A pigeonhole has two slots that take turns. That is enough, since its sender has heard from the
// receiver in between: whoever writes its next message has copied the last one that it got.
#include "comm/collectives/stage_mail.h"

#include <algorithm>
#include <atomic>
#include <cstring>
#include <new>
#include <utility>

#include "base/thresholds.h"

namespace tessel::collectives {
namespace {

using transport::Buffer;

/// Followed by the message, unless that is too long, and comes through the endpoint.
struct alignas(64) Slot {
  std::atomic<std::uint64_t> use;  // Counts from 1.
  std::uint64_t bytes;

  std::byte* message() { return reinterpret_cast<std::byte*>(this + 1); }
};

Slot& slot_for(const Buffer& memory, std::uint64_t use) {
  return *reinterpret_cast<Slot*>(memory.data() + use % 2 * (memory.size() / 2));
}

/// Beside a longer message, the endpoint's cost is small.
std::size_t room_among(int seats) {
  constexpr std::size_t kBytesForAll = 256 << 10, kLeast = 4 << 10, kMost = 32 << 10;
  const std::size_t room = std::clamp(kBytesForAll / seats / kLeast * kLeast, kLeast, kMost);
  return threshold<std::size_t>(room - sizeof(Slot), 128);
}

}  // namespace

StageMail::StageMail(Team& team, const RouteStage& stage, transport::Tag tag)
    : endpoint_(team.endpoint()),
      holes_(team.pigeonholes()),
      group_(stage.group),
      tag_(tag),
      is_all_to_all_(std::ssize(stage.subgroups) == stage.group.size()),
      room_(room_among(endpoint_.seats())) {
  holes_.outgoing_.resize(endpoint_.seats());
  holes_.incoming_.resize(endpoint_.seats());
}

bool StageMail::has_pigeonhole(Rank other) const {
  return is_all_to_all_ && endpoint_.is_near(other) && other != endpoint_.rank();
}

Pigeonholes::End& StageMail::outgoing(Rank to) {
  return holes_.outgoing_[to - endpoint_.rank() + endpoint_.seat()];
}

Pigeonholes::End& StageMail::incoming(Rank from) {
  return holes_.incoming_[from - endpoint_.rank() + endpoint_.seat()];
}

std::byte* StageMail::begin(Rank to, std::size_t bytes) {
  to_ = to;
  bytes_ = bytes;
  if (has_pigeonhole(to)) {
    auto& [memory, uses] = outgoing(to);
    if (++uses == 1) {
      const std::size_t wanted = 2 * (sizeof(Slot) + room_);
      if (endpoint_.can_share(wanted)) {
        memory = endpoint_.allocate_shared(to, wanted);
        for (const int use : {0, 1}) new (&slot_for(memory, use)) Slot{};
        endpoint_.lend(to, tag_, memory);
      } else {
        endpoint_.send(to, tag_, std::span<std::byte>());
      }
    }
    if (memory && bytes <= room_) return slot_for(memory, uses).message();
  }
  message_ = endpoint_.allocate(to, bytes);
  return message_.data();
}

void StageMail::send() {
  if (message_)
    endpoint_.send(to_, tag_, std::exchange(message_, {}));
  else
    endpoint_.counters().count_sent(bytes_);
  if (!has_pigeonhole(to_) || !outgoing(to_).memory) return;
  const auto& [memory, uses] = outgoing(to_);
  Slot& slot = slot_for(memory, uses);
  slot.bytes = bytes_;
  slot.use.store(uses, std::memory_order_release);
}

void StageMail::end_sending() {
  if (!std::exchange(is_sending_, false) || !is_all_to_all_) return;
  endpoint_.wake_machine();
  for (Rank from(group_.begin); from < group_.end; ++from)
    if (has_pigeonhole(from) && incoming(from).memory.size() > 0)
      __builtin_prefetch(&slot_for(incoming(from).memory, incoming(from).uses + 1));
}

Buffer StageMail::receive(Rank from) {
  end_sending();
  if (!has_pigeonhole(from)) return endpoint_.receive(from, tag_);
  Pigeonholes::End& end = incoming(from);
  if (++end.uses == 1)
    endpoint_.wait_until([&] { return bool(end.memory = endpoint_.try_borrow(from, tag_)); }, from);
  if (end.memory.size() == 0) return endpoint_.receive(from, tag_);

  Slot& slot = slot_for(end.memory, end.uses);
  endpoint_.wait_until([&] { return slot.use.load(std::memory_order_acquire) == end.uses; }, from);
  const std::size_t bytes = slot.bytes;
  if (bytes > room_) return endpoint_.receive(from, tag_);
  Buffer copy = endpoint_.allocate(endpoint_.rank(), bytes);
  std::memcpy(copy.data(), slot.message(), bytes);
  endpoint_.counters().count_received(bytes);
  return copy;
}

}  // namespace tessel::collectives
