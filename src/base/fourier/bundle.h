// Moves lines between an array and vectors that hold one line in each lane.
#pragma once

#include <algorithm>
#include <array>
#include <cstring>
#include <utility>

#include "base/fourier/transform.h"

namespace tessel::fourier {

/// One side of as many lines as `V` has lanes. A line is a run of floats, `kParts` to an element.
/// If there are fewer lines, the last fills the spare lanes too.
template <class T, class V, int kParts>
class Bundle {
 public:
  template <class Byte>
  Bundle(std::span<const Line> lines, Byte* Line::*side, std::int64_t step) : step_(step) {
    for (int lane = 0; lane < kLanes; ++lane) {
      starts_[lane] = const_cast<char*>(lines[std::min<int>(lane, lines.size() - 1)].*side);
      are_adjacent_ &= starts_[lane] == starts_[0] + lane * kElementBytes;
    }
  }

  /// `first` and `count` are in floats, and cover whole elements.
  void read(std::int64_t first, std::int64_t count, V* to) const { move<true>(first, count, to); }
  void write(std::int64_t first, std::int64_t count, V* from) const {
    move<false>(first, count, from);
  }

 private:
  static constexpr int kLanes = sizeof(V) / sizeof(T);
  static constexpr std::int64_t kElementBytes = kParts * sizeof(T);

  char* at(int lane, std::int64_t position) const {
    return starts_[lane] + position / kParts * step_ + position % kParts * sizeof(T);
  }

  template <bool kReads>
  static void copy(char* array, void* own, std::size_t bytes) {
    kReads ? std::memcpy(own, array, bytes) : std::memcpy(array, own, bytes);
  }

  template <bool kReads>
  void move(std::int64_t first, std::int64_t count, V* vectors) const {
    std::int64_t done = 0;
    if constexpr (kLanes > 1) {
      if (step_ == kElementBytes) {
        for (; done + kLanes <= count; done += kLanes)
          move_square<kReads>(first + done, vectors + done);
      } else if (are_adjacent_) {
        for (; done < count; done += kParts) move_row<kReads>(first + done, vectors + done);
      }
    }
    for (; done < count; ++done)
      for (int lane = 0; lane < kLanes; ++lane)
        copy<kReads>(at(lane, first + done), reinterpret_cast<T*>(vectors + done) + lane,
                     sizeof(T));
  }

  /// Each line lies in one piece, so a vector from each makes a square to transpose.
  template <bool kReads>
  void move_square(std::int64_t first, V* vectors) const {
    // The processor does not foresee lines shorter than a page. The next bundle most likely
    // follows.
    const std::ptrdiff_t apart = starts_[1] - starts_[0];
    for (int i = 0; apart <= 4096 && first * sizeof(T) % 64 == 0 && i < kLanes; ++i)
      __builtin_prefetch(starts_[i] + kLanes * apart + first * sizeof(T), !kReads, 2);
    V square[kLanes];
#pragma GCC unroll 16
    for (int i = 0; i < kLanes; ++i)
      std::memcpy(&square[i], kReads ? (void*)(starts_[i] + first * sizeof(T)) : vectors + i,
                  sizeof(V));
    transpose<kLanes / 2>(square, std::make_integer_sequence<int, kLanes>());
#pragma GCC unroll 16
    for (int i = 0; i < kLanes; ++i)
      std::memcpy(kReads ? (void*)(vectors + i) : starts_[i] + first * sizeof(T), &square[i],
                  sizeof(V));
  }

  /// Swaps the blocks of this size that lie off the diagonal, and then those of half the size.
  template <int kSize, int... kLane>
  static void transpose(V (&square)[kLanes], std::integer_sequence<int, kLane...> lanes) {
#pragma GCC unroll 16
    for (int i = 0; i < kLanes; ++i) {
      if (i & kSize) continue;
      const V a = square[i], b = square[i + kSize];
      square[i] =
          __builtin_shufflevector(a, b, (kLane & kSize ? kLanes + kLane - kSize : kLane)...);
      square[i + kSize] =
          __builtin_shufflevector(a, b, (kLane & kSize ? kLanes + kLane : kLane + kSize)...);
    }
    if constexpr (kSize > 1) transpose<kSize / 2>(square, lanes);
  }

  /// The lines are neighbouring columns, so one element of each lies in one piece.
  template <bool kReads>
  void move_row(std::int64_t first, V* vectors) const {
    constexpr int kRowsAhead = 8;
    char* const row = at(0, first);
    for (std::size_t byte = 0; byte < kParts * sizeof(V); byte += 64)
      __builtin_prefetch(row + kRowsAhead * step_ + byte, !kReads);
    if constexpr (kParts == 1) {
      copy<kReads>(row, vectors, sizeof(V));
    } else {
      move_pairs<kReads>(row, vectors, std::make_integer_sequence<int, kLanes>());
    }
  }

  template <bool kReads, int... kLane>
  static void move_pairs(char* row, V* parts, std::integer_sequence<int, kLane...>) {
    V low, high;
    if constexpr (!kReads) {
      low = __builtin_shufflevector(parts[0], parts[1], (kLane / 2 + kLane % 2 * kLanes)...);
      high = __builtin_shufflevector(parts[0], parts[1],
                                     ((kLanes + kLane) / 2 + kLane % 2 * kLanes)...);
    }
    copy<kReads>(row, &low, sizeof(V));
    copy<kReads>(row + sizeof(V), &high, sizeof(V));
    if constexpr (kReads) {
      parts[0] = __builtin_shufflevector(low, high, (2 * kLane)...);
      parts[1] = __builtin_shufflevector(low, high, (2 * kLane + 1)...);
    }
  }

  std::array<char*, kLanes> starts_;
  std::int64_t step_;
  bool are_adjacent_ = true;
};

}  // namespace tessel::fourier
