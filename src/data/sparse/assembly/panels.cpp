#include "data/sparse/assembly/panels.h"

#include <algorithm>
#include <cstring>
#include <utility>

#include "base/copying.h"
#include "base/errors.h"
#include "base/radix_sort.h"

namespace tessel::sparse {
namespace {

using kernel::CsrLine, kernel::DiaBand, kernel::kLanes, kernel::SellSlice;

/// A line this long keeps a processor busy by itself, and a run of consecutive minors this long is
/// worth a line of its own.
constexpr std::uint32_t kLongLine = 24, kLongRun = 16;

/// One panel's lines, sorted into formats. It is used again for each panel.
class Formats {
 public:
  Formats(const Nonzeros& nonzeros, bool has_pairs)
      : minors_(nonzeros.minors.data()), has_pairs_(has_pairs) {}

  void sort(std::span<const Line> lines) {
    for (std::vector<Line>& format : in_format) format.clear();
    for (std::size_t i = 0; i < lines.size();) {
      if (starts_a_band(lines.subspan(i))) {
        for (int k = 0; k < kLanes; ++k) dia.push_back(lines[i++]);
      } else if (const Line& line = lines[i++]; line.size >= kLongLine) {
        add_long(line);
      } else {
        by_length_[line.size].push_back(line);
      }
    }
    make_slices();
    deal_points();
    // Then the end of each loop can be predicted.
    radix_sort(csr, [](const Line& line) { return line.size; });
    if (has_pairs_) radix_sort(csr, [&](const Line& line) { return paired_steps(line); });
    measure(lines);
  }

  /// Of a long line.
  std::uint16_t paired_steps(const Line& line) const {
    const std::uint32_t* const minors = minors_ + line.begin;
    std::uint32_t paired = 0;
    while (has_pairs_ && paired + 1 < line.size && minors[paired + 1] == minors[paired] + 1)
      paired += 2;
    return std::uint16_t(std::min<std::uint32_t>(paired / kLanes, UINT16_MAX));
  }

  Panel panel;  // Without its pointers.
  std::array<std::vector<Line>, kFormats> in_format;
  std::vector<Line>&dia = in_format[kDia], &sell = in_format[kSell], &csr = in_format[kCsr],
  &dense = in_format[kDense], &coo = in_format[kCoo];

 private:
  bool starts_a_band(std::span<const Line> lines) const {
    if (lines.size() < kLanes || lines[kLanes - 1].major != lines[0].major + kLanes - 1)
      return false;
    const std::uint32_t* first = minors_ + lines[0].begin;
    for (std::uint32_t k = 1; k < kLanes; ++k) {
      const auto shifted = [k](std::uint32_t a, std::uint32_t b) { return b == a + k; };
      if (lines[k].size != lines[0].size || lines[k].major != lines[0].major + k ||
          !std::equal(first, first + lines[0].size, minors_ + lines[k].begin, shifted))
        return false;
    }
    return true;
  }

  void add_long(const Line& line) {
    const std::uint32_t* minors = minors_ + line.begin;
    std::uint32_t runs = 1;
    for (std::uint32_t i = 1; i < line.size; ++i) runs += minors[i] != minors[i - 1] + 1;
    if (runs * kLongRun > line.size) return csr.push_back(line);
    for (std::uint32_t begin = 0, end = 1; begin < line.size; begin = end++) {
      while (end < line.size && minors[end] == minors[end - 1] + 1) ++end;
      dense.push_back({line.major, end - begin, line.begin + begin});
    }
  }

  /// Takes the longest first, 8 at a time. What sticks out of a slice goes to COO, so none is
  /// padded.
  void make_slices() {
    for (std::uint32_t length = kLongLine - 1; length > 1; --length) {
      sell.insert(sell.end(), by_length_[length].begin(), by_length_[length].end());
      by_length_[length].clear();
    }
    coo.swap(by_length_[1]);
    const std::size_t sliced = sell.size() / kLanes * kLanes;
    for (std::size_t i = 0; i < sell.size(); ++i) {
      const std::uint32_t length = i < sliced ? sell[i | (kLanes - 1)].size : 0;
      for (Line& line = sell[i]; line.size > length;)
        coo.push_back({line.major, 1, line.begin + --line.size});
    }
    sell.resize(sliced);
  }

