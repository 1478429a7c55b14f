#include "sparse/transfer.h"

#include <cstring>

namespace tessel::sparse {
namespace {

using arrays::Buffer;
using collectives::Exchange;

constexpr std::size_t kBlock = arrays::Blocks::kMostElements;

std::vector<Exchange::Peer> in_bytes(const std::vector<Link::Peer>& peers,
                                     std::size_t element_bytes) {
  std::vector<Exchange::Peer> sized;
  for (const Link::Peer& peer : peers) sized.push_back({peer.rank, peer.count * element_bytes});
  return sized;
}

/// Where each tile's slots start, each on a cache line, and last where they all end.
std::vector<std::size_t> slot_offsets(const Link& link, std::size_t element_bytes) {
  std::vector<std::size_t> offsets{0};
  for (const Link::Holder& holder : link.holders)
    offsets.push_back(offsets.back() + (holder.slots * element_bytes + 63) / 64 * 64);
  return offsets;
}

void wait_for_all(Exchange& exchange, std::vector<const char*>& incoming) {
  incoming.resize(exchange.receives().size());
  for (std::size_t j = 0; j < incoming.size(); ++j)
    incoming[j] = reinterpret_cast<const char*>(exchange.incoming(j).data());
}

}  // namespace

Spread::Spread(collectives::Team& team, const Link& link, std::size_t element_bytes)
    : link_(link),
      element_bytes_(element_bytes),
      kernels_(kernels_for(element_bytes)),
      offsets_(slot_offsets(link, element_bytes)) {
  if (link.layout->is_replicated()) {
    slots_ = Buffer(offsets_[1], Buffer::Start::zeros);
    std::ranges::fill(offsets_, 0);
  } else {
    slots_ = Buffer(offsets_.back(), Buffer::Start::anything);
    exchange_.emplace(team, in_bytes(link.holding_peers, element_bytes),
                      in_bytes(link.owning_peers, element_bytes));
    outgoing_.resize(link.holding_peers.size());
  }
}

void Spread::begin(Last last) {
  if (!exchange_) return;
  exchange_->start();
  for (std::size_t i = 0; i < outgoing_.size(); ++i)
    outgoing_[i] = reinterpret_cast<char*>(exchange_->outgoing(i).data());
  takes_shortcut_ = link_.shortcut && last == Last::finished_with;
  if (takes_shortcut_)
    outgoing_[link_.shortcut->holding_peer] =
        slots_.data() + link_.shortcut->first_slot * element_bytes_;
}

void Spread::pack(int tile, std::int64_t block, const char* column) {
  const Link::Owner& owner = link_.owners[tile];
  if (!exchange_) {
    std::memcpy(slots_.data() + block * kBlock * element_bytes_, column,
                owner.sizes[block] * element_bytes_);
    return;
  }
  for (const Link::Stretch& stretch : owner.in_block(block)) {
    char* message = outgoing_[stretch.peer] + stretch.at * element_bytes_;
    if (stretch.listed)
      kernels_.pick16(column, &owner.list[stretch.first], stretch.count, message);
    else
      std::memcpy(message, column + stretch.first * element_bytes_, stretch.count * element_bytes_);
  }
}

void Spread::send() {
  for (std::size_t i = 0; i < outgoing_.size(); ++i) exchange_->send(i);
}

void Spread::wait() {
  if (exchange_) wait_for_all(*exchange_, incoming_);
}

void Spread::unpack(int tile) {
  const Link::Holder& holder = link_.holders[tile];
  char* slots = slots_.data() + offsets_[tile];
  for (const Link::Stretch& stretch : holder.stretches) {
    if (takes_shortcut_ && stretch.peer == link_.shortcut->owning_peer) continue;
    const char* message = incoming_[stretch.peer] + stretch.at * element_bytes_;
    if (stretch.listed)
      kernels_.put32(message, &holder.list[stretch.first], stretch.count, slots);
    else
      std::memcpy(slots + stretch.first * element_bytes_, message, stretch.count * element_bytes_);
  }
}

Collect::Collect(collectives::Team& team, const Link& link, std::size_t element_bytes)
    : team_(team),
      link_(link),
      element_bytes_(element_bytes),
      kernels_(kernels_for(element_bytes)),
      offsets_(slot_offsets(link, element_bytes)),
      slots_(offsets_.back(), Buffer::Start::zeros) {
  if (link.layout->is_replicated()) {
    sums_ = Buffer(offsets_[1], Buffer::Start::zeros);
    return;
  }
  exchange_.emplace(team, in_bytes(link.owning_peers, element_bytes),
                    in_bytes(link.holding_peers, element_bytes));
  by_peer_.resize(link.owning_peers.size());
  for (int tile = 0; const Link::Holder& holder : link.holders) {
    for (const Link::Stretch& stretch : holder.stretches)
      if (!link.shortcut || stretch.peer != link.shortcut->owning_peer)
        by_peer_[stretch.peer].emplace_back(tile, &stretch);
    ++tile;
  }
}

void Collect::begin(Last last) {
  if (!team_.has_result(ticket_)) team_.await(ticket_);
  if (last == Last::finished_with || !own_sums_ || own_sums_ == copy_.data()) return;
  copy_.reserve(link_.owning_peers[link_.shortcut->owning_peer].count * element_bytes_);
  std::memcpy(copy_.data(), own_sums_, copy_.size());
  own_sums_ = copy_.data();
}

void Collect::clear(int tile) {
  if (link_.holders[tile].slots > 0)
    std::memset(slots(tile), 0, link_.holders[tile].slots * element_bytes_);
}

void Collect::send() {
  if (!exchange_) {
    const auto add = [add = kernels_.add](std::byte* left, const std::byte* right,
                                          std::size_t count) {
      add(reinterpret_cast<const char*>(right), count, reinterpret_cast<char*>(left));
    };
    ticket_ = team_.enqueue({.parts = link_.holders[0].slots,
                             .part_bytes = element_bytes_,
                             .states = reinterpret_cast<const std::byte*>(slots_.data()),
                             .stride = offsets_[1],
                             .result = reinterpret_cast<std::byte*>(sums_.data()),
                             .combine = add});
    return;
  }
  if (link_.shortcut) own_sums_ = slots(0) + link_.shortcut->first_slot * element_bytes_;
  exchange_->start();
  for (std::size_t peer = 0; peer < by_peer_.size(); ++peer) {
    char* whole = reinterpret_cast<char*>(exchange_->outgoing(peer).data());
    for (const auto& [tile, stretch] : by_peer_[peer]) {
      char* message = whole + stretch->at * element_bytes_;
      if (stretch->listed)
        kernels_.pick32(slots(tile), &link_.holders[tile].list[stretch->first], stretch->count,
                        message);
      else
        std::memcpy(message, slots(tile) + stretch->first * element_bytes_,
                    stretch->count * element_bytes_);
    }
    exchange_->send(peer);
  }
}

void Collect::wait() { exchange_ ? wait_for_all(*exchange_, incoming_) : begin(); }

void Collect::add_to(int tile, std::int64_t block, char* column) const {
  const Link::Owner& owner = link_.owners[tile];
  if (!exchange_)
    return kernels_.add(sums_.data() + block * kBlock * element_bytes_, owner.sizes[block], column);
  for (const Link::Stretch& stretch : owner.in_block(block)) {
    const bool is_own = own_sums_ && stretch.peer == link_.shortcut->holding_peer;
    const char* message =
        (is_own ? own_sums_ : incoming_[stretch.peer]) + stretch.at * element_bytes_;
    if (stretch.listed)
      kernels_.add16(message, &owner.list[stretch.first], stretch.count, column);
    else
      kernels_.add(message, stretch.count, column + stretch.first * element_bytes_);
  }
}

}  // namespace tessel::sparse
