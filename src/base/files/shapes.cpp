#include "base/files/shapes.h"

#include <fmt/format.h>

#include <algorithm>
#include <limits>

#include "base/files/elements.h"
#include "base/files/entry_batch.h"

namespace tessel::files {

int Declared::row_rank() const {
  return factors.size() > 1 ? factors[0] : std::min<int>(1, shape.size());
}
std::int64_t Declared::rows() const { return volume(std::span(shape).first(row_rank())); }
std::int64_t Declared::columns() const { return volume(std::span(shape).subspan(row_rank())); }

std::int64_t volume(std::span<const std::int64_t> shape) {
  if (std::ranges::count(shape, 0)) return 0;
  std::int64_t product = 1;
  for (const std::int64_t extent : shape)
    if (__builtin_mul_overflow(product, extent, &product))
      return std::numeric_limits<std::int64_t>::max();
  return product;
}

Shape packed_strides(std::span<const std::int64_t> shape, std::int64_t item_size,
                     bool is_column_major) {
  Shape strides(shape.size());  // Those of an empty array could overflow.
  for (std::size_t d = 0; d < shape.size() && volume(shape) > 0 && item_size > 0; ++d)
    strides[d] = item_size * volume(is_column_major ? shape.first(d) : shape.subspan(d + 1));
  return strides;
}

std::vector<Box> boxes_of_run(const Shape& shape, std::int64_t first, std::int64_t count) {
  if (shape.empty()) return std::vector<Box>(count);
  const Shape strides = packed_strides(shape);
  std::vector<Box> boxes;
  while (count > 0) {
    std::size_t widest = 0;  // The first dimension of which a whole step fits here.
    while (first % strides[widest] != 0 || count < strides[widest]) ++widest;
    Box box{Shape(shape.size()), shape};
    for (std::size_t d = 0; d <= widest; ++d) {
      box.begin[d] = first / strides[d] % shape[d];
      box.count[d] = d < widest ? 1 : std::min(count / strides[d], shape[d] - box.begin[d]);
    }
    first += box.count[widest] * strides[widest];
    count -= box.count[widest] * strides[widest];
    boxes.push_back(std::move(box));
  }
  return boxes;
}

void visit_nonzeros(const Declared& array, std::int64_t first, std::int64_t count,
                    const std::byte* elements, NegativeZeros negative, const EntryVisitor& visit) {
  if (count == 0) return;
  const std::int64_t columns = array.columns();
  const ZeroTest is_zero(array.element, negative);
  const std::size_t bytes = size_of(array.element);
  EntryBatch batch(array.element, count);
  for (std::int64_t i = 0; i < count; ++i) {
    if (is_zero(elements + i * bytes)) continue;
    batch.add((first + i) / columns, (first + i) % columns, elements + i * bytes);
    if (batch.full()) batch.flush(visit);
  }
  batch.flush(visit);
}

void EntryCounts::add(const Type& element, const Entries& entries) {
  const ZeroTest is_zero(element);
  const std::size_t bytes = size_of(element);
  std::int64_t zeros = 0;
  for (std::size_t i = 0; i < entries.size(); ++i)
    zeros += is_zero(entries.values + i * bytes) ? 1 : 0;
  negative_zeros += zeros;
  nonzeros += std::ssize(entries.rows) - zeros;
}

EntryVisitor sifting(const Type& element, NegativeZeros negative, const EntryVisitor& visit) {
  if (negative == NegativeZeros::kept) return visit;
  return [&element, &visit](const Entries& entries) {
    EntryCounts counts;
    counts.add(element, entries);
    if (counts.negative_zeros == 0) return visit(entries);
    EntryBatch batch(element, std::ssize(entries.rows), NegativeZeros::dropped);
    for (std::size_t i = 0; i < entries.size(); ++i) {
      batch.add(entries.rows[i], entries.columns[i], entries.values + i * batch.value_bytes);
      if (batch.full()) batch.flush(visit);
    }
    batch.flush(visit);
  };
}

std::string to_string(const Shape& shape) {
  return fmt::format("({}{})", fmt::join(shape, ", "), shape.size() == 1 ? "," : "");
}

}  // namespace tessel::files
