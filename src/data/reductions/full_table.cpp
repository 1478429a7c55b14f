// The table of a keyed reduction whose keys are few enough to have a place each.
#include <algorithm>
#include <bit>
#include <cstring>

#include "base/copying.h"
#include "base/rounding.h"
#include "data/reductions/table.h"

namespace tessel::reductions {
namespace {

/// Has a place for every key, in row-major order. Only the groups of keys that are `ready_` have
/// states, and only states that are not the identity are sent, unless they are most of a bin.
class FullTable : public StateTable {
 public:
  void cut(const Operation& operation, Arena& arena, std::vector<Piece>& pieces) override {
    for (std::int64_t bin = 0; bin < bins_->count(); ++bin) {
      const Piece::Label label = bins_->label(bin);
      bins_->find_stretches(label, stretches_);
      if (stretches_.empty()) continue;
      const std::size_t keys = stretches_.back().offset + stretches_.back().count,
                        bytes = identity_.size();
      const std::size_t enough = 1 + keys * bytes / (bytes + kListingBytes);
      list_changed(enough);
      if (changed_.empty()) continue;
      pieces.push_back(changed_.size() < enough ? listed_piece(arena)
                                                : dense_piece(operation, keys, arena));
      pieces.back().label.owner = label.owner;
      pieces.back().label.block = label.block;
    }
  }

 protected:
  static constexpr std::int64_t kGroup = kernel::kKeysPerGroup;

  void use(const Operation& operation, const Bins& bins, char* states, bool ready) {
    bins_ = &bins;
    states_ = states;
    ready_.assign(dense::divide_up(bins.keys(), kGroup), ready);
    identity_.resize(operation.state_bytes());
    operation.identity(identity_.data());
  }

  void make_ready(const Operation& operation, std::int64_t group) {
    operation.identity(states_ + group * kGroup * operation.state_bytes(),
                       std::min(kGroup, bins_->keys() - group * kGroup));
    ready_[group] = true;
  }
  void make_all_ready(const Operation& operation) {
    for (auto end = ready_.begin(); end != ready_.end();) {
      const auto begin = std::find(end, ready_.end(), false);
      end = std::find(begin, ready_.end(), true);
      const std::int64_t first = (begin - ready_.begin()) * kGroup,
                         stop = std::min((end - ready_.begin()) * kGroup, bins_->keys());
      if (first < stop) operation.identity(states_ + first * operation.state_bytes(), stop - first);
      std::fill(begin, end, true);
    }
  }
  std::span<char> ready() { return ready_; }
  [[nodiscard]] std::int64_t ready_keys() const {
    return std::ranges::count(ready_, true) * kGroup;
  }

 private:
  /// Listing a key costs about as much time as sending and combining this many bytes.
  static constexpr std::size_t kListingBytes = 32;

  /// Lists the keys of the stretches whose states are not the identity, but stops soon after it
  /// has `enough`.
  void list_changed(std::size_t enough) {
    changed_.clear();
    with_size(identity_.size(), [&](auto bytes) {
      const char *states = states_, *identity = identity_.data();
      for (const auto [first, count, offset] : stretches_) {
        for (std::int64_t group = first / kGroup; group * kGroup < first + count; ++group) {
          if (!ready_[group]) continue;
          std::int64_t found[kGroup], *next = found;
          const std::int64_t end = std::min(first + count, (group + 1) * kGroup);
          for (std::int64_t key = std::max(first, group * kGroup); key < end; ++key) {
            *next = key;
            next += std::memcmp(states + key * bytes, identity, bytes) != 0;
          }
          changed_.insert(changed_.end(), found, next);
          if (changed_.size() >= enough) return;
        }
      }
    });
  }

  Piece listed_piece(Arena& arena) const {
    const std::size_t count = changed_.size();
    auto* offsets = arena.make<std::uint16_t>(count);
    const Bins::Stretch* stretch = stretches_.data();
    for (std::size_t i = 0; i < count; ++i) {
      while (changed_[i] >= stretch->first_key + stretch->count) ++stretch;
      offsets[i] = static_cast<std::uint16_t>(changed_[i] - stretch->first_key + stretch->offset);
    }
    char* states = arena.make<char>(count * identity_.size());
    copy_from_places(states, states_, changed_.data(), count, identity_.size());
    return {{.count = static_cast<std::int32_t>(count)}, offsets, states};
  }

  Piece dense_piece(const Operation& operation, std::size_t keys, Arena& arena) {
    const std::size_t bytes = identity_.size();
    char* packed = stretches_.size() > 1 ? arena.make<char>(keys * bytes) : nullptr;
    for (const auto [first, count, offset] : stretches_) {
      for (std::int64_t group = first / kGroup; group * kGroup < first + count; ++group)
        if (!ready_[group]) make_ready(operation, group);
      if (packed) std::memcpy(packed + offset * bytes, states_ + first * bytes, count * bytes);
    }
    return {{.first = 0, .count = static_cast<std::int32_t>(keys)},
            nullptr,
            packed ? packed : states_ + stretches_.front().first_key * bytes};
  }

  const Bins* bins_ = nullptr;
  char* states_ = nullptr;
  std::vector<char> ready_;  // For each group.
  std::vector<char> identity_;
  std::vector<Bins::Stretch> stretches_;  // Of the bin being cut,
  std::vector<std::int64_t> changed_;     // and its keys that matter.
};

/// A group of states is set up when one of them is first touched, so untouched ones cost nothing.
/// But asking whether it is takes as long as a short step, and halves the misses that overlap. So
/// a table whose groups will nearly all be touched is `crowded`: nobody asks.
class DirectTable : public FullTable {
 public:
  Kind kind() const override { return Kind::direct; }

