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
    for (std::int64_t bin = 0; bin < bins_->count(); ++bin) {
      bins_->find_stretches(bin, stretches_);
      const std::size_t keys = stretches_.back().offset + stretches_.back().count,
                        bytes = identity_.size();
      const std::size_t enough = 1 + keys * bytes / (bytes + kListingBytes);
      list_changed(enough);
      if (changed_.empty()) continue;
      pieces.push_back(changed_.size() < enough ? listed_piece(arena)
                                                : dense_piece(operation, keys, arena));
      pieces.back().label.bin = bin;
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

  /// Lists the keys of the stretches whose states are not the identity, but stops soon after it
  /// has `enough`.
  void list_changed(std::size_t enough) {
    changed_.clear();
    with_size(identity_.size(), [&](auto bytes) {
      const char *states = states_.data(), *identity = identity_.data();
      for (const auto [first, count, offset] : stretches_) {
        for (std::int64_t group = first / kGroup; group * kGroup < first + count; ++group) {
          if (!touched_[group]) continue;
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
    gather(states, states_.data(), changed_.data(), count, identity_.size());
    return {{.count = static_cast<std::int32_t>(count)}, offsets, states};
  }

  Piece dense_piece(const Operation& operation, std::size_t keys, Arena& arena) {
    const std::size_t bytes = identity_.size();
    char* packed = stretches_.size() > 1 ? arena.make<char>(keys * bytes) : nullptr;
    for (const auto [first, count, offset] : stretches_) {
      for (std::int64_t group = first / kGroup; group * kGroup < first + count; ++group)
        if (!touched_[group]) set_up(operation, group);
      if (packed)
        std::memcpy(packed + offset * bytes, states_.data() + first * bytes, count * bytes);
    }
    return {{.first = 0, .count = static_cast<std::int32_t>(keys)},
            nullptr,
            packed ? packed : states_.data() + stretches_.front().first_key * bytes};
  }

  const Bins* bins_ = nullptr;
  std::vector<char> touched_;  // For each group.
  std::int64_t untouched_ = 0;
  std::vector<char> identity_;
  std::vector<Bins::Stretch> stretches_;  // Of the bin being cut,
  std::vector<std::int64_t> changed_;     // and its keys that matter.
  arrays::Buffer states_;
};

}  // namespace

std::unique_ptr<Table> make_direct_table() { return std::make_unique<DirectTable>(); }

}  // namespace tessel::reductions
