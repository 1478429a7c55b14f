#include "sparse/queries/route.h"

#include <cstring>
#include <map>

#include "reductions/copying.h"
#include "sparse/ship.h"

namespace tessel::sparse {
namespace {

using collectives::Exchange;
using Stretches = std::vector<Places::Stretch>;

void extend(Stretches& stretches, std::int64_t place) {
  if (stretches.empty() || stretches.back().first + stretches.back().count != place)
    stretches.push_back({place, 0});
  ++stretches.back().count;
}

struct Ends {
  Stretches in_table, in_box;
};

/// Sorts one table's elements by the tiles that own them, and counts them in `size`.
std::map<int, Ends> split_by_owner(const arrays::Layout& layout, const Route::Contents& contents,
                                   int tile, std::int64_t& size) {
  std::map<int, Ends> by_owner;
  Ends* ends = nullptr;
  arrays::Box box;
  contents(tile, [&](const arrays::Point& position) {
    if (!ends || !box.contains(position)) {
      const int owner = layout.owner(position);
      ends = &by_owner[owner];
      box = layout.box(owner);
    }
    extend(ends->in_table, size++);
    extend(ends->in_box, box.offset_of(position));
  });
  return by_owner;
}

}  // namespace

Places::Places(std::span<const Stretch> stretches) {
  constexpr std::int64_t kShortStretch = 8;
  for (const Stretch& stretch : stretches) count_ += stretch.count;
  if (stretches.size() == 1 || count_ >= kShortStretch * std::ssize(stretches)) {
    stretches_.assign(stretches.begin(), stretches.end());
    return;
  }
  listed_.reserve(count_);
  for (const auto [first, count] : stretches)
    for (std::int64_t i = 0; i < count; ++i) listed_.push_back(first + i);
}

void Places::pack(const char* row, char* packed, std::size_t bytes) const {
  reductions::gather(packed, row, listed_.data(), listed_.size(), bytes);
  for (const auto [first, count] : stretches_)
    packed = std::copy_n(row + first * bytes, count * bytes, packed);
}

void Places::unpack(const char* packed, char* row, std::size_t bytes) const {
  reductions::scatter(row, packed, listed_.data(), listed_.size(), bytes);
  for (const auto [first, count] : stretches_)
    std::memcpy(row + first * bytes, std::exchange(packed, packed + count * bytes), count * bytes);
}

Route::Route(collectives::Team& team, const arrays::Layout& layout, std::size_t bytes, Way way,
             const Contents& contents)
    : bytes_(bytes),
      sizes_(team.own_tiles().size()),
      tables_(sizes_.size()),
      addresses_(sizes_.size()) {
  struct Messages {
    std::vector<Exchange::Peer> peers;
    std::map<int, int> by_rank;
  } of_tables, of_owners;
  auto add = [&](std::vector<Leg>& legs, Messages& messages, Leg leg, int other_tile) {
    if (const int rank = team.owner_of(other_tile); rank != team.rank()) {
      const auto [known, is_new] = messages.by_rank.try_emplace(rank, messages.peers.size());
      if (is_new) messages.peers.push_back({rank});
      leg.message = known->second;
      leg.offset = messages.peers[leg.message].bytes;
      messages.peers[leg.message].bytes += leg.places.count() * bytes;
    }
    legs.push_back(std::move(leg));
  };

  const int first = team.own_tiles().begin;
  std::vector<Letter> letters;
  for (int tile = 0; tile < std::ssize(sizes_); ++tile)
    for (const auto& [owner, ends] : split_by_owner(layout, contents, tile, sizes_[tile])) {
      add(at_tables_, of_tables, {tile, Places(ends.in_table)}, owner);
      letters.push_back(Letter::of(first + tile, owner, std::span(ends.in_box)));
    }
  for (const Letter& letter : sparse::deliver(team, std::move(letters)))
    add(at_owners_, of_owners, {letter.to - first, Places(letter.as<Places::Stretch>())},
        letter.from);
  if (way == Way::to_tables) std::swap(of_tables, of_owners);
  exchange_.emplace(team, std::move(of_tables.peers), std::move(of_owners.peers));
}

void Route::send(std::span<const Leg> legs, std::span<const char* const> rows) {
  exchange_->start();
  std::vector<std::span<std::byte>> messages(exchange_->sends().size());
  for (const Leg& leg : legs) {
    if (leg.message == kLocal) continue;
    std::span<std::byte>& message = messages[leg.message];
    if (leg.offset == 0) message = exchange_->outgoing(leg.message);
    leg.places.pack(rows[leg.tile], reinterpret_cast<char*>(message.data() + leg.offset), bytes_);
    if (leg.offset + leg.places.count() * bytes_ == exchange_->sends()[leg.message].bytes)
      exchange_->send(leg.message);
  }
}

const char* Route::receive(const Leg& leg, std::vector<Leg>::const_iterator& local,
                           std::span<const char* const> rows) {
  if (leg.message != kLocal)
    return reinterpret_cast<const char*>(exchange_->incoming(leg.message).data() + leg.offset);
  while (local->message != kLocal) ++local;
  const Leg& from = *local++;
  if (from.places.stretches().size() == 1)
    return rows[from.tile] + from.places.stretches().front().first * bytes_;
  scratch_.reserve(from.places.count() * bytes_);
  from.places.pack(rows[from.tile], scratch_.data(), bytes_);
  return scratch_.data();
}

std::span<const char* const> Route::fetch(const arrays::Array& source) {
  std::vector<arrays::Buffer> without_ghosts;
  std::vector<const char*> rows;
  for (const arrays::Tile& tile : source.tiles()) {
    rows.push_back(tile.patch.at(tile.box.low));
    if (!source.format().has_ghosts() || tile.box.empty()) continue;
    without_ghosts.emplace_back().reserve(tile.box.size() * bytes_);
    arrays::pack(tile.patch, tile.box, without_ghosts.back().data());
    rows.back() = without_ghosts.back().data();
  }
  send(at_owners_, rows);
  auto local = at_owners_.cbegin();
  for (const Leg& leg : at_tables_) {
    const char* const packed = receive(leg, local, rows);
    const bool lies_in_source =
        leg.message == kLocal && packed != scratch_.data() && without_ghosts.empty();
    if (lies_in_source && leg.places.count() == sizes_[leg.tile]) {
      addresses_[leg.tile] = packed;
      continue;
    }
    tables_[leg.tile].reserve(sizes_[leg.tile] * bytes_);
    leg.places.unpack(packed, tables_[leg.tile].data(), bytes_);
    addresses_[leg.tile] = tables_[leg.tile].data();
  }
  return addresses_;
}

void Route::deliver(std::span<const arrays::Buffer> tables, const Taker& take) {
  std::ranges::transform(tables, addresses_.begin(), &arrays::Buffer::data);
  send(at_tables_, addresses_);
  auto local = at_tables_.cbegin();
  for (const Leg& leg : at_owners_) take(leg.tile, leg.places, receive(leg, local, addresses_));
}

}  // namespace tessel::sparse
