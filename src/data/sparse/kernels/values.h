// The ways in which a run of values can be stored. Each is read from its current place on.
#pragma once

#include "data/sparse/kernels/kernels.h"

namespace tessel::sparse {
namespace {

/// The hardware's own prefetching falls behind among so many gathers.
[[gnu::always_inline]] inline void prefetch_ahead(const void* stream) {
  __builtin_prefetch(static_cast<const char*>(stream) + 2048);
}

template <class Lanes>
struct Plain {
  using Real = typename Lanes::Real;
  static constexpr bool kMayBeCoded = true;
  const Real* next;

  explicit Plain(const char* bytes) : next(reinterpret_cast<const Real*>(bytes)) {}
  Real operator[](size_t i) const { return next[i]; }
  Lanes load(size_t first = 0, int count = kLanes) const {
    return Lanes::load(next + first, count);
  }
  void skip(size_t count) { next += count; }
  [[gnu::always_inline]] void prefetch(size_t first = 0) const { prefetch_ahead(next + first); }
};

/// Not stored at all.
template <class Lanes>
struct Ones {
  using Real = typename Lanes::Real;
  static constexpr bool kMayBeCoded = false;

  explicit Ones(const char*) {}
  Real operator[](size_t) const { return 1; }
  Lanes load(size_t = 0, int = kLanes) const { return Lanes::all(1); }
  void skip(size_t) {}
  void prefetch(size_t = 0) const {}
};

/// Those of a coded single, read 8 at a time.
template <class Lanes>
struct Coded {
  using Real = typename Lanes::Real;
  typename Lanes::Dictionary dictionary;
  const char* codes;

  /// Moves `values` past the whole line.
  Coded(Plain<Lanes>& values, const Single& single)
      : dictionary(values.next, single.dictionary),
        codes(reinterpret_cast<const char*>(values.next + single.dictionary)) {
    values.skip(single.dictionary + code_room(single.length, sizeof(Real)));
  }
  Lanes load(size_t = 0, int count = kLanes) const {
    uint32_t eight;
    __builtin_memcpy(&eight, codes, sizeof eight);
    return dictionary.look_up(eight, count);
  }
  void skip(size_t) { codes += sizeof(uint32_t); }
  [[gnu::always_inline]] void prefetch() const {}
};

}  // namespace
}  // namespace tessel::sparse
