#include "data/sparse/links/transfer.h"

#include <cstring>

namespace tessel::sparse {
namespace {

using dense::Buffer;

constexpr std::size_t kBlock = dense::Blocks::kMostElements;
constexpr int kOwnLeg = Wiring::kOwnLeg;

/// Where each tile's slots start, each on a cache line, and last where they all end.
std::vector<std::size_t> slot_offsets(const Link& link, std::size_t element_bytes) {
  std::vector<std::size_t> offsets{0};
  for (std::size_t slots : link.slot_counts)
    offsets.push_back(offsets.back() + (slots * element_bytes + 63) / 64 * 64);
  return offsets;
}

}  // namespace

Spread::Spread(collectives::Team& team, const Link& link, std::size_t element_bytes)
    : link_(link),
      wiring_(*link.copies),
      element_bytes_(element_bytes),
      offsets_(slot_offsets(link, element_bytes)),
      mail_(team, wiring_, element_bytes, Mail::Toward::holders) {
  slots_ = Buffer(link.is_replicated ? offsets_[1] : offsets_.back(), Buffer::Start::zeros);
  if (link.is_replicated) std::ranges::fill(offsets_, 0);
}

void Spread::begin(Last last) {
  while (leg_ > 1) relay();  // If nobody waited for the last use.
  for (int leg = 0; leg < mail_.legs(); ++leg) mail_.start(leg);
  takes_shortcut_ = wiring_.shortcut && last == Last::finished_with;
  if (takes_shortcut_) mail_.redirect_outgoing(slots_.data() + *wiring_.shortcut * element_bytes_);
}

void Spread::pack(int tile, std::int64_t block, const char* column) {
  if (link_.is_replicated)
    std::memcpy(slots_.data() + block * kBlock * element_bytes_, column,
                link_.owners[tile].sizes[block] * element_bytes_);
  else
    mail_.copy_block(wiring_.owners[tile], block, column);
}

void Spread::send() {
  if (link_.is_replicated) return;
  mail_.send(leg_ = mail_.legs() - 1);
  mail_.send(kOwnLeg);
  mail_.wait(kOwnLeg);
  while (leg_ > 1 && mail_.has_arrived(leg_)) relay();
}

void Spread::relay() {
  mail_.wait(leg_--);
  for (const Wiring::Relay& relay : wiring_.legs[leg_].relays) mail_.relay_copies(relay);
  mail_.send(leg_);
}

bool Spread::has_arrived() {
  if (link_.is_replicated) return true;
  while (leg_ > 1 && mail_.has_arrived(leg_)) relay();
  return leg_ == 1 && mail_.has_arrived(leg_);
}

void Spread::wait() {
  if (link_.is_replicated) return;
  while (leg_ > 1) relay();
  mail_.wait(leg_);
}

void Spread::unpack_own(int tile) {
  if (!takes_shortcut_)
    mail_.fill_slots(wiring_.holders[tile], kOwnLeg, slots_.data() + offsets_[tile]);
}

void Spread::unpack(int tile) {
  unpack_own(tile);
  unpack_remote(tile);
}

void Spread::unpack_remote(int tile) {
  mail_.fill_slots(wiring_.holders[tile], 1, slots_.data() + offsets_[tile]);
}

Collect::Collect(collectives::Team& team, const Link& link, std::size_t element_bytes)
    : team_(team),
      link_(link),
      wiring_(*link.sums),
      element_bytes_(element_bytes),
      offsets_(slot_offsets(link, element_bytes)),
      slots_(offsets_.back(), Buffer::Start::zeros),
      mail_(team, wiring_, element_bytes, Mail::Toward::owners) {
  if (link.is_replicated) sums_ = Buffer(offsets_[1], Buffer::Start::zeros);
}

void Collect::begin(Last last) {
  if (!team_.has_result(ticket_)) team_.await(ticket_);
  if (last == Last::finished_with || !own_sums_ || own_sums_ == copy_.data()) return;
  copy_.reserve(wiring_.legs[kOwnLeg].owning[0].count * element_bytes_);
  std::memcpy(copy_.data(), own_sums_, copy_.size());
  own_sums_ = copy_.data();
  mail_.redirect_incoming(own_sums_);
}

void Collect::clear(int tile) {
  if (link_.slot_counts[tile] > 0)
    std::memset(slots(tile), 0, link_.slot_counts[tile] * element_bytes_);
}

void Collect::take_slots(int leg) {
  mail_.start(leg);
  for (int tile = 0; tile < std::ssize(wiring_.holders); ++tile)
    mail_.take_slots(wiring_.holders[tile], leg, slots(tile));
  mail_.send(leg);
}

void Collect::send() {
  if (link_.is_replicated) return join_round();
  take_slots(1);
  // Relaying now, rather than in `wait`, lets the last leg overlap the steps between.
  for (int leg = 1; leg + 1 < mail_.legs(); ++leg) {
    mail_.start(leg + 1);
    mail_.wait(leg);
    for (const Wiring::Relay& relay : wiring_.legs[leg].relays) mail_.relay_sums(relay);
    mail_.send(leg + 1);
  }
}

void Collect::send_own() {
  if (link_.is_replicated) return;
  if (wiring_.shortcut) {
    own_sums_ = slots(0) + *wiring_.shortcut * element_bytes_;
    mail_.redirect_incoming(own_sums_);
  } else {
    take_slots(kOwnLeg);
    mail_.wait(kOwnLeg);
  }
}

void Collect::join_round() {
  const auto add = [add = kernels_for(element_bytes_).add](std::byte* left, const std::byte* right,
                                                           std::size_t count) {
    add(reinterpret_cast<const char*>(right), count, reinterpret_cast<char*>(left));
  };
  ticket_ = team_.enqueue({.parts = link_.slot_counts[0],
                           .part_bytes = element_bytes_,
                           .states = reinterpret_cast<const std::byte*>(slots_.data()),
                           .stride = offsets_[1],
                           .result = reinterpret_cast<std::byte*>(sums_.data()),
                           .combine = add});
}

void Collect::wait() { link_.is_replicated ? begin() : mail_.wait(mail_.legs() - 1); }

void Collect::sum_into(int tile, std::int64_t block, char* column) const {
  const std::size_t count = link_.owners[tile].sizes[block];
  if (link_.is_replicated)
    std::memcpy(column, sums_.data() + block * kBlock * element_bytes_, count * element_bytes_);
  else
    mail_.sum_block(wiring_.owners[tile], block, count, column);
}

}  // namespace tessel::sparse
