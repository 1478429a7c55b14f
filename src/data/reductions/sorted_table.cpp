// The table of a keyed reduction that has far more keys than one tile has elements.
//
// It only keeps the elements as they come. At the end a counting sort brings each bin's keys
// together, and an index that fits the L1 cache gives each key that occurs a state. A hash table
// would miss the cache at every element. If the "states" are records of elements
// (plan::Reduction::at_owners), each element gets one of its own.
#include <algorithm>
#include <cstring>
#include <numeric>

#include "base/errors.h"
#include "data/reductions/table.h"

namespace tessel::reductions {
namespace {

class SortedTable : public StateTable {
 public:
  Kind kind() const override { return Kind::sorted; }

  void begin(const Operation& operation, const Shape& shape) override {
    const std::size_t most = shape.elements.size();
    if (most > INT32_MAX)
      throw UserError(
          "a tile has over 2 billion elements in one keyed reduction; use more `--tiles`");
    bins_ = shape.bins;
    count_ = 0;
    ends_.assign(bins_->count() + 1, 0);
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
    for (const std::uint64_t key : located) ++ends_[key / Bins::kKeys];
    for (std::size_t i = 0; const std::size_t bytes : operation.plan->input_bytes) {
      std::memcpy(inputs_[i].data() + count_ * bytes, elements.inputs[i], elements.count * bytes);
      ++i;
    }
    count_ += elements.count;
  }

  void cut(const Operation& operation, Arena& arena, std::vector<Piece>& pieces) override {
    auto* const offsets = arena.make<std::uint16_t>(count_);
    sort_by_bin(offsets);
    const std::size_t earlier = pieces.size();
    const std::size_t used =
        number_states(operation.plan->at_owners.has_value(), offsets, arena, pieces);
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

  /// Lists the keys' offsets in their bins, bin by bin, and replaces each key by its place there.
  void sort_by_bin(std::uint16_t* offsets) {
    std::exclusive_scan(ends_.begin(), ends_.end(), ends_.begin(), std::uint32_t{0});
    std::uint32_t* const ends = ends_.data();
    for (std::int64_t& key : std::span(keys(), count_)) {
      const std::uint64_t located = key;
      key = ends[located / Bins::kKeys]++;
      offsets[key] = located % Bins::kKeys;
    }
  }

  /// Leaves one of the `offsets` for each state, replaces each place by the number of its state,
  /// and appends pieces that lack only their states. Returns how many states there are.
  std::size_t number_states(bool are_records, std::uint16_t* offsets, Arena& arena,
                            std::vector<Piece>& pieces) const {
    // 1 + the state of each offset. Numbers rise from bin to bin, so it need never be cleared.
    std::uint32_t latest[Bins::kKeys] = {};
    auto* const states = arena.make<std::uint32_t>(count_);
    std::uint32_t used = 0, place = 0;
    for (std::int64_t bin = 0; bin <= bins_->count(); ++bin) {
      const std::uint32_t first = used, stale = are_records ? UINT32_MAX : first;
      for (const std::uint32_t end = ends_[bin]; place < end; ++place) {
        const std::uint16_t offset = offsets[used] = offsets[place];
        const std::uint32_t known = latest[offset], is_new = known <= stale;
        used += is_new;
        states[place] = latest[offset] = std::max(known, used & -is_new);
      }
      if (used == first || bin == bins_->count()) continue;
      pieces.push_back({bins_->label(bin), offsets + first});
      pieces.back().label.count = used - first;
    }
    for (std::int64_t& key : std::span(keys(), count_)) key = states[key] - 1;
    return used;
  }

  const Bins* bins_ = nullptr;
  std::size_t count_ = 0;
  Buffer keys_;                      // As Bins::locate gives them.
  std::vector<std::uint32_t> ends_;  // How many keys each bin has; once sorted, where they end.
  std::vector<Buffer> inputs_;       // A column for each.
};

}  // namespace

std::unique_ptr<StateTable> make_sorted_table() { return std::make_unique<SortedTable>(); }

}  // namespace tessel::reductions
