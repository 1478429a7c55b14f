// Pieces of rows that a thread has computed in the sweep under way, kept for the other rows that
// need the same values. See compiler/loops/remember.cpp.
#pragma once

#include <stdint.h>

namespace tessel::kernel {

struct Memo {
  struct Entry {
    int64_t value;  // Which of the program's remembered values this is.
    int64_t first;  // Its row-major position, in the dimensions that the value follows.
    int64_t count;
    int64_t generation;
    char* elements;
  };
  static constexpr int kEntryBits = 13, kAlignment = 64;

  /// Starts a new generation, with room for at least so many bytes.
  void (*renew)(Memo*, int64_t bytes);
  Entry* entries = nullptr;  // A hash table, in which the newer of two that collide stays.
  char *free = nullptr, *end = nullptr;
  int64_t generation = 0;

  void forget() { free = end; }

  /// Must precede the calls of `recall` whose results are in use together.
  template <class... T>
  void make_room(int64_t count) {
    const int64_t bytes = (bytes_for<T>(count) + ...);
    if (__builtin_expect(end - free <= bytes, false)) renew(this, bytes);
  }

  /// `compute(T*)` is called unless these elements are at hand.
  template <class T, class Compute>
  const T* recall(int64_t value, int64_t first, int64_t count, const Compute& compute) {
    Entry& entry = entries[(uint64_t(first) + value) * 0x9E3779B97F4A7C15 >> (64 - kEntryBits)];
    const bool is_known = entry.generation == generation && entry.first == first &&
                          entry.value == value && entry.count == count;
    if (__builtin_expect(!is_known, false)) {
      entry = {value, first, count, generation, free};
      free += bytes_for<T>(count);
      compute((T*)entry.elements);
    }
    return (const T*)entry.elements;
  }

 private:
  template <class T>
  static int64_t bytes_for(int64_t count) {
    return (count * int64_t(sizeof(T)) + kAlignment - 1) & -kAlignment;
  }
};

}  // namespace tessel::kernel