  /// Neighbours often share a major or a minor. This puts them 8 apart, so that one's state is
  /// ready when the next wants it.
  void deal_points() {
    spare_ = coo;
    const std::size_t steps = coo.size() / kLanes;
    for (std::size_t step = 0; step < steps; ++step)
      for (std::size_t k = 0; k < kLanes; ++k) coo[step * kLanes + k] = spare_[k * steps + step];
  }

  void measure(std::span<const Line> lines) {
    panel = {};
    if (lines.empty()) return;
    std::uint32_t low = UINT32_MAX, high = 0;
    const auto note = [&](std::uint32_t minor) {
      low = std::min(low, minor);
      high = std::max(high, minor);
    };
    for (const std::vector<Line>* listed : {&dia, &sell, &csr, &coo})
      for (const Line& line : *listed)
        std::ranges::for_each(std::span(minors_ + line.begin, line.size), note);
    for (const Line& run : dense) note(minors_[run.begin]);  // No other is stored.
    const auto [first, last] = std::ranges::minmax(lines, {}, &Line::major);
    TESSEL_CHECK(last.major - first.major <= UINT16_MAX, "a panel's majors are far apart");
    panel = {.lines = std::uint32_t(csr.size()),
             .bands = std::uint32_t(dia.size() / kLanes),
             .slices = std::uint32_t(sell.size() / kLanes),
             .runs = std::uint32_t(dense.size()),
             .points = std::uint32_t(coo.size()),
             .first_major = first.major,
             .first_minor = low,
             .majors = last.major - first.major + 1,
             .wide = high - low > UINT16_MAX};
  }

