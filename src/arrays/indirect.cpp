#include "arrays/indirect.h"

#include <cstring>
#include <map>
#include <tuple>

#include "arrays/transfer.h"
#include "base/errors.h"
#include "collectives/all_to_all.h"

namespace tessel::arrays {
namespace {

using collectives::Parcel;

void copy_element(void* to, const void* from, std::size_t bytes) {
  if (bytes == 8)
    std::memcpy(to, from, 8);
  else if (bytes == 4)
    std::memcpy(to, from, 4);
  else
    std::memcpy(to, from, bytes);
}

std::span<const std::int64_t> row_of(const Tile& positions, const Point& first) {
  return {reinterpret_cast<const std::int64_t*>(positions.patch.at(first)),
          std::size_t(positions.box.extent(positions.box.rank - 1))};
}

struct Store {
  std::int64_t position, order;
  const void* value;
};

/// Sorts by position, and keeps the last store to each.
void keep_winners(std::vector<Store>& stores) {
  std::ranges::sort(stores, [](const Store& a, const Store& b) {
    return a.position != b.position ? a.position < b.position : a.order > b.order;
  });
  stores.erase(std::ranges::unique(stores, {}, &Store::position).begin(), stores.end());
}

std::vector<Store> own_stores(const Array& values, const Array& positions, std::int64_t limit) {
  std::vector<Store> stores;
  const Box whole = positions.region().box();
  for (const Tile& tile : positions.tiles()) {
    for_each_row(positions.layout().box(tile.number), [&](const Point& first) {
      std::int64_t order = whole.offset_of(first);
      const char* value = values.tile(tile.number).patch.at(first);
      for (std::int64_t position : row_of(tile, first)) {
        if (position >= 0 && position < limit) stores.push_back({position, order, value});
        ++order, value += values.element_bytes();
      }
    });
  }
  return stores;
}

}  // namespace

bool Gather::suits(const Array& source, const Array& positions) const {
  return source.shared_layout() == source_layout_ && source.format() == source_format_ &&
         positions.shared_layout() == positions_layout_ &&
         positions.version() == positions_version_;
}

void Gather::plan(collectives::Team& team, const Array& source, const Array& positions) {
  source_layout_ = source.shared_layout(), source_format_ = source.format();
  positions_layout_ = positions.shared_layout(), positions_version_ = positions.version();

  const Box whole = source.region().box();
  const std::int64_t size = whole.size(), bytes = source.element_bytes();
  const auto home_of = [&](const Point& at) {
    return source.layout().is_replicated() ? source.owned().first : source.layout().owner(at);
  };
  const auto place_in = [&](int tile, const Point& at) {
    const Tile& home = source.tile(tile);
    return Place{tile - source.owned().first, home.patch.at(at) - home.memory.data()};
  };

  std::vector<std::tuple<int, std::int64_t, std::size_t>> remote;  // Rank, position, who wants it.
  wanted_.clear();
  for (const Tile& tile : positions.tiles()) {
    for_each_row(tile.box, [&](const Point& first) {
      for (std::int64_t position : row_of(tile, first)) {
        Place& place = wanted_.emplace_back();
        if (position < 0 || position >= size) continue;
        const Point at = whole.position_at(position);
        if (const int home = home_of(at); source.owned().contains(home))
          place = place_in(home, at);
        else
          remote.emplace_back(team.owner_of(home), position, wanted_.size() - 1);
      }
    });
  }
  std::ranges::sort(remote);

  std::vector<collectives::Exchange::Peer> sends, receives;
  std::vector<Parcel> requests;
  for (auto next = remote.begin(); next != remote.end();) {
    const int rank = std::get<0>(*next);
    std::vector<std::int64_t> distinct;
    for (; next != remote.end() && std::get<0>(*next) == rank; ++next) {
      const auto [_, position, element] = *next;
      if (distinct.empty() || distinct.back() != position) distinct.push_back(position);
      wanted_[element] = {source.owned().count + std::ssize(receives),
                          (std::ssize(distinct) - 1) * bytes};
    }
    receives.push_back({rank, distinct.size() * bytes});
    requests.push_back(Parcel::of(rank, distinct));
  }

  served_.clear();
  for (const Parcel& request : collectives::all_to_all(team, std::move(requests))) {
    std::vector<Place>& places = served_.emplace_back();
    for (std::int64_t position : request.as<std::int64_t>()) {
      const Point at = whole.position_at(position);
      places.push_back(place_in(home_of(at), at));
    }
    sends.push_back({request.rank, places.size() * bytes});
  }
  exchange_.emplace(team, std::move(sends), std::move(receives));
}

void Gather::run(collectives::Team& team, const Array& source, const Array& positions,
                 Array& target) {
  TESSEL_CHECK(target.shared_layout() == positions.shared_layout() && &source != &target,
               "a gather's target must lie with its positions, and apart from its source");
  if (!suits(source, positions)) plan(team, source, positions);
  const std::size_t bytes = source.element_bytes();
  std::vector<const char*> homes;
  for (const Tile& tile : source.tiles()) homes.push_back(tile.memory.data());

  exchange_->start();
  for (std::size_t i = 0; i < served_.size(); ++i) {
    std::byte* to = exchange_->outgoing(i).data();
    for (const Place& place : served_[i]) {
      copy_element(to, homes[place.home] + place.offset, bytes);
      to += bytes;
    }
    exchange_->send(i);
  }
  for (std::size_t i = 0; i < exchange_->receives().size(); ++i)
    homes.push_back(reinterpret_cast<const char*>(exchange_->incoming(i).data()));

  const Place* place = wanted_.data();
  for (const Tile& tile : target.tiles()) {
    for_each_row(tile.box, [&](const Point& first) {
      char* to = tile.patch.at(first);
      for (auto left = tile.box.extent(tile.box.rank - 1); left > 0; --left, ++place, to += bytes) {
        if (place->home >= 0)
          copy_element(to, homes[place->home] + place->offset, bytes);
        else
          std::memset(to, 0, bytes);
      }
    });
  }
  target.mark_written();
}

void scatter(collectives::Team& team, const Array& values, const Array& positions, Array& target) {
  TESSEL_CHECK(values.shared_layout() == positions.shared_layout(),
               "a scatter's values must lie with its positions");
  const Box whole = target.region().box();
  const std::size_t bytes = target.element_bytes();
  constexpr std::size_t kHeader = offsetof(Store, value);  // A parcel has this, then the value.

  std::vector<Store> stores = own_stores(values, positions, whole.size());
  keep_winners(stores);
  std::map<int, Bytes> by_rank;
  for (const Store& store : stores) {
    Bytes& out = by_rank[team.owner_of(target.layout().owner(whole.position_at(store.position)))];
    const std::size_t start = out.size();
    out.resize(start + kHeader + bytes);
    std::memcpy(out.data() + start, &store, kHeader);
    copy_element(out.data() + start + kHeader, store.value, bytes);
  }
  std::vector<Parcel> parcels;
  for (auto& [rank, out] : by_rank) parcels.push_back({rank, std::move(out)});
  parcels = collectives::all_to_all(team, std::move(parcels));

  stores.clear();
  for (const Parcel& parcel : parcels) {
    for (std::size_t start = 0; start < parcel.bytes.size(); start += kHeader + bytes) {
      Store& store = stores.emplace_back();
      std::memcpy(&store, parcel.bytes.data() + start, kHeader);
      store.value = parcel.bytes.data() + start + kHeader;
    }
  }
  if (parcels.size() > 1) keep_winners(stores);

  target.mark_partly_written();
  for (const Store& store : stores) {
    const Point at = whole.position_at(store.position);
    const int tile = target.layout().owner(at);
    copy_element(target.tile(tile).patch.at(at), store.value, bytes);
    target.mark_tile_written(tile);
  }
  replicate(team, target);
}

}  // namespace tessel::arrays
