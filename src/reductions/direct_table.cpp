#include <algorithm>
#include <cstring>

#include "reductions/copying.h"
#include "reductions/table.h"

namespace tessel::reductions {
namespace {

/// Has a place for every key. A group of states is set up when one of them is first touched, so
/// untouched stretches cost nothing.
class DirectTable : public Table {
 public:
  Kind kind() const override { return Kind::direct; }

  void begin(const Operation& operation, const Shape& shape) override {
    bins_ = shape.bins;
    untouched_ = arrays::divide_up(bins_->keys(), kGroup);
    touched_.assign(untouched_, false);
    states_.reserve(bins_->keys() * operation.state_bytes());
    identity_.resize(operation.state_bytes());
    operation.identity(identity_.data());
  }

  void add(const Operation& operation, const arrays::Box&, const Elements& elements,
           const std::int64_t* keys) override {
    thread_local KeyedSieve sieve;
    const Elements kept = sieve.keep(*operation.plan, elements, keys);
    if (kept.count == 0) return;
    if (untouched_ > 0) touch(operation, std::span(keys, kept.count));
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
  static constexpr std::int64_t kGroup = 64;
  /// Listing a key costs about as much time as sending and combining this many bytes.
  static constexpr std::size_t kListingBytes = 32;

  void touch(const Operation& operation, std::span<const std::int64_t> keys) {
    const char* touched = touched_.data();
#pragma GCC unroll 4
    for (const std::uint64_t key : keys)
      if (!touched[key / kGroup]) [[unlikely]]
        set_up(operation, key / kGroup);
  }

  void set_up(const Operation& operation, std::int64_t group) {
    operation.identity(states_.data() + group * kGroup * operation.state_bytes(),
                       std::min(kGroup, bins_->keys() - group * kGroup));
    touched_[group] = true;
    --untouched_;
  }

  /// Lists, counting from `begin`, the keys before `end` whose states are not the identity. Stops
  /// soon after it has `enough`.
  template <class Offset>
  void list_changed(std::int64_t begin, std::int64_t end, std::size_t enough,
                    std::vector<Offset>& offsets) const {
    offsets.clear();
    with_size(identity_.size(), [&](auto bytes) {
      const char *states = states_.data(), *identity = identity_.data();
      for (std::int64_t group = begin / kGroup; group * kGroup < end && offsets.size() < enough;
           ++group) {
        if (!touched_[group]) continue;
        Offset found[kGroup], *next = found;
        const std::int64_t last = std::min(end, (group + 1) * kGroup);
        for (std::int64_t key = std::max(begin, group * kGroup); key < last; ++key) {
          *next = static_cast<Offset>(key - begin);
          next += std::memcmp(states + key * bytes, identity, bytes) != 0;
        }
        offsets.insert(offsets.end(), found, next);
      }
    });
  }

  Piece cut_bin(const Operation& operation, std::int64_t begin, std::int64_t end, Arena& arena) {
    const std::size_t bytes = operation.state_bytes();
    const std::size_t enough = 1 + (end - begin) * bytes / (bytes + kListingBytes);
    list_changed(begin, end, enough, changed_);
    const char* first = states_.data() + begin * bytes;
    if (changed_.size() >= enough) {
      for (std::int64_t group = begin / kGroup; group * kGroup < end; ++group)
        if (!touched_[group]) set_up(operation, group);
      return {{.first = 0, .count = static_cast<std::int32_t>(end - begin)}, nullptr, first};
    }
    if (changed_.empty()) return {};
    auto* offsets = arena.make<std::uint16_t>(changed_.size());
    std::ranges::copy(changed_, offsets);
    char* states = arena.make<char>(changed_.size() * bytes);
    gather(states, first, offsets, std::ssize(changed_), bytes);
    return {{.count = static_cast<std::int32_t>(changed_.size())}, offsets, states};
  }

  /// For a target whose tiles are not runs of keys.
  void cut_scattered(const Operation& operation, Arena& arena, std::vector<Piece>& pieces) const {
    std::vector<std::int64_t> keys;
    list_changed(0, bins_->keys(), bins_->keys(), keys);
    std::vector<std::int64_t> located = keys;
    bins_->locate(located.data(), std::ssize(located));
    cut_listed(*bins_, located, states_.data(), keys.data(), operation.state_bytes(), arena,
               pieces);
  }

  const Bins* bins_ = nullptr;
  std::vector<char> touched_;  // For each group.
  std::int64_t untouched_ = 0;
  std::vector<char> identity_;
  std::vector<std::uint16_t> changed_;
  arrays::Buffer states_;
};

}  // namespace

std::unique_ptr<Table> make_direct_table() { return std::make_unique<DirectTable>(); }

}  // namespace tessel::reductions