  const std::uint32_t* minors_;
  bool has_pairs_;
  std::vector<Line> by_length_[kLongLine], spare_;
};

void write_heads(const Formats& formats, char*& structure) {
  const auto major_of = [&](const Line& line) {
    return std::uint16_t(line.major - formats.panel.first_major);
  };
  for (const Line& line : formats.csr)
    put(structure, CsrLine{line.size, major_of(line), formats.paired_steps(line)});
  for (std::size_t i = 0; i < formats.dia.size(); i += kLanes)
    put(structure, DiaBand{formats.dia[i].size, major_of(formats.dia[i])});
  for (std::size_t i = 0; i < formats.sell.size(); i += kLanes) {
    SellSlice slice{.length = formats.sell[i].size};
    for (int k = 0; k < kLanes; ++k) slice.majors[k] = major_of(formats.sell[i + k]);
    put(structure, slice);
  }
  for (const Line& line : formats.dense) put(structure, CsrLine{line.size, major_of(line)});
  for (const Line& point : formats.coo) put(structure, major_of(point));
  if (formats.coo.size() % 2 != 0) put(structure, std::uint16_t{0});
}

/// Calls `visit(first, count, indexed)` for the nonzeros in the order of storage. Only the first
/// `indexed` of each call have their minors stored.
void in_storage_order(const Formats& formats, auto visit) {
  for (const Line& line : formats.csr) {
    const std::size_t paired = std::size_t{formats.paired_steps(line)} * kLanes;
    for (std::size_t i = 0; i < paired; i += 2) visit(line.begin + i, 2, 1);
    visit(line.begin + paired, line.size - paired, line.size - paired);
  }
  for (const std::vector<Line>* abreast : {&formats.dia, &formats.sell})
    for (auto lines = abreast->begin(); lines != abreast->end(); lines += kLanes)
      for (std::size_t step = 0; step < lines->size; ++step)
        for (int k = 0; k < kLanes; ++k)
          visit(lines[k].begin + step, 1, k == 0 || abreast == &formats.sell);
  for (const Line& line : formats.dense) visit(line.begin, line.size, 1);
  for (const Line& point : formats.coo) visit(point.begin, 1, 1);
}

template <class Index>
void write_minors(const Formats& formats, const std::uint32_t* minors, char*& structure) {
  Index* next = reinterpret_cast<Index*>(structure);
  in_storage_order(formats, [&, low = formats.panel.first_minor](std::size_t first, std::size_t,
                                                                 std::size_t indexed) {
    for (std::size_t i = 0; i < indexed; ++i) *next++ = Index(minors[first + i] - low);
  });
  structure = reinterpret_cast<char*>(next);
  while (std::uintptr_t(structure) % alignof(DiaBand) != 0) put(structure, char{0});
}

void write_values(const Formats& formats, const Nonzeros& nonzeros, char* next) {
  with_size(nonzeros.element_bytes, [&, from = nonzeros.values.data()](auto bytes) {
    in_storage_order(formats, [&](std::size_t first, std::size_t count, std::size_t) {
      std::memcpy(std::exchange(next, next + count * bytes), from + first * bytes, count * bytes);
    });
  });
}

std::int64_t size_of(std::span<const Line> lines) {
  std::int64_t count = 0;
  for (const Line& line : lines) count += line.size;
  return count;
}

template <class Index>
void visit_panel(const Panel& panel, std::size_t bytes, const Panels::Visitor& visit) {
  kernel::PanelReader<Index, char> at(panel);
  const auto take = [&](std::uint32_t major, std::uint32_t minor) {
    visit(panel.first_major + major, panel.first_minor + minor,
          std::exchange(at.values, at.values + bytes));
  };
  for (const CsrLine& line : std::span(at.lines, panel.lines)) {
    const std::uint32_t paired = line.paired_steps * kLanes;
    for (std::uint32_t i = 0; i < paired; at.minors += i++ % 2)
      take(line.major, *at.minors + i % 2);
    for (std::uint32_t i = paired; i < line.length; ++i) take(line.major, *at.minors++);
  }
  for (const DiaBand& band : std::span(at.bands, panel.bands))
    for (std::uint32_t step = 0; step < band.length; ++step, ++at.minors)
      for (int k = 0; k < kLanes; ++k) take(band.major + k, *at.minors + k);
  for (const SellSlice& slice : std::span(at.slices, panel.slices))
    for (std::uint32_t i = 0; i < slice.length * kLanes; ++i)
      take(slice.majors[i % kLanes], *at.minors++);
  for (const CsrLine& run : std::span(at.runs, panel.runs))
    for (std::uint32_t i = 0, first = *at.minors++; i < run.length; ++i) take(run.major, first + i);
  for (const std::uint16_t major : std::span(at.points, panel.points)) take(major, *at.minors++);
}

}  // namespace

FormatCounts FormatCounts::operator+(const FormatCounts& other) const {
  FormatCounts sum{in_format, bytes + other.bytes};
  for (int format = 0; format < kFormats; ++format)
    sum.in_format[format] += other.in_format[format];
  return sum;
}

Panels::Panels(const Nonzeros& nonzeros, const PanelDraft& draft)
    : element_bytes_(nonzeros.element_bytes), strips_(draft.strips) {
  if (draft.lines.empty()) return;
  const std::size_t count = size_of(draft.lines);
  // Both streams are as long as they could need to be. What is not touched is not in memory.
  constexpr std::size_t kMostStructure = sizeof(DiaBand) + sizeof(std::uint32_t);  // A nonzero.
  structure_ =
      Buffer(count * kMostStructure + draft.panels() * sizeof(DiaBand), Contents::anything);
  values_ = Buffer(count * element_bytes_, Contents::anything);
  // In a graph without weights all values are equal. Then panels share theirs, which stay in cache.
  const bool shares_values = std::equal(nonzeros.values.begin() + element_bytes_,
                                        nonzeros.values.end(), nonzeros.values.begin());
  char *structure = structure_.data(), *values = values_.data();
  Formats formats(nonzeros, draft.has_pairs);
  panels_.reserve(draft.panels());
  for (std::size_t p = 0; p < draft.panels(); ++p) {
    formats.sort(draft[p]);
    Panel& panel = panels_.emplace_back(formats.panel);
    panel.structure = structure;
    panel.values = values;
    write_heads(formats, structure);
    (panel.wide ? write_minors<std::uint32_t>
                : write_minors<std::uint16_t>)(formats, nonzeros.minors.data(), structure);
    write_values(formats, nonzeros, values);
    values_bytes_ =
        std::max(values_bytes_, values - values_.data() + size_of(draft[p]) * element_bytes_);
    if (!shares_values) values += size_of(draft[p]) * element_bytes_;
    for (int format = 0; format < kFormats; ++format)
      counts_.in_format[format] += size_of(formats.in_format[format]);
  }
  structure_bytes_ = structure - structure_.data();
  counts_.bytes = structure_bytes_ + (values - values_.data()) + panels_.size() * sizeof(Panel);
}

Panels Panels::times(const double* factors, By index) const {
  Panels copy;
  copy.element_bytes_ = element_bytes_;
  copy.strips_ = strips_;
  copy.panels_ = panels_;
  copy.counts_ = counts_;
  copy.values_bytes_ = counts_.nonzeros() * sizeof(double);
  copy.values_ = Buffer(copy.values_bytes_, Contents::anything);
  auto* next = reinterpret_cast<double*>(copy.values_.data());
  const Visitor multiply = [&](std::uint32_t major, std::uint32_t minor, const char* value) {
    *next++ = *reinterpret_cast<const double*>(value) * factors[index == By::major ? major : minor];
  };
  for (std::size_t p = 0; p < panels_.size(); ++p) {
    copy.panels_[p].values = reinterpret_cast<const char*>(next);
    for_each(all().subspan(p, 1), multiply);
  }
  return copy;
}

void Panels::serialize(Flat& flat) const {
  flat(element_bytes_, strips_, counts_, structure_bytes_, values_bytes_, panels_.size());
  for (Panel panel : panels_) {
    flat(std::exchange(panel.structure, nullptr) - structure_.data());
    flat(std::exchange(panel.values, nullptr) - values_.data());
    // Its padding may hold anything, and the bytes must be the same each time.
    std::array<std::byte, sizeof panel> bytes{};
    std::memcpy(bytes.data(), &panel, offsetof(Panel, wide) + sizeof panel.wide);
    flat(bytes);
  }
  flat.borrow(std::as_bytes(std::span(structure_.data(), structure_bytes_)));
  flat.borrow(std::as_bytes(std::span(values_.data(), values_bytes_)));
}

void Panels::serialize(FlatReader& reader) {
  std::size_t count = 0;
  reader(element_bytes_, strips_, counts_, structure_bytes_, values_bytes_, count);
  if (count == 0) return;
  structure_ = Buffer(structure_bytes_, Contents::anything);
  values_ = Buffer(values_bytes_, Contents::anything);
  panels_.resize(count);
  for (Panel& panel : panels_) {
    std::ptrdiff_t structure = 0, values = 0;
    reader(structure, values, panel);
    panel.structure = structure_.data() + structure;
    panel.values = values_.data() + values;
  }
  reader.read(std::as_writable_bytes(std::span(structure_.data(), structure_bytes_)));
  reader.read(std::as_writable_bytes(std::span(values_.data(), values_bytes_)));
}

void Panels::for_each(std::span<const Panel> panels, const Visitor& visit) const {
  for (const Panel& panel : panels)
    (panel.wide ? visit_panel<std::uint32_t> : visit_panel<std::uint16_t>)(panel, element_bytes_,
                                                                           visit);
}

}  // namespace tessel::sparse
