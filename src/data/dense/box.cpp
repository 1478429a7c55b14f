#include "data/dense/box.h"

#include <span>

#include "base/kernel/ranges.h"

#include <fmt/format.h>

#include <cstring>

#include "base/types/values.h"

namespace tessel::dense {

bool Box::contains(const Box& other) const {
  if (other.empty()) return true;
  for (int d = 0; d < rank; ++d)
    if (other.low[d] < low[d] || other.high[d] > high[d]) return false;
  return true;
}

Box intersection(const Box& a, const Box& b) {
  Box both{a.rank};
  for (int d = 0; d < a.rank; ++d) {
    both.low[d] = std::max(a.low[d], b.low[d]);
    both.high[d] = std::max(both.low[d], std::min(a.high[d], b.high[d]));
  }
  return both;
}

bool overlap(const Box& a, const Box& b) {
  for (int d = 0; d < a.rank; ++d)
    if (std::max(a.low[d], b.low[d]) >= std::min(a.high[d], b.high[d])) return false;
  return true;
}

Box hull(const Box& a, const Box& b) {
  if (a.empty()) return b;
  if (b.empty()) return a;
  Box either{a.rank};
  for (int d = 0; d < a.rank; ++d) {
    either.low[d] = std::min(a.low[d], b.low[d]);
    either.high[d] = std::max(a.high[d], b.high[d]);
  }
  return either;
}

Box grown(const Box& box, const Point& below, const Point& above) {
  if (box.empty()) return box;
  Box larger = box;
  for (int d = 0; d < box.rank; ++d) {
    larger.low[d] -= below[d];
    larger.high[d] += above[d];
  }
  return larger;
}

Region Region::at(const void* ranges, int rank) {
  Region region{rank};
  std::memcpy(region.ranges.data(), ranges, rank * sizeof(kernel::Range));
  for (kernel::Range& range : std::span(region.ranges).first(rank))
    if (range.count < 2) range.stride = 1;
  return region;
}

bool Region::operator==(const Region& other) const {
  return std::ranges::equal(std::span(ranges).first(rank),
                            std::span(other.ranges).first(other.rank), kernel::range_equal);
}

Region Region::of(std::initializer_list<std::int64_t> extents) {
  Region region;
  for (std::int64_t extent : extents) region.ranges[region.rank++] = {0, extent, 1};
  return region;
}

Box Region::box() const {
  Box box{rank};
  for (int d = 0; d < rank; ++d) box.high[d] = ranges[d].count;
  return box;
}

Region Region::factor(int first, int count) const { return at(ranges.data() + first, count); }

Point Region::index_at(const Point& position) const {
  Point index{};
  for (int d = 0; d < rank; ++d) index[d] = ranges[d].first + position[d] * ranges[d].stride;
  return index;
}

std::optional<std::int64_t> checked_size(const Region& region) {
  if (region.box().empty()) return 0;
  std::int64_t size = 1;
  for (int d = 0; d < region.rank; ++d)
    if (__builtin_mul_overflow(size, region.ranges[d].count, &size)) return std::nullopt;
  return size;
}

std::string to_string(const Region& region) {
  return format_value(Type::region(region.rank),
                      reinterpret_cast<const std::byte*>(region.ranges.data()));
}

std::string to_string(const Point& index, int rank) {
  if (rank == 1) return std::to_string(index[0]);
  return fmt::format("({})", fmt::join(index.begin(), index.begin() + rank, ", "));
}

}  // namespace tessel::dense
