// Calling an extern function that gives a row of a sparse array:
//
//   int64_t f(its arguments, int64_t* positions, T* values, int64_t room)
//
// It returns how many entries the row has, and stores no more of them than there is room for. If
// that was too little, it is called again.
#pragma once

#include "base/kernel/abi.h"

namespace tessel::kernel {

/// One block from malloc: this, then the positions, then the values.
struct Row {
  int64_t count;

  int64_t* positions() { return &count + 1; }
  char* values() { return (char*)(positions() + count); }
};

constexpr int64_t kMostRowEntries = int64_t(1) << 31;

/// `call` takes those last three arguments. Gives null, and the `count` to complain of, if that is
/// negative or too large, or grew when the function was called again. `room` remembers the longest
/// row, so that few are traced twice.
template <class Call>
inline Row* collect_row(int64_t& room, int64_t& count, int64_t value_bytes, const Call& call) {
  const auto bytes = [&](int64_t entries) { return sizeof(Row) + entries * (8 + value_bytes); };
  if (room == 0) room = 1024;
  for (int attempt = 0; attempt < 2; ++attempt) {
    Row* row = (Row*)__builtin_malloc(bytes(room));
    if (!row) return nullptr;
    row->count = room;
    char* const values = row->values();
    count = call(row->positions(), values, room);
    if (count >= 0 && count <= room) {
      row->count = count;
      __builtin_memmove(row->values(), values, count * value_bytes);
      return (Row*)__builtin_realloc(row, bytes(count));
    }
    __builtin_free(row);
    if (count < 0 || count >= kMostRowEntries) return nullptr;
    room = count + count / 4;
  }
  return nullptr;
}

}  // namespace tessel::kernel
