#include "sparse/transfer.h"

#include <cstring>

namespace tessel::sparse {
namespace {

using arrays::Buffer;
using Stretch = Link::Stretch;

constexpr std::size_t kBlock = arrays::Blocks::kMostElements;

/// Where each tile's slots start, each on a cache line, and last where they all end.
std::vector<std::size_t> slot_offsets(const Link& link, std::size_t element_bytes) {
  std::vector<std::size_t> offsets{0};
  for (const Link::Holder& holder : link.holders)
    offsets.push_back(offsets.back() + (holder.slots * element_bytes + 63) / 64 * 64);
  return offsets;
}

bool is_shortcut(const Link& link, const Stretch& of_holder) {
  return link.shortcut && of_holder.place.leg == Link::kDirect &&
         of_holder.place.peer == link.shortcut->owning_peer;
}

/// Moves a stretch between a message and a local vector.
struct Mover {
  const Kernels& kernels;
  std::size_t element_bytes;

  template <class Index>
  void pick(const Stretch& stretch, const std::vector<Index>& list, const char* vector,
            char* message) const {
    if (!stretch.listed)
      std::memcpy(message, vector + stretch.first * element_bytes, stretch.count * element_bytes);
    else if constexpr (sizeof(Index) == 2)
      kernels.pick16(vector, &list[stretch.first], stretch.count, message);
    else
      kernels.pick32(vector, &list[stretch.first], stretch.count, message);
  }

  void put(const Stretch& stretch, const std::vector<std::uint32_t>& list, const char* message,
           char* vector) const {
    if (stretch.listed)
      kernels.put32(message, &list[stretch.first], stretch.count, vector);
    else
      std::memcpy(vector + stretch.first * element_bytes, message, stretch.count * element_bytes);
  }

