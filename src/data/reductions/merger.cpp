#include "data/reductions/merger.h"

#include <algorithm>
#include <cstring>
#include <numeric>

#include "base/copying.h"
#include "base/overloaded.h"
#include "comm/collectives/tree.h"
#include "data/reductions/bins.h"

namespace tessel::reductions {

void combine_into(const Operation& operation, char* states, std::int32_t first,
                  const Piece& piece) {
  const std::ptrdiff_t bytes = operation.state_bytes();
  if (piece.is_dense())
    return operation.combine(states + (piece.label.first - first) * bytes, piece.states,
                             piece.label.count);
  operation.reducer->combine_at(operation.context, states - first * bytes, piece.offsets,
                                piece.states, piece.label.count);
}

/// A piece that grows as later ones are appended.
class Merger::Accumulator {
 public:
  Piece piece() const { return {label_, offsets_.data(), states_.data()}; }

  void load(const Operation& operation, const Piece& piece) {
    label_ = piece.label;
    make_room(operation, label_.count);
    std::memcpy(states_.data(), piece.states, label_.count * operation.state_bytes());
    if (piece.is_dense()) return;
    std::copy_n(piece.offsets, label_.count, offsets_.data());
    index_offsets();
  }

  void append(const Operation& operation, const Piece& piece) {
    if (label_.first >= 0) {
      if (spans(piece)) return combine_into(operation, states_.data(), label_.first, piece);
      std::iota(offsets_.data(), offsets_.data() + label_.count, std::exchange(label_.first, -1));
      index_offsets();
    }
    make_room(operation, std::min<std::int64_t>(Bins::kKeys, label_.count + piece.label.count));
    for (std::int32_t done = 0; done < piece.label.count; done += kBatch)
      append_listed(operation, piece, done, std::min(kBatch, piece.label.count - done));
  }

 private:
  static constexpr std::int32_t kBatch = 512;

  void make_room(const Operation& operation, std::size_t count) {
    if (offsets_.size() <= count) offsets_.resize(count + 1);
    if (const std::size_t bytes = count * operation.state_bytes(); states_.size() <= bytes)
      states_.resize(bytes + 1);
  }

  void index_offsets() {
    places_.resize(Bins::kKeys);
    for (std::int32_t i = 0; i < label_.count; ++i) places_[offsets_[i]] = i;
  }

  bool spans(const Piece& piece) const {
    const auto has = [&](std::int32_t offset) {
      return offset >= label_.first && offset < label_.first + label_.count;
    };
    if (piece.is_dense())
      return has(piece.label.first) && has(piece.label.first + piece.label.count - 1);
    return std::all_of(piece.offsets, piece.offsets + piece.label.count, has);
  }

  /// Sorts a batch into new keys and known ones. There is no branch, for it could not be predicted.
  void append_listed(const Operation& operation, const Piece& piece, std::int32_t from,
                     std::int32_t count) {
    std::uint16_t fresh[kBatch], known[kBatch], consecutive[kBatch];
    if (piece.is_dense()) std::iota(consecutive, consecutive + count, piece.label.first + from);
    const std::uint16_t* incoming = piece.is_dense() ? consecutive : piece.offsets + from;
    std::uint16_t *offsets = offsets_.data(), *places = places_.data();
    const std::uint32_t old_count = label_.count;
    std::int32_t fresh_count = 0;
    for (std::int32_t i = 0; i < count; ++i) {
      const std::uint32_t place = std::min<std::uint32_t>(places[incoming[i]], old_count - 1);
      fresh[fresh_count] = known[i - fresh_count] = i;
      slots_[i - fresh_count] = place;
      fresh_count += offsets[place] != incoming[i];
    }
    for (std::int32_t i = 0; i < fresh_count; ++i) {
      offsets[old_count + i] = incoming[fresh[i]];
      places[incoming[fresh[i]]] = old_count + i;
    }
    label_.count += fresh_count;

    const std::size_t bytes = operation.state_bytes();
    const char* states = piece.states + from * bytes;
    copy_from_places(states_.data() + old_count * bytes, states, fresh, fresh_count, bytes);
    const std::int32_t known_count = count - fresh_count;
    if (known_count == 0) return;
    if (fresh_count > 0) {
      if (rights_.size() < known_count * bytes) rights_.resize(known_count * bytes);
      copy_from_places(rights_.data(), states, known, known_count, bytes);
      states = rights_.data();
    }
    operation.reducer->combine_at(operation.context, states_.data(), slots_, states, known_count);
  }

  Piece::Label label_;
  std::vector<std::uint16_t> offsets_;
  std::vector<char> states_, rights_;
  /// Where each offset is in `offsets_`. It is never cleared, so an entry counts only if it agrees.
  std::vector<std::uint16_t> places_;
  std::uint16_t slots_[kBatch];
};

Merger::Merger() = default;
Merger::~Merger() = default;

Piece Merger::merge(const Operation& operation, std::span<const Piece> pieces) {
  if (pieces.size() == 1) return pieces.front();
  const auto load = [&](Accumulator& to, const Piece& from) { to.load(operation, from); };
  const auto append = Overloaded{
      [&](Accumulator& left, const Piece& right) { left.append(operation, right); },
      [&](Accumulator& left, const Accumulator& right) { left.append(operation, right.piece()); }};
  if (operation.plan->exact) {
    load(at(0), pieces.front());
    for (const Piece& piece : pieces.subspan(1)) append(at(0), piece);
    return at(0).piece();
  }
  std::vector<TileId> sources;
  for (const Piece& piece : pieces) sources.push_back(piece.label.source);
  collectives::Fold::of_some(sources).run(
      [&](int i) -> auto& { return pieces[i]; }, [&](int i) -> auto& { return at(i); }, load,
      append);
  return at(0).piece();
}

Merger::Accumulator& Merger::at(std::size_t number) {
  while (accumulators_.size() <= number) accumulators_.push_back(std::make_unique<Accumulator>());
  return *accumulators_[number];
}

}  // namespace tessel::reductions
