#pragma once

#include <algorithm>
#include <cstring>
#include <utility>

#include "base/files/elements.h"
#include "base/files/shapes.h"

namespace tessel::files {

/// Room for entries on their way to a visitor.
struct EntryBatch {
  /// With f64 values this is 200 kB, which stays in the L2 cache.
  static constexpr std::int64_t kMost = 8192;

  explicit EntryBatch(const Type& type, std::int64_t most = kMost,
                      NegativeZeros negative = NegativeZeros::kept)
      : value_bytes(size_of(type)),
        rows(std::min(most, kMost)),
        columns(rows.size()),
        values(rows.size() * value_bytes),
        is_zero(type, negative) {}

  bool full() const { return size == rows.size(); }

  void add(std::int64_t row, std::int64_t column, const std::byte* value) {
    rows[size] = row;
    columns[size] = column;
    std::memmove(&values[size++ * value_bytes], value, value_bytes);
  }

  /// Visits the entries that are not zero, and empties the batch.
  void flush(const EntryVisitor& visit) {
    const std::size_t count = std::exchange(size, 0);
    std::size_t kept = 0;
    while (kept < count && !is_zero(&values[kept * value_bytes])) ++kept;
    size = kept;
    for (std::size_t i = kept; i < count; ++i)
      if (!is_zero(&values[i * value_bytes])) add(rows[i], columns[i], &values[i * value_bytes]);
    kept = std::exchange(size, 0);
    if (kept) visit({{rows.data(), kept}, {columns.data(), kept}, values.data()});
  }

  std::size_t value_bytes, size = 0;
  std::vector<std::int64_t> rows, columns;
  Bytes values;
  ZeroTest is_zero;
};

}  // namespace tessel::files
