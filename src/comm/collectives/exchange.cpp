// Flow control: a sender may not run far ahead of its receiver. If messages go both ways nothing
// more is needed, since `start` waits for all of the previous use. Otherwise the receiver sends
// credits.
#include "comm/collectives/exchange.h"

#include <algorithm>
#include <atomic>
#include <memory>
#include <new>

#include "comm/transport/message_reader.h"

namespace tessel::collectives {
namespace {

using transport::Buffer;

/// A receiver on another machine sends a credit at every so many uses.
constexpr std::uint64_t kUsesPerCredit = 8;

/// Posted messages may overtake one another, so each use has a tag of its own. Credits keep a
/// sender far closer to its receiver than the 65,536 uses after which these repeat.
transport::Tag tag_for(transport::Tag tag, std::uint64_t use) { return tag | use << 48; }

/// Shared by a sender and a receiver on one machine, and followed by two slots that take turns.
struct Channel {
  alignas(64) std::atomic<std::uint64_t> started;  // The receiver's latest use.
  alignas(64) char apart[64];
  alignas(64) std::atomic<std::uint64_t> sent;  // The sender's.

  static std::size_t slot_bytes(std::size_t bytes) { return (bytes + 127) / 128 * 128; }
  static Channel& in(const Buffer& memory) { return *reinterpret_cast<Channel*>(memory.data()); }

