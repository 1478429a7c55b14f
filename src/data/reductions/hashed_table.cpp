// The table of a keyed reduction that meets only a few of its possible keys.
#include <algorithm>
#include <bit>
#include <numeric>

#include "base/copying.h"
#include "base/errors.h"
#include "data/reductions/table.h"

namespace tessel::reductions {
namespace {

std::uint64_t bin_of(std::uint64_t located) { return located / Bins::kKeys; }

/// Finds where each key goes when they are put in order of bin, and labels the runs that result.
std::vector<Piece::Label> sort_by_bin(const Bins& bins, std::span<const std::int64_t> located,
                                      std::uint32_t* places) {
  std::vector<Piece::Label> labels;
  if (bins.count() > 16 * std::ssize(located)) {  // Too many bins to count.
    std::vector<std::uint32_t> order(located.size());
    std::iota(order.begin(), order.end(), 0);
    std::ranges::sort(order, {}, [&](std::uint32_t i) { return located[i]; });
    for (std::int64_t place = 0, last_bin = -1; place < std::ssize(order); ++place) {
      const std::int64_t bin = bin_of(located[order[place]]);
      if (std::exchange(last_bin, bin) != bin) labels.push_back(bins.label(bin));
      ++labels.back().count;
      places[order[place]] = place;
    }
    return labels;
  }
  std::vector<std::uint32_t> next(bins.count());
  for (const std::int64_t key : located) ++next[bin_of(key)];
  std::uint32_t place = 0;
  for (std::int64_t bin = 0; bin < bins.count(); ++bin) {
    if (next[bin] > 0) labels.emplace_back(bins.label(bin)).count = next[bin];
    const std::uint32_t count = std::exchange(next[bin], place);
    place += count;
  }
  for (const std::int64_t key : located) *places++ = next[bin_of(key)]++;
  return labels;
}

/// States lie in the order in which their keys first occurred, and an open-addressed index finds
/// them.
class HashedTable : public Table {
 public:
  Kind kind() const override { return Kind::hashed; }

  void begin(const Operation&, const Shape& shape) override {
    bins_ = shape.bins;
    std::ranges::fill(index_, kEmpty);
    count_ = 0;
  }

  void add(const Operation& operation, const Elements& elements,
           const std::int64_t* keys) override {
    thread_local std::vector<std::int64_t> slots;
    if (std::ssize(slots) < elements.count) slots.resize(elements.count);
    make_room(elements.count);
    const std::size_t known = count_, bytes = operation.state_bytes();
    find_slots(keys, elements.count, slots.data());
    if (states_.size() < count_ * bytes) states_.resize(count_ * bytes);
    if (count_ > known) operation.identity(states_.data() + known * bytes, count_ - known);
    operation.reducer->accumulate_at(operation.context, states_.data(), slots.data(),
                                     elements.inputs, elements.count);
  }

  void cut(const Operation& operation, Arena& arena, std::vector<Piece>& pieces) override {
    const std::span located = std::span(keys_).first(count_);
    bins_->locate(located);
    std::uint32_t* places = index_.data();  // It has done its work, and is in the cache.
    const std::vector<Piece::Label> labels = sort_by_bin(*bins_, located, places);
    const std::size_t bytes = operation.state_bytes();
    auto* offsets = arena.make<std::uint16_t>(count_);
    char* states = arena.make<char>(count_ * bytes);
    for (std::size_t i = 0; i < count_; ++i)
      offsets[places[i]] = std::uint64_t(located[i]) % Bins::kKeys;
    copy_to_places(states, states_.data(), places, count_, bytes);
    for (const Piece::Label& label : labels) {
      pieces.push_back({label, offsets, states});
      offsets += label.count;
      states += label.count * bytes;
    }
  }

 private:
  static constexpr std::uint32_t kEmpty = -1;
  /// Each collision is a mispredicted branch, which costs more than an index this much too large.
  static constexpr std::size_t kSparseness = 4;

  static std::size_t home_of(std::int64_t key, int shift) {
    return std::uint64_t(key) * 0x9e3779b97f4a7c15 >> shift;
  }

  void make_room(std::size_t more) {
    if (count_ + more >= kEmpty)
      throw UserError(
          "a tile has over 4 billion distinct keys in one reduction; use more `--tiles`");
    if (keys_.size() < count_ + more) keys_.resize(count_ + more);
    if (kSparseness * (count_ + more) <= index_.size()) return;
    index_.assign(std::bit_ceil(kSparseness * (count_ + more)), kEmpty);
    shift_ = std::countl_zero(index_.size() - 1);
    for (std::size_t slot = 0; slot < count_; ++slot) {
      std::size_t at = home_of(keys_[slot], shift_);
      while (index_[at] != kEmpty) at = (at + 1) & (index_.size() - 1);
      index_[at] = slot;
    }
  }

  /// A new key is put in the next slot first, so that the search treats it like a known one.
  void find_slots(const std::int64_t* keys, std::int64_t count, std::int64_t* slots) {
    std::uint32_t* index = index_.data();
    std::int64_t* known = keys_.data();
    const std::size_t mask = index_.size() - 1;
    const int shift = shift_;
    std::uint32_t next = count_;
    for (std::int64_t i = 0; i < count; ++i) {
      const std::int64_t key = known[next] = keys[i];
      std::size_t at = home_of(key, shift);
      std::uint32_t slot;
      while (known[slot = std::min(index[at], next)] != key) at = (at + 1) & mask;
      slots[i] = index[at] = slot;
      next += slot == next;
    }
    count_ = next;
  }

  const Bins* bins_ = nullptr;
  std::vector<std::uint32_t> index_;
  int shift_ = 0;
  std::size_t count_ = 0;
  std::vector<std::int64_t> keys_;
  std::vector<char> states_;
};

}  // namespace

std::unique_ptr<Table> make_hashed_table() { return std::make_unique<HashedTable>(); }

}  // namespace tessel::reductions