  void begin(const Operation& operation, const Shape& shape) override {
    operation_ = operation;
    shape_ = shape;
    const std::int64_t keys = shape.bins->keys(), bytes = keys * operation.state_bytes();
    memory_.reserve(round_up(keys, kGroup) * operation.state_bytes());
    use(operation, *shape.bins, memory_.data(), false);

    constexpr std::int64_t kElementsPerKey = 8, kBytesPerElement = 4, kKeysPerElement = 8;
    const std::int64_t elements = shape.elements.size();
    may_crowd_ = operation.reducer->take_strips && keys > 0 &&
                 elements <= UINT32_MAX / kernel::Taker::kMostCountsPerElement &&
                 elements >= keys / kKeysPerElement;
    takes_strips_ =
        may_crowd_ && elements >= std::max(kElementsPerKey * keys, bytes / kBytesPerElement);
    is_crowded_ = false;
    loans_ = words_ = 0;
    if (takes_strips_) crowd();
  }

  /// How blocks are lent may depend on fusion. So a table that turns out to be crowded starts to
  /// take strips, which may leave a run out of lanes, only if no order can change a bit.
  bool lend(kernel::Taker& taker) override {
    if (may_crowd_ && !is_crowded_ && std::has_single_bit(loans_++) && is_touched_all_over()) {
      crowd();
      takes_strips_ = operation_.plan->exact;
    }
    taker.states = memory_.data();
    taker.counts = counts();
    taker.ready = ready().data();
    taker.is_crowded = is_crowded_;
    return takes_strips_;
  }

  [[nodiscard]] bool is_thin() const override {
    return (is_crowded_ ? shape_.bins->keys() : ready_keys()) > 2 * shape_.elements.size();
  }

  bool cuts_tallies() const override { return is_crowded_ && shape_.tallies != nullptr; }

  void cut(const Operation& operation, Arena& arena, std::vector<Piece>& pieces) override {
    auto* const words = reinterpret_cast<std::uint64_t*>(memory_.data());
    const std::size_t counted = std::exchange(words_, 0);
    if (!cuts_tallies()) {
      std::transform(words, words + counted, counts(), words, std::plus());
      return FullTable::cut(operation, arena, pieces);
    }
    const std::size_t in_group = kGroup * operation.state_bytes() / sizeof *words;
    for (std::size_t first = 0, group = 0; first < counted; first += in_group, ++group)
      if (ready()[group] != 0)
        std::transform(words + first, words + std::min(first + in_group, counted), counts() + first,
                       counts() + first, std::plus());
    use(shape_.tallies->operation(), *shape_.bins, counts_.data(), true);
    FullTable::cut(shape_.tallies->operation(), arena, pieces);
  }

  void add(const Operation& operation, const Elements& elements,
           const std::int64_t* keys) override {
    operation.reducer->accumulate_by_key(operation.context, memory_.data(), keys, ready().data(),
                                         elements.inputs, elements.count);
  }

 private:
  std::uint32_t* counts() const { return reinterpret_cast<std::uint32_t*>(counts_.data()); }

  /// Sorted keys, or a tile's neighbours, lie in a few parts of the table.
  bool is_touched_all_over() {
    const std::size_t parts = std::min<std::size_t>(32, ready().size());
    std::size_t untouched = 0;
    for (std::size_t part = 0; part < parts; ++part) {
      const std::size_t first = ready().size() * part / parts,
                        end = ready().size() * (part + 1) / parts;
      untouched += std::memchr(&ready()[first], true, end - first) == nullptr ? 1 : 0;
    }
    return untouched <= parts / 4;
  }

  void crowd() {
    is_crowded_ = true;
    if (operation_.plan->only_counts) {
      words_ = shape_.bins->keys() * operation_.state_bytes() / sizeof(std::int64_t);
      counts_.reserve(words_ * sizeof(std::uint32_t));
      std::fill_n(counts(), words_, 0);
    }
    if (shape_.tallies == nullptr) make_all_ready(operation_);
  }

  Operation operation_;
  Shape shape_{};
  Buffer memory_;
  bool may_crowd_ = false, is_crowded_ = false, takes_strips_ = false;
  std::size_t loans_ = 0;
  Buffer counts_;  // As in kernel::Taker, for so many words.
  std::size_t words_ = 0;
};

class StrandTable : public FullTable {
 public:
  Kind kind() const override { return Kind::strand; }

  void begin(const Operation& part, const Shape& shape) override {
    whole_ = *shape.whole;
    state_.reserve(whole_.state_bytes());
    whole_.identity(state_.data());
    use(part, *shape.bins, state_.data() + whole_.plan->strands[0].offset, true);
  }

  void add(const Operation& part, const Elements& elements, const std::int64_t*) override {
    whole_.reducer->accumulate(part.context, state_.data(), elements.inputs, elements.count);
  }

 private:
  Operation whole_;
  Buffer state_;
};

}  // namespace

std::unique_ptr<StateTable> make_direct_table() { return std::make_unique<DirectTable>(); }
std::unique_ptr<StateTable> make_strand_table() { return std::make_unique<StrandTable>(); }

}  // namespace tessel::reductions
