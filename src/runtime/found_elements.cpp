#include "runtime/found_elements.h"

#include <algorithm>
#include <bit>

#include "base/scramble.h"
#include "data/dense/border.h"
#include "data/sparse/queries/look_up.h"

namespace tessel::runtime {

void FoundElements::refresh(collectives::Team& team, const Instance& array) {
  if (!has_asked_) return;
  element_bytes_ = array.format.element_bytes;
  if (version_ == 0 || version_ != array.version() ||
      (route_ && array.dense && !route_->serves(*array.dense))) {
    seal_of_values_.open();
    if (array.dense)
      fetch(team, *array.dense);
    else
      fetch(team, array.sparse->sorted(team));
    version_ = array.version();
  }
  seal_of_places_.use("a list of the elements that a statement looks up",
                      [this](Flat& flat) { flat(positions_, places_); });
  seal_of_values_.use("a copy of the elements that a statement looks up", [this](Flat& flat) {
    add_buffer(flat, route_ ? route_->memory() : from_sparse_);
  });
}

void FoundElements::fetch(collectives::Team& team, const dense::Array& array) {
  if (!route_ || !route_->serves(array))
    route_ = std::make_unique<sparse::RouteToTables>(team, array, [&](int tile, const auto& add) {
      const dense::Box all = array.region().box();
      for (std::size_t i = 0; tile == 0 && i < positions_.size(); ++i)
        add(all.position_at(positions_[i]));
    });
  values_ = route_->start(array).front();
  route_->finish();
}

void FoundElements::fetch(collectives::Team& team, const sparse::Sorted& array) {
  const std::int64_t columns = array.shape.column_region().size();
  std::vector<sparse::Key> keys;
  keys.reserve(positions_.size());
  for (const std::int64_t position : positions_)
    keys.push_back({position / columns, position % columns});
  from_sparse_.reserve(keys.size() * element_bytes_);
  sparse::look_up(team, array, [&](const sparse::Want& want) { want(keys, from_sparse_.data()); });
  values_ = from_sparse_.data();
}

bool FoundElements::ask_for(const std::vector<std::int64_t>& positions, bool is_start) {
  seal_of_places_.open();
  seal_of_values_.open();
  const bool forgets = is_start && size() > 0 && size() >= most_kept_;
  if (forgets) {
    positions_.clear();
    most_kept_ = 0;
  }
  const auto added = positions_.insert(positions_.end(), positions.begin(), positions.end());
  std::ranges::inplace_merge(positions_, added);
  places_.assign(std::bit_ceil(2 * positions_.size() + 1), {});
  for (std::size_t i = 0; i < positions_.size(); ++i)
    places_[entry_for(positions_[i])] = {positions_[i], i};
  has_asked_ = true;
  route_.reset();
  version_ = 0;
  return forgets;
}

void FoundElements::note_complete() {
  if (most_kept_ == 0) most_kept_ = 2 * size();
}

const char* FoundElements::find(std::int64_t position) const {
  const Place& place = places_[entry_for(position)];
  return place.position == position ? values_ + place.number * element_bytes_ : nullptr;
}

std::size_t FoundElements::entry_for(std::int64_t position) const {
  const std::size_t mask = places_.size() - 1;
  std::size_t entry = scramble(position) & mask;
  while (places_[entry].position != position && places_[entry].position >= 0)
    entry = (entry + 1) & mask;
  return entry;
}

Finder::Finder(const Instance& array, const dense::Box& box, const FoundElements& found)
    : Fetcher{[](kernel::Fetcher* self, std::int64_t position) {
        // NOLINTNEXTLINE(cppcoreguidelines-pro-type-static-cast-downcast)
        return static_cast<Finder*>(self)->element_at(position);
      }},
      array_(array),
      found_(found),
      box_(box),
      region_(array.region.box()),
      tile_(array.dense ? array.dense->tiles().data() : nullptr),
      zeros_(array.format.element_bytes, Contents::zeros) {}

void Finder::begin_trial(kernel::Trap* trap, std::int64_t most_in_vain) {
  is_trial_ = true;
  trap_ = trap;
  most_in_vain_ = most_in_vain;
}

const char* Finder::element_at(std::int64_t position) {
  if (position < 0 || position >= box_.size()) return zeros_.data();  // A check has failed.
  if (first_miss_ >= 0 && look_ups - first_miss_ > most_in_vain_) return nullptr;
  dense::Point at = box_.position_at(position);
  if (tile_ != nullptr && tile_->box.contains(at)) return in_own_row(position, at);
  const bool is_border = !region_.contains(at);
  if (is_border) {
    const dense::Format& format = array_.dense ? array_.dense->format() : array_.format;
    if (format.border == Border::none) return zeros_.data();
    if (format.border == Border::constant)
      return reinterpret_cast<const char*>(format.border_value.data());
    at = dense::source_of(at, region_, format.border);
  }
  const std::int64_t in_array = region_.offset_of(at);
  if (const char* value = found_.find(in_array)) return value;
  if (!array_.dense) return miss(in_array);
  const dense::Array& array = *array_.dense;
  const TileId owner =
      array.layout().is_replicated() ? array.owned().begin : array.layout().owner(at);
  if (!array.owned().contains(owner)) return miss(in_array);
  tile_ = &array.tile(owner);
  return is_border ? tile_->patch.at(at) : in_own_row(position, at);
}

const char* Finder::in_own_row(std::int64_t position, const dense::Point& at) {
  const int last = box_.rank - 1;
  const std::int64_t low = std::max(tile_->box.low[last], box_.low[last]), before = at[last] - low;
  const char* const element = tile_->patch.at(at);
  first_at_hand = position - before;
  count_at_hand = std::min(tile_->box.high[last], box_.high[last]) - low;
  at_hand = element - before * tile_->patch.element_bytes;
  return element;
}

const char* Finder::miss(std::int64_t position) {
  constexpr std::size_t kRecent = 4096;
  recent_.resize(kRecent, -1);
  if (std::exchange(recent_[scramble(position) % kRecent], position) != position)
    missed_.push_back(position);
  if (!is_trial_) return zeros_.data();
  if (first_miss_ < 0) first_miss_ = look_ups;
  if (trap_ != nullptr && trap_->check == 0) trap_->check = 1;  // Any will do: nobody reports it.
  return nullptr;
}

}  // namespace tessel::runtime
