#include "data/reductions/records.h"

#include <algorithm>
#include <bit>
#include <cstring>
#include <numeric>

#include "base/copying.h"

namespace tessel::reductions {
namespace {

std::span<const std::uint16_t> offsets_of(const Piece& piece) {
  return {piece.offsets, std::size_t(piece.label.count)};
}

std::int64_t places_in(std::span<const Piece> pieces) {
  std::int64_t count = 0;
  for (const Piece& piece : pieces) count += piece.label.count;
  return count;
}

}  // namespace

Records::Records(Operation operation, std::size_t record_bytes)
    : operation_(operation),
      record_bytes_(record_bytes),
      worth_(dense::divide_up(std::int64_t(operation.state_bytes()), std::int64_t(record_bytes))),
      counts_(Bins::kKeys) {}

void Records::condense(Piece& piece, Arena& arena) {
  if (!has_common_key({&piece, 1})) return;
  piece = with_states({&piece, 1}, arena, [&](Places places) { return accumulate(places, 0); });
}

std::optional<Piece> Records::merge(std::span<const Piece> pieces, Arena& arena) {
  if (pieces.size() == 1 || places_in(pieces) > INT32_MAX || !has_common_key(pieces))
    return std::nullopt;
  return with_states(pieces, arena, [&](Places places) { return fold(places, 0); });
}

void Records::finalize(std::span<const Piece> pieces, std::int64_t keys, char* results) {
  sort_by_key(pieces, keys);
  for (std::int64_t key = 0; key < keys; ++key)
    operation_.finalize(fold(places_of(key), 0), results + key * operation_.plan->result_bytes);
  sorted_ = {};
  sources_ = std::vector<TileId>();
}

bool Records::has_common_key(std::span<const Piece> pieces) {
  bool found = false;
  for (const Piece& piece : pieces)
    for (const std::uint16_t offset : offsets_of(piece)) found |= ++counts_[offset] >= worth_;
  for (const Piece& piece : pieces)
    for (const std::uint16_t offset : offsets_of(piece)) counts_[offset] = 0;
  return found;
}

/// A stable counting sort.
void Records::sort_by_key(std::span<const Piece> pieces, std::int64_t keys) {
  ends_.assign(keys + 1, 0);
  for (const Piece& piece : pieces)
    for (const std::uint16_t offset : offsets_of(piece)) ++ends_[offset + 1];
  std::partial_sum(ends_.begin(), ends_.end(), ends_.begin());
  sorted_.reserve(ends_.back() * record_bytes_);
  sources_.resize(ends_.back());
  std::vector<std::int64_t> places;
  for (const Piece& piece : pieces) {
    places.resize(piece.label.count);
    for (std::size_t i = 0; i < places.size(); ++i)
      sources_[places[i] = ends_[piece.offsets[i]]++] = piece.label.source;
    copy_to_places(sorted_.data(), piece.elements, places.data(), piece.label.count, record_bytes_);
  }
}

Piece Records::with_states(std::span<const Piece> pieces, Arena& arena, auto make_state) {
  sort_by_key(pieces, Bins::kKeys);
  Piece all{pieces.front().label};
  all.label.count = 0;
  for (std::int64_t key = 0; key < Bins::kKeys; ++key)
    all.label.count += std::min(places_of(key).size(), worth_);
  auto* offsets = arena.make<std::uint16_t>(all.label.count);
  char* elements = arena.make<char>(all.label.count * record_bytes_);
  all.offsets = offsets;
  all.elements = elements;
  for (std::int64_t key = 0; key < Bins::kKeys; ++key) {
    const Places places = places_of(key);
    const std::int64_t count = std::min(places.size(), worth_);
    if (count == worth_) {
      std::memset(elements + (count - 1) * record_bytes_, 0, record_bytes_);
      std::memcpy(elements, make_state(places), operation_.state_bytes());
    } else {
      std::memcpy(elements, sorted_.data() + places.begin * record_bytes_, count * record_bytes_);
    }
    offsets = std::fill_n(offsets, count, key);
    elements += count * record_bytes_;
  }
  return all;
}

char* Records::state_at(std::size_t depth) {
  if (states_.size() <= depth) states_.resize(depth + 1);
  states_[depth].reserve(operation_.state_bytes());
  return states_[depth].data();
}

char* Records::accumulate(Places places, std::size_t depth) {
  char* const state = state_at(depth);
  const char* const inputs = sorted_.data() + places.begin * record_bytes_;
  operation_.identity(state);
  operation_.reducer->accumulate(operation_.context, state, &inputs, places.size());
  return state;
}

char* Records::fold(Places places, std::size_t depth) {
  if (places.size() < worth_) return accumulate(places, depth);
  const unsigned first = int(sources_[places.begin]), last = int(sources_[places.end - 1]);
  if (first == last)
    return static_cast<char*>(std::memcpy(
        state_at(depth), sorted_.data() + places.begin * record_bytes_, operation_.state_bytes()));
  const TileId right_half(last & -std::bit_floor(first ^ last));
  const std::int64_t middle =
      std::lower_bound(sources_.begin() + places.begin, sources_.begin() + places.end, right_half) -
      sources_.begin();
  char* const left = fold({places.begin, middle}, depth);
  operation_.combine(left, fold({middle, places.end}, depth + 1));
  return left;
}

}  // namespace tessel::reductions
