#include "data/dense/indirect.h"

#include <tsl/robin_map.h>

#include <cstring>
#include <map>

#include "base/errors.h"
#include "comm/collectives/setup.h"
#include "data/dense/transfer.h"

namespace tessel::dense {
namespace {

using collectives::Exchange;
using collectives::Parcel;

/// Positions are often strided, so their bits must be mixed.
struct Mixed {
  std::size_t operator()(std::int64_t position) const {
    const std::uint64_t product = std::uint64_t(position) * 0x9e3779b97f4a7c15;
    return product ^ (product >> 32);
  }
};
template <class Value>
using ByPosition = tsl::robin_map<std::int64_t, Value, Mixed>;

void copy_element(void* to, const void* from, std::size_t bytes) {
  if (bytes == 8)
    std::memcpy(to, from, 8);
  else if (bytes == 4)
    std::memcpy(to, from, 4);
  else
    std::memcpy(to, from, bytes);
}

Place place_in(const Array& array, int tile, const Point& position) {
  const Tile& home = array.tile(tile);
  return {std::uint64_t(tile - array.owned().first),
          std::uint64_t(home.patch.at(position) - home.memory.data())};
}

std::vector<char*> memories_of(const Array& array) {
  std::vector<char*> memories;
  for (const Tile& tile : array.tiles()) memories.push_back(tile.memory.data());
  return memories;
}

/// Fills and sends each message of an exchange from its places in the array.
void send_places(Exchange& exchange, const std::vector<std::vector<Place>>& messages,
                 const Array& array) {
  const std::vector<char*> homes = memories_of(array);
  const std::size_t bytes = array.element_bytes();
  exchange.start();
  for (std::size_t i = 0; i < messages.size(); ++i) {
    std::byte* to = exchange.outgoing(i).data();
    for (const Place place : messages[i]) {
      copy_element(to, homes[place.home] + place.offset, bytes);
      to += bytes;
    }
    exchange.send(i);
  }
}

/// A store that a worker offers. `order` is the row-major position of its value.
struct Claim {
  std::int64_t position, order;
};
struct Offer {
  std::vector<Claim> claims;
  std::vector<Place> values;
};

/// By rank, this worker's last store to each position.
std::map<int, Offer> make_offers(const collectives::Team& team, const Array& values,
                                 std::span<const std::int64_t> positions, const Layout& target) {
  const Box whole = target.region().box(), all_values = values.region().box();
  const std::int64_t size = whole.size();
  std::map<int, Offer> offers;
  ByPosition<std::size_t> claim_at;
  claim_at.reserve(std::min<std::size_t>(positions.size(), size));
  auto next = positions.begin();
  for (const Tile& tile : values.tiles()) {
    const Box box = values.layout().box(tile.number);  // A replica offers nothing.
    for_each_row(box, [&](const Point& first) {
      Place value = place_in(values, tile.number, first);
      const std::int64_t row = all_values.offset_of(first);
      for (std::int64_t i = 0; i < box.extent(box.rank - 1); ++i) {
        if (const Claim claim{*next++, row + i}; claim.position >= 0 && claim.position < size) {
          Offer& offer = offers[team.owner_of(target.owner(whole.position_at(claim.position)))];
          const auto [at, is_new] = claim_at.try_emplace(claim.position, offer.claims.size());
          if (is_new) {
            offer.claims.push_back(claim);
            offer.values.push_back(value);
          } else if (offer.claims[at->second].order < claim.order) {
            offer.claims[at->second] = claim;
            offer.values[at->second] = value;
          }
        }
        value.offset += values.element_bytes();
      }
    });
  }
  return offers;
}

}  // namespace

bool KnownPositions::update(collectives::Team& team, const Array& positions, const Array& from,
                            const Array& to) {
  bool reshaped = false;
  for (int i = 0; const Array* array : {&positions, &from, &to}) {
    Shape& shape = shapes_[i++];
    if (shape.layout == array->shared_layout() && shape.format == array->format()) continue;
    shape = {array->shared_layout(), array->format()};
    reshaped = true;
  }
  if (!reshaped && positions.version() == version_) return false;
  version_ = positions.version();

  std::size_t count = 0;
  for (const Tile& tile : positions.tiles()) count += tile.box.size();
  positions_.resize(count);
  bool moved = false;
  std::int64_t* kept = positions_.data();
  for (const Tile& tile : positions.tiles()) {
    const std::size_t length = tile.box.extent(tile.box.rank - 1);
    for_each_row(tile.box, [&](const Point& first) {
      moved = moved || std::memcmp(kept, tile.patch.at(first), length * sizeof *kept) != 0;
      if (moved) std::memcpy(kept, tile.patch.at(first), length * sizeof *kept);
      kept += length;
    });
  }
  return reshaped || collectives::max_of_all(team, moved);
}

void Gather::plan(collectives::Team& team, const Array& source) {
  const Box whole = source.region().box();
  const std::int64_t size = whole.size();
  const std::size_t bytes = source.element_bytes();
  const auto home_of = [&](const Point& at) {
    return source.layout().is_replicated() ? source.owned().first : source.layout().owner(at);
  };

  std::vector<Exchange::Peer> sends, receives;
  std::vector<std::vector<std::int64_t>> requested;  // For each of `receives`.
  tsl::robin_map<int, std::size_t> message_from;
  ByPosition<Place> fetched;
  const auto fetch = [&](std::int64_t position, int rank) {
    const auto [known, is_new] = fetched.try_emplace(position);
    if (!is_new) return known->second;
    const std::size_t message = message_from.try_emplace(rank, receives.size()).first->second;
    if (message == receives.size()) {
      receives.push_back({rank});
      requested.emplace_back();
    }
    requested[message].push_back(position);
    return known.value() = {
               source.owned().count + message,
               std::exchange(receives[message].bytes, receives[message].bytes + bytes)};
  };
  wanted_.assign(known_.positions().size(), {});
  for (std::size_t i = 0; i < wanted_.size(); ++i) {
    const std::int64_t position = known_.positions()[i];
    if (position < 0 || position >= size) continue;
    const Point at = whole.position_at(position);
    const int home = home_of(at);
    wanted_[i] = source.owned().contains(home) ? place_in(source, home, at)
                                               : fetch(position, team.owner_of(home));
  }

  std::vector<Parcel> requests;
  for (std::size_t i = 0; i < receives.size(); ++i)
    requests.push_back(Parcel::of(receives[i].rank, std::exchange(requested[i], {})));
  served_.clear();
  for (const Parcel& request : collectives::all_to_all(team, std::move(requests))) {
    std::vector<Place>& places = served_.emplace_back();
    places.reserve(request.as<std::int64_t>().size());
    for (std::int64_t position : request.as<std::int64_t>()) {
      const Point at = whole.position_at(position);
      places.push_back(place_in(source, home_of(at), at));
    }
    sends.push_back({request.rank, places.size() * bytes});
  }
  exchange_.emplace(team, std::move(sends), std::move(receives));
}

void Gather::run(collectives::Team& team, const Array& source, const Array& positions,
                 Array& target) {
  TESSEL_CHECK(target.shared_layout() == positions.shared_layout() && &source != &target,
               "a gather's target must lie with its positions, and apart from its source");
  if (known_.update(team, positions, source, target)) plan(team, source);
  send_places(*exchange_, served_, source);
  const std::vector<char*> memories = memories_of(source);
  std::vector<const void*> homes(memories.begin(), memories.end());
  for (std::size_t i = 0; i < exchange_->receives().size(); ++i)
    homes.push_back(exchange_->incoming(i).data());

  const std::size_t bytes = source.element_bytes();
  const Place* place = wanted_.data();
  for (const Tile& tile : target.tiles()) {
    for_each_row(tile.box, [&](const Point& first) {
      char* to = tile.patch.at(first);
      for (auto left = tile.box.extent(tile.box.rank - 1); left > 0; --left, ++place, to += bytes) {
        if (place->home == Place::kNowhere)
          std::memset(to, 0, bytes);
        else
          copy_element(to, static_cast<const char*>(homes[place->home]) + place->offset, bytes);
      }
    });
  }
  target.mark_written();
}

void Scatter::plan(collectives::Team& team, const Array& values, const Array& target) {
  const std::size_t bytes = target.element_bytes();
  std::vector<Exchange::Peer> sends, receives;
  std::vector<Parcel> parcels;
  sent_.clear();
  stored_.clear();
  written_tiles_.clear();
  for (auto& [rank, offer] : make_offers(team, values, known_.positions(), target.layout())) {
    sends.push_back({rank, offer.values.size() * bytes});
    sent_.push_back(std::move(offer.values));
    parcels.push_back(Parcel::of(rank, std::exchange(offer.claims, {})));
  }
  parcels = collectives::all_to_all(team, std::move(parcels));

  struct Winner {
    std::int64_t order;
    Place* place;
  };
  ByPosition<Winner> winners;
  std::size_t claimed = 0;
  for (const Parcel& parcel : parcels) claimed += parcel.as<Claim>().size();
  if (parcels.size() > 1) winners.reserve(claimed);
  std::vector<bool> is_written(target.owned().count);
  const Box whole = target.region().box();
  for (const Parcel& parcel : parcels) {
    const std::span<const Claim> claims = parcel.as<Claim>();
    receives.push_back({parcel.rank, claims.size() * bytes});
    Place* place = stored_.emplace_back(claims.size()).data();
    for (const Claim& claim : claims) {
      const Point at = whole.position_at(claim.position);
      *place = place_in(target, target.layout().owner(at), at);
      is_written[place->home] = true;
      Winner rival{claim.order, place++};
      if (parcels.size() == 1) continue;
      const auto [winner, is_first] = winners.try_emplace(claim.position, rival);
      if (is_first) continue;
      if (winner->second.order < rival.order) std::swap(winner.value(), rival);
      *rival.place = {};
    }
  }
  for (int i = 0; i < target.owned().count; ++i)
    if (is_written[i]) written_tiles_.push_back(target.owned().first + i);
  exchange_.emplace(team, std::move(sends), std::move(receives));
}

void Scatter::run(collectives::Team& team, const Array& values, const Array& positions,
                  Array& target) {
  TESSEL_CHECK(values.shared_layout() == positions.shared_layout(),
               "a scatter's values must lie with its positions");
  if (known_.update(team, positions, values, target)) plan(team, values, target);
  send_places(*exchange_, sent_, values);

  const std::vector<char*> homes = memories_of(target);
  const std::size_t bytes = target.element_bytes();
  for (std::size_t i = 0; i < stored_.size(); ++i) {
    const std::byte* from = exchange_->incoming(i).data();
    for (const Place place : stored_[i]) {
      if (place.home != Place::kNowhere)
        copy_element(homes[place.home] + place.offset, from, bytes);
      from += bytes;
    }
  }
  target.mark_partly_written();
  for (int tile : written_tiles_) target.mark_tile_written(tile);
  replicate(team, target);
}

}  // namespace tessel::dense
