#include <algorithm>
#include <bit>

#include "reductions/copying.h"
#include "reductions/table.h"

namespace tessel::reductions {
namespace {

/// Has a place for every key, and a bit that says whether it occurred. The 64 states that share a
/// word of bits are set up when the first is touched, so untouched stretches cost nothing.
class DirectTable : public Table {
 public:
  Kind kind() const override { return Kind::direct; }

  void begin(const Operation& operation, const Shape& shape) override {
    bins_ = shape.bins;
    touched_.assign(arrays::divide_up(bins_->keys(), kWord), 0);
    states_.reserve(bins_->keys() * operation.state_bytes());
  }

  void add(const Operation& operation, const arrays::Box&, const Elements& elements,
           const std::int64_t* keys) override {
    thread_local KeyedSieve sieve;
    const Elements kept = sieve.keep(*operation.plan, elements, keys);
    std::uint64_t* touched = touched_.data();
    for (const std::uint64_t key : std::span(keys, kept.count)) {
      const std::uint64_t word = touched[key / kWord], bit = std::uint64_t{1} << key % kWord;
      if (word == 0) [[unlikely]]
        set_up(operation, key / kWord);
      touched[key / kWord] = word | bit;
    }
    if (kept.count > 0)
      operation.reducer->accumulate_at(operation.context, states_.data(), keys, kept.inputs,
                                       kept.count);
  }

  void cut(const Operation& operation, Arena& arena, std::vector<Piece>& pieces) override {
    if (!bins_->layout().is_ordered()) return cut_scattered(operation, arena, pieces);
    for (int tile = 0; tile < bins_->layout().tiles(); ++tile) {
      std::int64_t bin = bins_->first_bin(tile);
      const std::int64_t end = bins_->first_key(tile + 1);
      for (std::int64_t begin = bins_->first_key(tile); begin < end; begin += Bins::kKeys, ++bin) {
        Piece piece = cut_bin(operation, begin, std::min(end, begin + Bins::kKeys), arena);
        piece.label.bin = bin;
        if (piece.label.count > 0) pieces.push_back(piece);
      }
    }
  }

 private:
  static constexpr std::int64_t kWord = 64;
  /// Listing a key costs about as much time as sending and combining this many bytes.
  static constexpr std::size_t kListingBytes = 32;

  void set_up(const Operation& operation, std::int64_t word) {
    operation.identity(states_.data() + word * kWord * operation.state_bytes(),
                       std::min(kWord, bins_->keys() - word * kWord));
  }

  /// Calls `visit(word, its bits for the keys begin <= key < end)`.
  void for_each_word(std::int64_t begin, std::int64_t end, auto visit) const {
    for (std::int64_t word = begin / kWord; word * kWord < end; ++word) {
      std::uint64_t bits = touched_[word];
      if (word * kWord < begin) bits &= ~std::uint64_t{0} << begin % kWord;
      if ((word + 1) * kWord > end) bits &= ~(~std::uint64_t{0} << end % kWord);
      visit(word, bits);
    }
  }

  void for_each_touched(std::int64_t begin, std::int64_t end, auto visit) const {
    for_each_word(begin, end, [&](std::int64_t word, std::uint64_t bits) {
      for (; bits != 0; bits &= bits - 1) visit(word * kWord + std::countr_zero(bits));
    });
  }

  Piece cut_bin(const Operation& operation, std::int64_t begin, std::int64_t end, Arena& arena) {
    std::int32_t count = 0;
    for_each_word(begin, end, [&](std::int64_t, std::uint64_t bits) {
      count += bits ? std::popcount(bits) : 0;
    });
    if (count == 0) return {};
    const std::size_t bytes = operation.state_bytes();
    const char* first = states_.data() + begin * bytes;
    if (count * (bytes + kListingBytes) >= (end - begin) * bytes) {
      for_each_word(begin, end, [&](std::int64_t word, std::uint64_t) {
        if (touched_[word] == 0) set_up(operation, word);
      });
      return {{.first = 0, .count = static_cast<std::int32_t>(end - begin)}, nullptr, first};
    }
    std::uint16_t *offsets = arena.make<std::uint16_t>(count), *next = offsets;
    for_each_touched(begin, end, [&](std::int64_t key) { *next++ = key - begin; });
    char* states = arena.make<char>(count * bytes);
    gather(states, first, offsets, count, bytes);
    return {{.count = count}, offsets, states};
  }

  /// For a target whose tiles are not runs of keys.
  void cut_scattered(const Operation& operation, Arena& arena, std::vector<Piece>& pieces) const {
    std::vector<std::int64_t> keys;
    for_each_touched(0, bins_->keys(), [&](std::int64_t key) { keys.push_back(key); });
    std::vector<std::int64_t> located = keys;
    bins_->locate(located.data(), std::ssize(located));
    cut_listed(*bins_, located, states_.data(), keys.data(), operation.state_bytes(), arena,
               pieces);
  }

  const Bins* bins_ = nullptr;
  std::vector<std::uint64_t> touched_;
  arrays::Buffer states_;
};

}  // namespace

std::unique_ptr<Table> make_direct_table() { return std::make_unique<DirectTable>(); }

}  // namespace tessel::reductions
