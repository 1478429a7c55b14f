// The table of a keyed reduction that has far more keys than one tile has elements.
//
// It only keeps the elements as they come. At the end a radix sort brings each bin's together, and
// an index that fits the L1 cache gives each key that occurs a state. A hash table would miss the
// cache at every element. If the "states" are records of elements (plan::Reduction::at_owners),
// each element gets one of its own.
#include <algorithm>
#include <cstring>
#include <numeric>

#include "base/errors.h"
#include "data/reductions/table.h"

namespace tessel::reductions {
namespace {

using ElementNumber = std::uint32_t;

class SortedTable : public Table {
 public:
  Kind kind() const override { return Kind::sorted; }

  void begin(const Operation& operation, const Shape& shape) override {
    const std::size_t most = shape.elements.size();
    if (most > INT32_MAX)
      throw UserError(
          "a tile has over 2 billion elements in one keyed reduction; use more `--tiles`");
    bins_ = shape.bins;
    count_ = 0;
    keys_.reserve(most * sizeof(std::int64_t));
    inputs_.resize(operation.plan->input_bytes.size());
    for (std::size_t i = 0; i < inputs_.size(); ++i)
      inputs_[i].reserve(most * operation.plan->input_bytes[i]);
  }

  void add(const Operation& operation, const Elements& elements,
           const std::int64_t* keys) override {
    const std::span<std::int64_t> located(this->keys() + count_, elements.count);
    std::transform(keys, keys + elements.count, located.begin(),
                   [](std::int64_t key) { return std::max<std::int64_t>(0, key); });
    bins_->locate(located);
    // A record that the mask leaves out has a negative key. It goes in a bin after the last.
    for (std::int64_t i = 0; operation.plan->at_owners && i < elements.count; ++i)
      if (keys[i] < 0) located[i] = bins_->count() * Bins::kKeys;
    for (std::size_t i = 0; const std::size_t bytes : operation.plan->input_bytes) {
      std::memcpy(inputs_[i].data() + count_ * bytes, elements.inputs[i], elements.count * bytes);
      ++i;
    }
    count_ += elements.count;
  }

  void cut(const Operation& operation, Arena& arena, std::vector<Piece>& pieces) override {
    auto* const offsets = arena.make<std::uint16_t>(count_ + 1);
    const std::size_t earlier = pieces.size();
    const std::size_t used = number_states(in_order_of_bins(arena),
                                           operation.plan->at_owners.has_value(), offsets, pieces);
    char* const states = arena.make<char>(used * operation.state_bytes());
    for (Piece& piece : std::span(pieces).subspan(earlier))
      piece.elements = states + (piece.offsets - offsets) * operation.state_bytes();

    std::vector<const char*> inputs;
    for (const Buffer& column : inputs_) inputs.push_back(column.data());
    operation.identity(states, used);
    operation.reducer->accumulate_at(operation.context, states, keys(), inputs.data(), count_);
  }

 private:
  std::int64_t* keys() const { return reinterpret_cast<std::int64_t*>(keys_.data()); }

  /// A stable radix sort, least digit first. Up to 16 million keys it is one pass.
  std::span<const ElementNumber> in_order_of_bins(Arena& arena) const {
    constexpr int kDigitBits = 11;
    const std::int64_t* const keys = this->keys();
    const ElementNumber* order = nullptr;
    for (int shift = 0; shift == 0 || bins_->count() >> shift > 0; shift += kDigitBits) {
      const auto digit_of = [=](ElementNumber element) {
        return (std::uint64_t(keys[element]) / Bins::kKeys >> shift) % (1 << kDigitBits);
      };
      std::vector<ElementNumber> next(
          std::min<std::int64_t>(1 << kDigitBits, (bins_->count() >> shift) + 1));
      for (ElementNumber i = 0; i < count_; ++i) ++next[digit_of(i)];
      std::exclusive_scan(next.begin(), next.end(), next.begin(), ElementNumber{0});
      auto* const sorted = arena.make<ElementNumber>(count_);
      for (ElementNumber i = 0; i < count_; ++i) {
        const ElementNumber element = order ? order[i] : i;
        sorted[next[digit_of(element)]++] = element;
      }
      order = sorted;
    }
    return {order, count_};
  }

  /// Replaces each key by the number of its state, lists the states' `offsets` in their bins, and
  /// appends pieces that lack only their states. Returns how many states there are.
  std::size_t number_states(std::span<const ElementNumber> order, bool are_records,
                            std::uint16_t* offsets, std::vector<Piece>& pieces) const {
    // 1 + the state of each offset. Numbers rise from bin to bin, so it need never be cleared.
    std::vector<std::uint32_t> latest(Bins::kKeys);
    std::int64_t* const keys = this->keys();
    std::uint32_t used = 0;
    for (auto element = order.begin(); element != order.end();) {
      const std::int64_t bin = keys[*element] / Bins::kKeys;
      const std::uint32_t first = used, stale = are_records ? UINT32_MAX : first;
      for (; element != order.end(); ++element) {
        const std::uint64_t offset = keys[*element] - bin * Bins::kKeys;
        if (offset >= Bins::kKeys) break;
        const std::uint32_t known = latest[offset], is_new = known <= stale;
        offsets[used] = offset;
        used += is_new;
        keys[*element] = (latest[offset] = std::max(known, used & -is_new)) - 1;
      }
      if (bin == bins_->count()) break;
      pieces.push_back({bins_->label(bin), offsets + first});
      pieces.back().label.count = used - first;
    }
    return used;
  }

  const Bins* bins_ = nullptr;
  std::size_t count_ = 0;
  Buffer keys_;                 // As Bins::locate gives them.
  std::vector<Buffer> inputs_;  // A column for each.
};

}  // namespace

std::unique_ptr<Table> make_sorted_table() { return std::make_unique<SortedTable>(); }

}  // namespace tessel::reductions
