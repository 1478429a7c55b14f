#include "data/sparse/queries/route.h"

#include <algorithm>
#include <cstring>

#include "base/errors.h"
#include "base/radix_sort.h"

namespace tessel::sparse {
namespace {

using collectives::Team;

constexpr std::int64_t kBlock = dense::Blocks::kMostElements;
constexpr int kOwnLeg = Wiring::kOwnLeg;

void check_addressable(std::int64_t size) {
  if (size > UINT32_MAX - kBlock)
    throw UserError(
        "a tile of an array is too large for a statement with a sparse array; use more processes, "
        "or a larger --tiles");
}

struct Element {
  std::uint32_t owner, address, number;

  std::uint64_t place() const { return std::uint64_t{owner} << 32 | address; }
};

/// A table's elements, by owner and then by address. `keeper` stands in for every owner, if given.
LargeVector<Element> elements_of(const TableContents& contents, int tile,
                                 const dense::Layout& layout, std::optional<int> keeper) {
  LargeVector<Element> elements;
  int owner = 0;
  dense::Box box;
  contents(tile, [&](const dense::Point& position) {
    if (elements.empty() || !box.contains(position)) {
      owner = layout.owner(position);
      box = layout.box(owner);
      check_addressable(box.size());
    }
    elements.push_back({std::uint32_t(keeper.value_or(owner)), Address(box.offset_of(position)),
                        std::uint32_t(elements.size())});
  });
  check_addressable(std::ssize(elements));
  radix_sort(elements, [](const Element& element) { return element.place(); });
  return elements;
}

/// Takes the first of equal elements, and calls `repeat(its number, another's)` for the rest.
TravelOrder travel_order(std::span<const Element> elements, auto repeat) {
  TravelOrder order;
  order.addresses.reserve(elements.size());
  order.numbers.reserve(elements.size());
  for (const auto& [owner, address, number] : elements) {
    if (order.owners.empty() || order.owners.back().tile != int(owner)) {
      order.owners.push_back({int(owner), order.addresses.size()});
    } else if (address == order.addresses.back()) {
      repeat(order.numbers.back(), number);
      continue;
    }
    order.addresses.push_back(address);
    order.numbers.push_back(number);
    order.owners.back().end = order.addresses.size();
  }
  return order;
}

bool is_a_run_of_one_tile(std::span<const Element> elements) {
  return !elements.empty() && std::ranges::all_of(elements, [&](const Element& element) {
    return element.place() == elements.front().place() + element.number;
  });
}

std::vector<bool> owned_by_others(std::span<const Element> elements, collectives::Run own) {
  std::vector<bool> remote;
  for (const Element& element : elements) {
    if (own.contains(element.owner)) continue;
    if (remote.empty()) remote.resize(elements.size());
    remote[element.number] = true;
  }
  return remote;
}

Wiring wire_to_owners(Team& team, const dense::Layout& layout, const TableContents& contents) {
  std::vector<TravelOrder> orders;
  for (int tile = 0; tile < team.own_tiles().size(); ++tile)
    orders.push_back(travel_order(
        elements_of(contents, tile, layout, std::nullopt),
        [](auto, auto) { TESSEL_UNREACHABLE("a table of states has an element twice"); }));
  return Wiring(team, relays_for(team, orders), Wiring::Merging::in_order, orders);
}

}  // namespace

RouteToTables::RouteToTables(Team& team, const dense::SharedLayout& layout, std::size_t bytes,
                             const TableContents& contents)
    : bytes_(bytes), tables_(team.own_tiles().size()) {
  const collectives::Run own = team.own_tiles();
  const auto keeper = layout->is_replicated() ? std::optional(own.begin) : std::nullopt;
  std::vector<TravelOrder> orders;
  for (int tile = 0; tile < own.size(); ++tile) {
    Table& table = tables_[tile];
    LargeVector<Element> elements = elements_of(contents, tile, *layout, keeper);
    if (is_a_run_of_one_tile(elements) && own.contains(elements.front().owner)) {
      table.within = elements.front().owner - own.begin;
      table.first = elements.front().address;
      elements.clear();
    }
    std::vector<std::int64_t> originals, repeats;
    orders.push_back(travel_order(elements, [&](std::int64_t original, std::int64_t repeat) {
      originals.push_back(original);
      repeats.push_back(repeat);
    }));
    table.originals = Places(std::move(originals));
    table.repeats = Places(std::move(repeats));
    table.remote = owned_by_others(elements, own);
    link_.slot_counts.push_back(elements.size());
  }
  link_.copies =
      std::make_shared<Wiring>(team, relays_for(team, orders), Wiring::Merging::all, orders);
  spread_.emplace(team, link_, bytes);
}

std::vector<const char*> RouteToTables::start(const dense::Array& source) {
  spread_->begin();
  std::vector<const char*> rows, tables;
  without_ghosts_.resize(tables_.size());
  for (int t = 0; const dense::Tile& tile : source.tiles()) {
    rows.push_back(tile.patch.at(tile.box.low));
    if (source.format().has_ghosts() && !tile.box.empty()) {
      without_ghosts_[t].reserve(tile.box.size() * bytes_);
      dense::pack(tile.patch, tile.box, without_ghosts_[t].data());
      rows.back() = without_ghosts_[t].data();
    }
    for (std::int64_t first = 0; first < tile.box.size(); first += kBlock)
      spread_->pack(t, first / kBlock, rows.back() + first * bytes_);
    ++t;
  }
  spread_->send();
  for (int tile = 0; const Table& table : tables_) {
    spread_->unpack_own(tile);
    copy_repeats(tile);
    tables.push_back(table.within ? rows[*table.within] + table.first * bytes_
                                  : spread_->slots(tile));
    ++tile;
  }
  return tables;
}

void RouteToTables::finish() {
  spread_->wait();
  for (int tile = 0; tile < std::ssize(tables_); ++tile) {
    if (tables_[tile].remote.empty()) continue;
    spread_->unpack_remote(tile);
    copy_repeats(tile);
  }
}

void RouteToTables::copy_repeats(int tile) {
  const Table& table = tables_[tile];
  if (table.repeats.count() == 0) return;
  scratch_.reserve(table.repeats.count() * bytes_);
  table.originals.pack(spread_->slots(tile), scratch_.data(), bytes_);
  table.repeats.unpack(scratch_.data(), spread_->slots(tile), bytes_);
}

RouteToOwners::RouteToOwners(Team& team, const dense::Layout& layout, std::size_t bytes,
                             const TableContents& contents)
    : wiring_(wire_to_owners(team, layout, contents)),
      mail_(team, wiring_, bytes, Mail::Toward::owners) {}

void RouteToOwners::deliver(const reductions::Operation& operation,
                            std::span<const dense::Buffer> tables) {
  const std::size_t bytes = operation.state_bytes();
  send_tables(1, tables);
  for (int leg = 1; leg + 1 < mail_.legs(); ++leg) {
    mail_.start(leg + 1);
    mail_.wait(leg);
    for (const Wiring::Relay& relay : wiring_.legs[leg].relays)
      std::memcpy(mail_.outgoing(relay.onward), combine(operation, relay.bracket, relay.count),
                  relay.count * bytes);
    mail_.send(leg + 1);
  }
  if (wiring_.shortcut) {
    mail_.redirect_incoming(tables[0].data() + *wiring_.shortcut * bytes);
  } else {
    send_tables(kOwnLeg, tables);
    mail_.wait(kOwnLeg);
  }
  mail_.wait(mail_.legs() - 1);
}

const char* RouteToOwners::totals(const reductions::Operation& operation, int tile,
                                  std::int64_t count) {
  return combine(operation, wiring_.brackets[tile], count);
}

void RouteToOwners::send_tables(int leg, std::span<const dense::Buffer> tables) {
  mail_.start(leg);
  for (std::size_t tile = 0; tile < tables.size(); ++tile)
    mail_.take_slots(wiring_.holders[tile], leg, tables[tile].data());
  mail_.send(leg);
}

char* RouteToOwners::combine(const reductions::Operation& operation, const Bracket& bracket,
                             std::int64_t count) {
  row_.reserve((bracket.spare() + count) * operation.state_bytes());
  char* const totals = row_.data() + bracket.spare() * operation.state_bytes();
  if (bracket.reached() < count) operation.identity(totals, count);
  const auto incoming = [&](const Place& place) { return mail_.incoming(place); };
  bracket.run(operation, incoming, row_.data(), scratch_);
  return totals;
}

}  // namespace tessel::sparse
