// The table of a keyed reduction that has small states, and fewer elements than keys.
//
// It is a radix partition. Each element gets a state of its own in its bin's list, which takes no
// search. Equal keys are combined later, a bin at a time, by an index that fits the L1 cache.
// If the "states" are records of elements (plan::Reduction::at_owners), the lists go as they are.
#include <algorithm>

#include "base/errors.h"
#include "data/reductions/table.h"

namespace tessel::reductions {
namespace {

class PartitionedTable : public Table {
 public:
  Kind kind() const override { return Kind::partitioned; }

  void begin(const Operation& operation, const Shape& shape) override {
    bins_ = shape.bins;
    const std::size_t most = shape.elements.size() + kChunk * (bins_->count() + 1);
    if (most > INT32_MAX)
      throw UserError(
          "a tile has over 2 billion elements in one keyed reduction; use more `--tiles`");
    states_.reserve(most * operation.state_bytes());
    offsets_.reserve(most * sizeof(std::uint16_t));
    next_chunks_.resize(most / kChunk + 1);
    ends_.resize(bins_->count() + 1);
    for (chunks_ = 0; chunks_ < ends_.size(); ++chunks_) ends_[chunks_] = chunks_ * kChunk;
    ready_ = 0;
  }

  void add(const Operation& operation, const Elements& elements,
           const std::int64_t* keys) override {
    thread_local std::vector<std::int64_t> slots;
    slots.assign(keys, keys + elements.count);
    const bool has_records = operation.plan->at_owners.has_value();
    for (std::int64_t i = 0; has_records && i < elements.count; ++i)
      slots[i] = std::max<std::int64_t>(0, keys[i]);
    bins_->locate(slots);
    // An element that the mask leaves out has a negative key, and goes in a list that is never cut.
    for (std::int64_t i = 0; has_records && i < elements.count; ++i)
      if (keys[i] < 0) slots[i] = bins_->count() * Bins::kKeys;
    std::uint16_t* const offsets = this->offsets();
    std::uint32_t* const ends = ends_.data();
    for (std::int64_t& slot : slots) {
      const std::uint64_t located = slot;
      std::uint32_t& end = ends[located / Bins::kKeys];
      slot = end++;
      offsets[slot] = located % Bins::kKeys;
      if (end % kChunk == 0) [[unlikely]]
        end = (next_chunks_[slot / kChunk] = chunks_++) * kChunk;
    }
    operation.identity(states_.data() + ready_ * kChunk * operation.state_bytes(),
                       (chunks_ - ready_) * kChunk);
    ready_ = chunks_;
    operation.reducer->accumulate_at(operation.context, states_.data(), slots.data(),
                                     elements.inputs, elements.count);
  }

  void cut(const Operation& operation, Arena& arena, std::vector<Piece>& pieces) override {
    const std::size_t bytes = operation.state_bytes();
    std::vector<std::uint32_t> numbers(Bins::kKeys);
    std::uint32_t numbered = 1;
    for (std::size_t bin = 0; bin + 1 < ends_.size(); ++bin) {
      std::size_t length = 0;
      for_each_chunk(bin, [&](std::size_t, std::size_t count) { length += count; });
      if (length == 0) continue;
      if (operation.plan->at_owners) {
        pieces.push_back(whole_list(bin, length, bytes, arena));
        continue;
      }
      auto* const distinct =
          arena.make<std::uint16_t>(std::min<std::size_t>(length, Bins::kKeys) + 1);
      const std::uint32_t first = numbered;
      for_each_chunk(bin, [&](std::size_t start, std::size_t count) {
        numbered =
            number_keys({offsets() + start, count}, numbers.data(), first, numbered, distinct);
      });
      const std::int32_t keys = numbered - first;
      char* const states = arena.make<char>(keys * bytes);
      operation.identity(states, keys);
      for_each_chunk(bin, [&](std::size_t start, std::size_t count) {
        operation.reducer->combine_at(operation.context, states, offsets() + start,
                                      states_.data() + start * bytes, count);
      });
      pieces.push_back({label_of(bin, keys), distinct, states});
    }
  }

 private:
  /// A bin's list is a chain of chunks of this many slots, from the chunk of its own number.
  static constexpr std::size_t kChunk = 64;

  std::uint16_t* offsets() const { return reinterpret_cast<std::uint16_t*>(offsets_.data()); }

  Piece::Label label_of(std::size_t bin, std::size_t count) const {
    Piece::Label label = bins_->label(bin);
    label.count = count;
    return label;
  }

  /// Calls `visit(first slot, count)`.
  template <class Visit>
  void for_each_chunk(std::size_t bin, Visit visit) const {
    std::size_t chunk = bin;
    for (; chunk != ends_[bin] / kChunk; chunk = next_chunks_[chunk]) visit(chunk * kChunk, kChunk);
    visit(chunk * kChunk, ends_[bin] % kChunk);
  }

  Piece whole_list(std::size_t bin, std::size_t length, std::size_t bytes, Arena& arena) const {
    auto* const listed = arena.make<std::uint16_t>(length);
    char* const records = arena.make<char>(length * bytes);
    std::size_t done = 0;
    for_each_chunk(bin, [&](std::size_t start, std::size_t count) {
      std::copy_n(offsets() + start, count, listed + done);
      std::copy_n(states_.data() + start * bytes, count * bytes, records + done * bytes);
      done += count;
    });
    return {label_of(bin, length), listed, records};
  }

  /// Replaces each offset by its place among the bin's `distinct` ones. Numbers run on from bin to
  /// bin, so one below `first` is stale, and nothing need be cleared. Returns the next number.
  static std::uint32_t number_keys(std::span<std::uint16_t> offsets, std::uint32_t* numbers,
                                   std::uint32_t first, std::uint32_t next,
                                   std::uint16_t* distinct) {
    for (std::uint16_t& offset : offsets) {
      const std::uint32_t known = numbers[offset], is_new = known < first;
      const std::uint32_t number = numbers[offset] = std::max(known, next & -is_new);
      distinct[next - first] = offset;
      next += is_new;
      offset = number - first;
    }
    return next;
  }

  const Bins* bins_ = nullptr;
  Buffer states_, offsets_;                 // For each slot.
  std::vector<std::uint32_t> next_chunks_;  // For each chunk that is full.
  std::vector<std::uint32_t> ends_;         // For each bin, its first free slot.
  std::size_t chunks_ = 0, ready_ = 0;      // How many are in use, and how many have states.
};

}  // namespace

std::unique_ptr<Table> make_partitioned_table() { return std::make_unique<PartitionedTable>(); }

}  // namespace tessel::reductions
