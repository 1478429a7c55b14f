#include "data/sparse/products/pruning.h"

#include <algorithm>
#include <cstring>
#include <utility>

#include "base/copying.h"
#include "base/errors.h"
#include "base/rounding.h"
#include "base/thresholds.h"

namespace tessel::sparse {
namespace {

using kernel::CsrLine, kernel::DiaBand, kernel::kLanes, kernel::SellSlice;

/// Where one line's nonzeros lie in a panel.
struct StoredLine {
  std::uint32_t major = 0, length = 0;
  std::size_t minor = 0, value = 0;  // The places of the first.
  std::uint32_t minor_step = 1, value_step = 1;
  std::uint32_t shift = 0;  // Added to each minor, in a band.

  StoredLine nonzero(std::size_t i) const {
    return {major, 1, minor + i * minor_step, value + i * value_step, 1, 1, shift};
  }
};

/// Calls `visit(format, line)` in the order of storage.
void for_each_line(const Panel& panel, auto visit) {
  const kernel::PanelReader<char, char> heads(panel);
  std::size_t minor = 0, value = 0;
  const auto advance = [&](std::size_t minors, std::size_t values) {
    minor += minors;
    value += values;
  };
  for (const CsrLine& line : std::span(heads.lines, panel.lines)) {
    TESSEL_CHECK(line.paired_steps == 0,
                 "only displaced rows have pairs, and those are not pruned");
    visit(kCsr, StoredLine{line.major, line.length, minor, value});
    advance(line.length, line.length);
  }
  for (const DiaBand& band : std::span(heads.bands, panel.bands)) {
    for (std::uint32_t k = 0; k < kLanes; ++k)
      visit(kDia, StoredLine{band.major + k, band.length, minor, value + k, 1, kLanes, k});
    advance(band.length, std::size_t{band.length} * kLanes);
  }
  for (const SellSlice& slice : std::span(heads.slices, panel.slices)) {
    for (std::uint32_t k = 0; k < kLanes; ++k)
      visit(kSell, StoredLine{slice.majors[k], slice.length, minor + k, value + k, kLanes, kLanes});
    advance(std::size_t{slice.length} * kLanes, std::size_t{slice.length} * kLanes);
  }
  for (const CsrLine& run : std::span(heads.runs, panel.runs)) {
    visit(kDense, StoredLine{run.major, run.length, minor, value});
    advance(1, run.length);
  }
  for (const std::uint16_t major : std::span(heads.points, panel.points)) {
    visit(kCoo, StoredLine{major, 1, minor, value});
    advance(1, 1);
  }
}

std::size_t count_nonzeros(std::span<const Panel> panels) {
  std::size_t count = 0;
  for (const Panel& panel : panels)
    for_each_line(panel, [&](PanelFormat, const StoredLine& line) { count += line.length; });
  return count;
}

/// DIA, SELL and COO all add a line's terms one after another, and in that order of formats. So the
/// lines of bands can join slices, and what sticks out of those can be the first points.
std::vector<StoredLine> cut_to_slices(std::vector<StoredLine>& lines) {
  std::ranges::stable_sort(lines, std::greater(), &StoredLine::length);
  const std::size_t sliced = lines.size() / kLanes * kLanes;
  std::vector<StoredLine> points;
  for (std::size_t first = 0; first < lines.size(); first += kLanes) {
    const auto abreast =
        std::span(lines).subspan(first).first(std::min<std::size_t>(kLanes, lines.size() - first));
    const std::uint32_t length = first < sliced ? abreast.back().length : 0;
    for (std::uint32_t step = length; step < abreast.front().length; ++step)
      for (const StoredLine& line : abreast)
        if (step < line.length) points.push_back(line.nonzero(step));
    for (StoredLine& line : abreast) line.length = length;
  }
  lines.resize(sliced);
  return points;
}

using LinesByFormat = std::array<std::vector<StoredLine>, kFormats>;

void write_heads(const LinesByFormat& lines, char*& structure) {
  for (const StoredLine& line : lines[kCsr])
    put(structure, CsrLine{line.length, std::uint16_t(line.major)});
  for (auto first = lines[kSell].begin(); first != lines[kSell].end(); first += kLanes) {
    SellSlice slice{.length = first->length};
    for (int k = 0; k < kLanes; ++k) slice.majors[k] = std::uint16_t(first[k].major);
    put(structure, slice);
  }
  for (const StoredLine& run : lines[kDense])
    put(structure, CsrLine{run.length, std::uint16_t(run.major)});
  for (const StoredLine& point : lines[kCoo]) put(structure, std::uint16_t(point.major));
  if (lines[kCoo].size() % 2 != 0) put(structure, std::uint16_t{0});
}

/// Calls `visit(nonzero, whether its minor is stored)`.
void in_storage_order(const LinesByFormat& lines, auto visit) {
  for (const StoredLine& line : lines[kCsr])
    for (std::size_t i = 0; i < line.length; ++i) visit(line.nonzero(i), true);
  for (auto first = lines[kSell].begin(); first != lines[kSell].end(); first += kLanes)
    for (std::size_t i = 0; i < first->length; ++i)
      for (int k = 0; k < kLanes; ++k) visit(first[k].nonzero(i), true);
  for (const StoredLine& run : lines[kDense])
    for (std::size_t i = 0; i < run.length; ++i) visit(run.nonzero(i), i == 0);
  for (const StoredLine& point : lines[kCoo]) visit(point, true);
}

/// A bit for each bool, and how many are true. Multiplying gathers eight of them at once.
std::pair<std::vector<std::uint8_t>, std::size_t> packed(std::span<const bool> flags) {
  constexpr std::uint64_t kGathers = 0x0102040810204080, kAdds = 0x0101010101010101;
  std::vector<std::uint8_t> bits(flags.size() / 8 + 1);
  std::uint8_t* next = bits.data();
  std::size_t count = 0;
  const auto take = [&](std::size_t size) {
    std::uint64_t eight = 0;
    std::memcpy(&eight, flags.data(), size);
    *next++ = std::uint8_t(eight * kGathers >> 56);
    count += eight * kAdds >> 56;
  };
  for (; flags.size() >= 8; flags = flags.subspan(8)) take(8);
  take(flags.size());
  return {std::move(bits), count};
}

}  // namespace

PrunedPanels::PrunedPanels(std::span<const Panel> panels, std::size_t element_bytes,
                           const bool* wanted) {
  for (const Panel& panel : panels) {
    if (panel.wide)
      add<std::uint32_t>(panel, element_bytes, wanted);
    else
      add<std::uint16_t>(panel, element_bytes, wanted);
  }
}

template <class Index>
void PrunedPanels::add(const Panel& panel, std::size_t element_bytes, const bool* wanted) {
  LinesByFormat lines;
  std::size_t count = 0;
  for_each_line(panel, [&](PanelFormat format, const StoredLine& line) {
    if (!wanted[panel.first_major + line.major]) return;
    lines[format == kDia ? kSell : format].push_back(line);
    count += line.length;
  });
  if (count == 0) return;
  nonzeros_ += count;
  const std::vector<StoredLine> ends = cut_to_slices(lines[kSell]);
  lines[kCoo].insert(lines[kCoo].begin(), ends.begin(), ends.end());

  const std::size_t value_bytes = round_up(count * element_bytes, alignof(CsrLine));
  const std::size_t structure_bytes =
      (lines[kCsr].size() + lines[kDense].size()) * sizeof(CsrLine) +
      lines[kSell].size() / kLanes * sizeof(SellSlice) +
      (lines[kCoo].size() + 1) * sizeof(std::uint16_t) + count * sizeof(Index);
  char* values = memory_.emplace_back(value_bytes + structure_bytes, Contents::anything).data();
  char* structure = values + value_bytes;
  Panel& copy = panels_.emplace_back(panel);
  copy.structure = structure;
  copy.values = values;
  copy.lines = lines[kCsr].size();
  copy.bands = 0;
  copy.slices = lines[kSell].size() / kLanes;
  copy.runs = lines[kDense].size();
  copy.points = lines[kCoo].size();

  write_heads(lines, structure);
  const kernel::PanelReader<Index, char> from(panel);
  with_size(element_bytes, [&](auto bytes) {
    in_storage_order(lines, [&](const StoredLine& at, bool has_minor) {
      if (has_minor) put(structure, Index(from.minors[at.minor] + at.shift));
      std::memcpy(std::exchange(values, values + bytes), from.values + at.value * bytes, bytes);
    });
  });
}

void PrunedPanels::flatten(Flat& flat) const {
  flat(panels_);
  for (const Buffer& buffer : memory_) add_buffer(flat, buffer);
}

std::span<const Panel> Pruning::Known::use_copy() {
  seal.use("a copy of some rows of a matrix", [this](Flat& flat) {
    flat(bits);
    copy->flatten(flat);
  });
  return copy->all();
}

std::span<const Panel> Pruning::panels_for(std::span<const Panel> whole, std::size_t element_bytes,
                                           std::span<const bool> wanted) {
  // To copy a row costs about as much as to multiply by this many.
  const std::size_t kRowsPerCopy = threshold<std::size_t>(16, 2);
  constexpr std::size_t kMostMasks = 64;
  constexpr int kMostMisses = 4 * kMostMasks;
  passing_.reset();
  auto [bits, count] = packed(wanted);
  if (count == 0) return {};
  if (3 * count > 2 * wanted.size()) return whole;

  if (++misses_ > kMostMisses) *this = {};
  const auto known = std::ranges::find(known_, bits, &Known::bits);
  if (known == known_.end()) {
    if (known_.size() < kMostMasks) known_.push_back({std::move(bits)});
  } else if (known->copy) {
    misses_ = 0;
    return known->use_copy();
  } else if (!is_full_) {
    PrunedPanels copy(whole, element_bytes, wanted.data());
    kept_nonzeros_ += copy.nonzeros();
    is_full_ = kept_nonzeros_ > count_nonzeros(whole);
    if (is_full_) return passing_.emplace(std::move(copy)).all();
    known->copy = std::move(copy);
    return known->use_copy();
  }
  if (kRowsPerCopy * count > wanted.size()) return whole;
  return passing_.emplace(whole, element_bytes, wanted.data()).all();
}

}  // namespace tessel::sparse