  template <class Index>
  void add(const Stretch& stretch, const std::vector<Index>& list, const char* message,
           char* vector) const {
    if (!stretch.listed)
      kernels.add(message, stretch.count, vector + stretch.first * element_bytes);
    else if constexpr (sizeof(Index) == 2)
      kernels.add16(message, &list[stretch.first], stretch.count, vector);
    else
      kernels.add32(message, &list[stretch.first], stretch.count, vector);
  }
};

}  // namespace

Spread::Spread(collectives::Team& team, const Link& link, std::size_t element_bytes)
    : link_(link),
      element_bytes_(element_bytes),
      kernels_(kernels_for(element_bytes)),
      offsets_(slot_offsets(link, element_bytes)),
      mail_(team, link, element_bytes, Mail::Toward::holders) {
  const bool replicated = link.layout->is_replicated();
  slots_ = Buffer(replicated ? offsets_[1] : offsets_.back(), Buffer::Start::zeros);
  if (replicated) std::ranges::fill(offsets_, 0);
}

void Spread::begin(Last last) {
  mail_.start(Link::kDirect);
  mail_.start(Link::kAcross);
  takes_shortcut_ = link_.shortcut && last == Last::finished_with;
  if (takes_shortcut_)
    mail_.redirect_outgoing(link_.shortcut->holding_peer,
                            slots_.data() + link_.shortcut->first_slot * element_bytes_);
}

void Spread::pack(int tile, std::int64_t block, const char* column) {
  const Link::Owner& owner = link_.owners[tile];
  if (link_.layout->is_replicated())
    std::memcpy(slots_.data() + block * kBlock * element_bytes_, column,
                owner.sizes[block] * element_bytes_);
  for (const Mover mover{kernels_, element_bytes_}; const Stretch& stretch : owner.in_block(block))
    mover.pick(stretch, owner.list, column, mail_.outgoing(stretch.place));
}

void Spread::send() {
  mail_.send(Link::kAcross);
  mail_.send(Link::kDirect);
}

void Spread::wait() {
  mail_.wait(Link::kAcross);
  mail_.start(Link::kInward);
  for (const Mover mover{kernels_, element_bytes_}; const Link::Relay& relay : link_.relays)
    for (const Stretch& stretch : relay.stretches)
      mover.pick(stretch, relay.list, mail_.incoming(relay.across), mail_.outgoing(stretch.place));
  mail_.send(Link::kInward);
  mail_.wait(Link::kDirect);
  mail_.wait(Link::kInward);
}

void Spread::unpack(int tile) {
  const Link::Holder& holder = link_.holders[tile];
  for (const Mover mover{kernels_, element_bytes_}; const Stretch& stretch : holder.stretches)
    if (!takes_shortcut_ || !is_shortcut(link_, stretch))
      mover.put(stretch, holder.list, mail_.incoming(stretch.place),
                slots_.data() + offsets_[tile]);
}

Collect::Collect(collectives::Team& team, const Link& link, std::size_t element_bytes)
    : team_(team),
      link_(link),
      element_bytes_(element_bytes),
      kernels_(kernels_for(element_bytes)),
      offsets_(slot_offsets(link, element_bytes)),
      slots_(offsets_.back(), Buffer::Start::zeros),
      mail_(team, link, element_bytes, Mail::Toward::owners) {
  if (link.layout->is_replicated()) sums_ = Buffer(offsets_[1], Buffer::Start::zeros);
}

void Collect::begin(Last last) {
  if (!team_.has_result(ticket_)) team_.await(ticket_);
  if (last == Last::finished_with || !own_sums_ || own_sums_ == copy_.data()) return;
  copy_.reserve(link_.peers[Link::kDirect].owning[link_.shortcut->owning_peer].count *
                element_bytes_);
  std::memcpy(copy_.data(), own_sums_, copy_.size());
  own_sums_ = copy_.data();
  mail_.redirect_incoming(link_.shortcut->holding_peer, own_sums_);
}

void Collect::clear(int tile) {
  if (link_.holders[tile].slots > 0)
    std::memset(slots(tile), 0, link_.holders[tile].slots * element_bytes_);
}

void Collect::send() {
  if (link_.layout->is_replicated()) return join_round();
  if (link_.shortcut) own_sums_ = slots(0) + link_.shortcut->first_slot * element_bytes_;
  const Mover mover{kernels_, element_bytes_};
  for (const Link::Leg leg : {Link::kInward, Link::kDirect}) {
    mail_.start(leg);
    for (int tile = 0; tile < std::ssize(link_.holders); ++tile)
      for (const Stretch& stretch : link_.holders[tile].stretches)
        if (stretch.place.leg == leg && !is_shortcut(link_, stretch))
          mover.pick(stretch, link_.holders[tile].list, slots(tile), mail_.outgoing(stretch.place));
    mail_.send(leg);
  }

  // Relaying now, rather than in `wait`, lets the network's part overlap the steps between.
  mail_.start(Link::kAcross);
  mail_.clear_outgoing(Link::kAcross);
  mail_.wait(Link::kInward);
  for (const Link::Relay& relay : link_.relays)
    for (const Stretch& stretch : relay.stretches)
      mover.add(stretch, relay.list, mail_.incoming(stretch.place), mail_.outgoing(relay.across));
  mail_.send(Link::kAcross);
}

void Collect::join_round() {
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
}

void Collect::wait() {
  begin();
  mail_.wait(Link::kDirect);
  mail_.wait(Link::kAcross);
  if (own_sums_) mail_.redirect_incoming(link_.shortcut->holding_peer, own_sums_);
}

void Collect::sum_into(int tile, std::int64_t block, char* column) const {
  const Link::Owner& owner = link_.owners[tile];
  const std::size_t count = owner.sizes[block], bytes = count * element_bytes_;
  if (link_.layout->is_replicated()) {
    std::memcpy(column, sums_.data() + block * kBlock * element_bytes_, bytes);
    return;
  }
  std::memset(column, 0, bytes);
  alignas(64) char of_squad[kBlock * sizeof(double)];
  for (const Mover mover{kernels_, element_bytes_};
       const Stretch& stretch : owner.in_block(block)) {
    if (stretch.opens_squad) std::memset(of_squad, 0, bytes);
    mover.add(stretch, owner.list, mail_.incoming(stretch.place),
              stretch.in_squad ? of_squad : column);
    if (stretch.closes_squad) kernels_.add(of_squad, count, column);
  }
}

}  // namespace tessel::sparse
