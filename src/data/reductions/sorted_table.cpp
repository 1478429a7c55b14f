// The table of a keyed reduction that has far more keys than one tile has elements.
//
// It only keeps the elements as they come. At the end a counting sort brings each bin's keys
// together, and an index that fits the L1 cache gives each key that occurs a state. A hash table
// would miss the cache at every element. If the "states" are records of elements
// (plan::Reduction::at_owners), each element gets one of its own.
//
// A mesh gives the same keys on every trip. So a table that is used again keeps that numbering, and
// for as long as the keys repeat, elements go straight to their states. The pieces are the same
// either way, bit for bit, so a worker that has just recovered need not have kept anything.
#include <algorithm>
#include <bit>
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
    if (numbering_ && numbering_->layout != bins_->shared_layout()) numbering_.reset();
    count_ = repeated_ = 0;
    ends_.assign(bins_->count() + 1, 0);
    keys_.reserve(most * sizeof(std::int64_t));
    inputs_.resize(operation.plan->input_bytes.size());
    for (std::size_t i = 0; i < inputs_.size(); ++i)
      inputs_[i].reserve(most * operation.plan->input_bytes[i]);
    // Keys that always change are noted ever more rarely. A step that fails would do so sooner if
    // its element did not wait, and so might give another error.
    notes_keys_ = std::has_single_bit(sorts_in_a_row_) && !operation.plan->can_fail;
    noted_keys_.clear();
    if (notes_keys_) noted_keys_.reserve(most);
    if (numbering_) operation.identity(numbering_->states, numbering_->count);
  }

  void add(const Operation& operation, const Elements& elements,
           const std::int64_t* keys) override {
    if (numbering_ && repeated_ == count_) {
      if (count_ + elements.count <= numbering_->keys.size() &&
          std::equal(keys, keys + elements.count, numbering_->keys.data() + count_)) {
        operation.reducer->accumulate_at(operation.context, numbering_->states,
                                         ints(numbering_->slots) + count_, elements.inputs,
                                         elements.count);
        repeated_ = count_ += elements.count;
        return;
      }
      stop_repeating(operation);
    }
    for (std::size_t i = 0; const std::size_t bytes : operation.plan->input_bytes) {
      std::memcpy(inputs_[i].data() + count_ * bytes, elements.inputs[i], elements.count * bytes);
      ++i;
    }
    add_keys(operation, {keys, std::size_t(elements.count)});
  }

  void cut(const Operation& operation, Arena& arena, std::vector<Piece>& pieces) override {
    if (numbering_ && repeated_ == count_) {
      if (count_ == numbering_->keys.size()) {
        sorts_in_a_row_ = 0;
        pieces.insert(pieces.end(), numbering_->pieces.begin(), numbering_->pieces.end());
        return;
      }
      stop_repeating(operation);
    }
    ++sorts_in_a_row_;
    auto made = std::make_unique<Numbering>();
    number(operation, notes_keys_ ? made->memory : arena, *made);
    fill_states(operation, *made);
    pieces.insert(pieces.end(), made->pieces.begin(), made->pieces.end());
    numbering_.reset();
    if (!notes_keys_) return;
    made->layout = bins_->shared_layout();
    std::swap(made->keys, noted_keys_);
    std::swap(made->slots, keys_);
    numbering_ = std::move(made);
  }

 private:
  /// What a sequence of keys decides.
  struct Numbering {
    dense::SharedLayout layout;      // Of the target.
    std::vector<std::int64_t> keys;  // As they came,
    Buffer slots;                    // and the number of the state of each.
    std::size_t count = 0;
    char* states = nullptr;
    std::vector<Piece> pieces;
    Arena memory;
  };

  static std::int64_t* ints(const Buffer& buffer) {
    return reinterpret_cast<std::int64_t*>(buffer.data());
  }
  std::int64_t* keys() const { return ints(keys_); }

  void add_keys(const Operation& operation, std::span<const std::int64_t> given) {
    if (notes_keys_) noted_keys_.insert(noted_keys_.end(), given.begin(), given.end());
    const std::span<std::int64_t> located(keys() + count_, given.size());
    std::ranges::transform(given, located.begin(),
                           [](std::int64_t key) { return std::max<std::int64_t>(0, key); });
    bins_->locate(located);
    // A record that the mask leaves out has a negative key. It goes in a bin after the last.
    for (std::size_t i = 0; operation.plan->at_owners && i < given.size(); ++i)
      if (given[i] < 0) located[i] = bins_->count() * Bins::kKeys;
    for (const std::uint64_t key : located) ++ends_[key / Bins::kKeys];
    count_ += given.size();
  }

  /// The keys so far must be sorted after all. Their elements stay in the old states.
  void stop_repeating(const Operation& operation) {
    count_ = 0;
    add_keys(operation, std::span(numbering_->keys).first(repeated_));
  }

  /// Replaces each key by the number of its state.
  void number(const Operation& operation, Arena& arena, Numbering& made) {
    auto* const offsets = arena.make<std::uint16_t>(count_);
    sort_by_bin(offsets);
    made.count = number_states(operation.plan->at_owners.has_value(), offsets, arena, made.pieces);
    made.states = arena.make<char>(made.count * operation.state_bytes());
    for (Piece& piece : made.pieces)
      piece.elements = made.states + (piece.offsets - offsets) * operation.state_bytes();
  }

  void fill_states(const Operation& operation, Numbering& made) const {
    const std::size_t bytes = operation.state_bytes();
    operation.identity(made.states, made.count);
    for (std::size_t i = 0; i < repeated_; ++i)
      std::memcpy(made.states + keys()[i] * bytes,
                  numbering_->states + ints(numbering_->slots)[i] * bytes, bytes);
    std::vector<const char*> inputs;
    for (std::size_t i = 0; i < inputs_.size(); ++i)
      inputs.push_back(inputs_[i].data() + repeated_ * operation.plan->input_bytes[i]);
    operation.reducer->accumulate_at(operation.context, made.states, keys() + repeated_,
                                     inputs.data(), count_ - repeated_);
  }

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

  std::unique_ptr<Numbering> numbering_;  // Of the last use, if it was kept.
  std::size_t repeated_ = 0;              // The first so many elements are in its states.
  std::uint64_t sorts_in_a_row_ = 0;
  bool notes_keys_ = false;
  std::vector<std::int64_t> noted_keys_;
};

}  // namespace

std::unique_ptr<StateTable> make_sorted_table() { return std::make_unique<SortedTable>(); }

}  // namespace tessel::reductions
