#include "data/sparse/filing/formats.h"

#include <algorithm>
#include <array>
#include <numeric>

#include "base/errors.h"
#include "base/radix_sort.h"

namespace tessel::sparse {

static_assert(kLongLine <= 128, "the loops rely on the top bit of a group's lengths");

void Formats::sort(std::span<const Line> lines) {
  banded.clear();
  grouped.clear();
  singles.clear();
  points.clear();
  for (std::size_t i = 0; i < lines.size();) {
    if (starts_a_band(lines.subspan(i))) {
      for (int k = 0; k < kLanes; ++k) banded.push_back(lines[i++]);
    } else if (const Line& line = lines[i++]; line.size < kShortLine) {
      for (std::size_t k = 0; k < line.size; ++k) points.push_back({line.major, 1, line.begin + k});
    } else {
      (line.size < kLongLine ? grouped : singles).push_back(line);
    }
  }
  put_longest_first();
  deal_points();
  if (order_ == LineOrder::by_length)
    radix_sort(singles, [](const Line& line) { return (line.size - 1) / kLanes; });
  measure(lines);
}

bool Formats::is_dense(const Line& line) const {
  const std::uint32_t* minors = minors_ + line.begin;
  for (std::uint32_t i = 1; i < line.size; ++i)
    if (minors[i] != minors[0] + i) return false;
  return true;
}

bool Formats::starts_a_band(std::span<const Line> lines) const {
  if (lines.size() < kLanes || lines[kLanes - 1].major != lines[0].major + kLanes - 1) return false;
  const std::uint32_t* first = minors_ + lines[0].begin;
  for (std::uint32_t k = 1; k < kLanes; ++k) {
    const auto shifted = [k](std::uint32_t a, std::uint32_t b) { return b == a + k; };
    if (lines[k].size != lines[0].size || lines[k].major != lines[0].major + k ||
        !std::equal(first, first + lines[0].size, minors_ + lines[k].begin, shifted))
      return false;
  }
  return true;
}

void Formats::put_longest_first() {
  std::array<std::size_t, kLongLine> next{};
  for (const Line& line : grouped) ++next[line.size];
  std::exclusive_scan(next.rbegin(), next.rend(), next.rbegin(), std::size_t{0});
  spare_ = grouped;
  for (const Line& line : spare_) grouped[next[line.size]++] = line;
}

/// Neighbours often share a major or a minor. This puts them 8 apart, so that one's sum is ready
/// when the next wants it.
void Formats::deal_points() {
  spare_ = points;
  const std::size_t steps = points.size() / kLanes;
  for (std::size_t step = 0; step < steps; ++step)
    for (std::size_t k = 0; k < kLanes; ++k) points[step * kLanes + k] = spare_[k * steps + step];
}

void Formats::measure(std::span<const Line> lines) {
  panel = {};
  if (lines.empty()) return;
  std::uint32_t low = UINT32_MAX, high = 0;
  for (const Line& line : lines) {
    for (const std::uint32_t minor : std::span(minors_ + line.begin, line.size)) {
      low = std::min(low, minor);
      high = std::max(high, minor);
    }
  }
  const auto [first, last] = std::ranges::minmax(lines, {}, &Line::major);
  TESSEL_CHECK(last.major - first.major <= UINT16_MAX, "a panel's majors are far apart");
  panel = {.bands = std::uint32_t(banded.size() / kLanes),
           .groups = std::uint32_t((grouped.size() + kLanes - 1) / kLanes),
           .singles = std::uint32_t(singles.size()),
           .points = std::uint32_t(points.size()),
           .first_major = first.major,
           .first_minor = low,
           .wide = high - low > UINT16_MAX};
}

}  // namespace tessel::sparse