  std::span<std::byte> slot(std::uint64_t use, std::size_t bytes) {
    return {reinterpret_cast<std::byte*>(this + 1) + use % 2 * slot_bytes(bytes), bytes};
  }
};

std::vector<Rank> sorted_ranks(const std::vector<Exchange::Peer>& peers) {
  std::vector<Rank> ranks;
  for (const Exchange::Peer& peer : peers) ranks.push_back(peer.rank);
  std::ranges::sort(ranks);
  return ranks;
}

}  // namespace

/// Two workers of one machine are not `near` if the sender has no room for a channel. It says so by
/// an empty message in the channel's place.
struct Exchange::Outlet {
  bool near, one_way;
  Buffer memory;  // The channel, or the message being filled.
  std::uint64_t credits = 0;
};

struct Exchange::Inlet {
  bool near, one_way;
  Buffer memory;  // The channel, once it has come; or the latest message.
  std::uint64_t arrived = 0;
};

Exchange::Exchange(Team& team, std::vector<Peer> sends, std::vector<Peer> receives)
    : endpoint_(&team.endpoint()),
      data_tag_(endpoint_->new_tag()),
      credit_tag_(endpoint_->new_tag()),
      sends_(std::move(sends)),
      receives_(std::move(receives)) {
  const std::vector<Rank> targets = sorted_ranks(sends_), sources = sorted_ranks(receives_);
  for (const auto [rank, bytes] : receives_)
    inlets_.push_back({endpoint_->is_near(rank), !std::ranges::binary_search(targets, rank)});
  for (const auto [rank, bytes] : sends_) {
    outlets_.push_back({endpoint_->is_near(rank), !std::ranges::binary_search(sources, rank)});
    if (!outlets_.back().near) continue;
    const std::size_t channel_bytes = sizeof(Channel) + 2 * Channel::slot_bytes(bytes);
    if (!endpoint_->can_share(channel_bytes)) {
      outlets_.back().near = false;
      endpoint_->send(rank, data_tag_, std::span<std::byte>());
      continue;
    }
    Buffer& memory = outlets_.back().memory;
    memory = endpoint_->allocate_shared(rank, channel_bytes);
    new (memory.data()) Channel{};
    endpoint_->lend(rank, data_tag_, memory);
  }
}

Exchange::Exchange(Exchange&&) noexcept = default;

Exchange& Exchange::operator=(Exchange&& other) noexcept {
  if (this == &other) return *this;
  std::destroy_at(this);
  return *std::construct_at(this, std::move(other));
}

Exchange::~Exchange() {
  for (std::size_t j = 0; j < inlets_.size(); ++j) {
    const Inlet& inlet = inlets_[j];
    if (inlet.near ? !inlet.memory : inlet.arrived < use_)
      endpoint_->discard(receives_[j].rank, inlet.near ? data_tag_ : tag_for(data_tag_, use_));
  }
  for (std::size_t i = 0; i < outlets_.size(); ++i) {
    if (outlets_[i].near || !outlets_[i].one_way) continue;
    for (std::uint64_t credit = outlets_[i].credits; credit < use_ / kUsesPerCredit; ++credit)
      endpoint_->discard(sends_[i].rank, credit_tag_);
  }
}

void Exchange::start() {
  for (std::size_t j = 0; j < inlets_.size(); ++j)
    endpoint_->wait_until([&] { return has_arrived(j); }, receives_[j].rank);
  ++use_;
  for (std::size_t j = 0; j < inlets_.size(); ++j) {
    const Inlet& inlet = inlets_[j];
    if (!inlet.one_way) continue;
    if (!inlet.near) {
      if (use_ % kUsesPerCredit == 0)
        endpoint_->send(receives_[j].rank, credit_tag_, std::span<std::byte>());
    } else if (use_ > 1) {
      Channel::in(inlet.memory).started.store(use_, std::memory_order_release);
      endpoint_->wake(receives_[j].rank);
    }
  }
}

std::span<std::byte> Exchange::outgoing(std::size_t i) {
  Outlet& outlet = outlets_[i];
  if (outlet.one_way) wait_for_room(i);
  if (outlet.near) return Channel::in(outlet.memory).slot(use_, sends_[i].bytes);
  if (!outlet.memory) outlet.memory = endpoint_->allocate(sends_[i].rank, sends_[i].bytes);
  return outlet.memory.bytes();
}

void Exchange::send(std::size_t i) {
  Outlet& outlet = outlets_[i];
  const auto [rank, bytes] = sends_[i];
  if (!outlet.near) {
    outgoing(i);
    return endpoint_->post(rank, tag_for(data_tag_, use_), std::move(outlet.memory));
  }
  Channel::in(outlet.memory).sent.store(use_, std::memory_order_release);
  endpoint_->wake(rank);
  if (rank != endpoint_->rank()) endpoint_->counters().count_sent(bytes);
}

std::span<const std::byte> Exchange::incoming(std::size_t j) {
  endpoint_->wait_until([&] { return has_arrived(j); }, receives_[j].rank);
  const Inlet& inlet = inlets_[j];
  return inlet.near ? Channel::in(inlet.memory).slot(use_, receives_[j].bytes)
                    : inlet.memory.bytes();
}

bool Exchange::has_arrived(std::size_t j) {
  Inlet& inlet = inlets_[j];
  if (inlet.arrived == use_) return true;
  const auto [rank, bytes] = receives_[j];
  if (inlet.near && !inlet.memory) {
    if (!(inlet.memory = endpoint_->try_borrow(rank, data_tag_))) return false;
    inlet.near = inlet.memory.size() > 0;
  }
  if (!inlet.near) {
    if (!(inlet.memory = endpoint_->try_receive(rank, tag_for(data_tag_, use_)))) return false;
    transport::expect_framed(inlet.memory.size() == bytes, "a message of an exchange");
  } else {
    if (Channel::in(inlet.memory).sent.load(std::memory_order_acquire) < use_) return false;
    if (rank != endpoint_->rank()) endpoint_->counters().count_received(bytes);
  }
  inlet.arrived = use_;
  return true;
}

void Exchange::wait_for_room(std::size_t i) {
  Outlet& outlet = outlets_[i];
  const Rank rank = sends_[i].rank;
  if (!outlet.near) {
    for (; outlet.credits + 1 < use_ / kUsesPerCredit; ++outlet.credits)
      endpoint_->receive(rank, credit_tag_);
  } else if (use_ > 2) {
    const Channel& channel = Channel::in(outlet.memory);
    endpoint_->wait_until(
        [&] { return channel.started.load(std::memory_order_acquire) + 1 >= use_; }, rank);
  }
}

}  // namespace tessel::collectives
