#include "sparse/panels.h"

#include <algorithm>
#include <array>
#include <cstring>
#include <numeric>

#include "base/errors.h"
#include "sparse/large_vector.h"
#include "sparse/repeats.h"

namespace tessel::sparse {
namespace {

/// Lines this long fill enough lanes by themselves.
constexpr std::size_t kLongLine = 24;
static_assert(kMostCodes + code_room(kLongLine, sizeof(float)) <= kLongLine,
              "coding never takes more room");
static_assert(kLongLine <= 128, "the loops rely on the top bit of a group's lengths");

/// Lines shorter than this cost more to start and finish than their second indices do to read.
constexpr std::size_t kShortLine = 5;

using Line = std::span<const Nonzero>;

bool is_dense(Line line) {
  for (std::size_t i = 1; i < line.size(); ++i)
    if (line[i].minor != line[0].minor + i) return false;
  return true;
}

bool is_band(std::span<const Line> lines) {
  if (lines.size() < kLanes) return false;
  for (std::uint32_t k = 1; k < kLanes; ++k) {
    const auto shifted = [k](const Nonzero& first, const Nonzero& other) {
      return other.major == first.major + k && other.minor == first.minor + k;
    };
    if (!std::ranges::equal(lines[0], lines[k], shifted)) return false;
  }
  return true;
}

std::vector<Line> longest_first(const std::vector<Line>& lines) {
  std::array<std::size_t, kLongLine> next{};
  for (Line line : lines) ++next[line.size()];
  std::exclusive_scan(next.rbegin(), next.rend(), next.rbegin(), std::size_t{0});
  std::vector<Line> sorted(lines.size());
  for (Line line : lines) sorted[next[line.size()]++] = line;
  return sorted;
}

/// Neighbours often share a major or a minor. This puts them 8 apart, so that one's sum is ready
/// when the next wants it.
std::vector<Nonzero> dealt(const std::vector<Nonzero>& points) {
  std::vector<Nonzero> apart = points;
  const std::size_t steps = points.size() / kLanes;
  for (std::size_t step = 0; step < steps; ++step)
    for (std::size_t k = 0; k < kLanes; ++k) apart[step * kLanes + k] = points[k * steps + step];
  return apart;
}

/// One panel's lines, sorted into formats.
struct Sorting {
  Sorting(std::span<const Nonzero> nonzeros, Panels::Order order) {
    if (nonzeros.empty()) return;
    std::vector<Line> lines;
    for (auto begin = nonzeros.begin(), end = begin; begin != nonzeros.end(); begin = end) {
      while (end != nonzeros.end() && end->major == begin->major) ++end;
      lines.emplace_back(begin, end);
    }
    for (std::size_t i = 0; i < lines.size();) {
      if (is_band(std::span(lines).subspan(i))) {
        for (int k = 0; k < kLanes; ++k) banded.push_back(lines[i++]);
      } else if (lines[i].size() < kShortLine) {
        points.insert(points.end(), lines[i].begin(), lines[i].end());
        ++i;
      } else {
        (lines[i].size() < kLongLine ? grouped : singles).push_back(lines[i]);
        ++i;
      }
    }
    line_count = lines.size();
    grouped = longest_first(grouped);
    points = dealt(points);
    if (order == Panels::Order::by_length)
      std::ranges::stable_sort(singles, {}, [](Line line) { return (line.size() - 1) / kLanes; });

    const auto [low, high] = std::ranges::minmax(nonzeros, {}, &Nonzero::minor);
    panel = {.bands = std::uint32_t(banded.size() / kLanes),
             .groups = std::uint32_t((grouped.size() + kLanes - 1) / kLanes),
             .singles = std::uint32_t(singles.size()),
             .points = std::uint32_t(points.size()),
             .first_major =
                 std::ranges::min(lines, {}, [](Line line) { return line[0].major; })[0].major,
             .first_minor = low.minor,
             .wide = high.minor - low.minor > UINT16_MAX};
  }

  std::vector<Line> banded, grouped, singles;
  std::vector<Nonzero> points;
  std::size_t line_count = 0;
  Panel panel;
};

/// Appends panels to two streams.
class Writer {
 public:
  Writer(std::size_t element_bytes, std::size_t nonzeros, std::size_t panels, char* values,
         FormatCounts& counts)
      : element_bytes_(element_bytes),
        values_(values),
        structure_(nonzeros * (sizeof(std::uint32_t) + sizeof(Group) / kLanes) +
                   panels * 2 * sizeof(Group)),
        counts_(counts) {}

  const char* next_value() const { return values_; }
  std::span<const char> structure() const { return {structure_.data(), next_}; }

  void write(const Sorting& lines) {
    panel_ = lines.panel;
    write_heads(lines);
    for (std::size_t i = 0; i < lines.banded.size(); i += kLanes) write_band(&lines.banded[i]);
    for (std::size_t i = 0; i < lines.grouped.size(); i += kLanes)
      write_group(group_at(lines.grouped, i));
    for (Line line : lines.singles) write_single(line);
    for (const Nonzero& point : lines.points) put_minor(point), put_value(point);
    counts_.points += lines.points.size();
    while (structure().size() % 8 != 0) put(char{0});
    counts_.lines += lines.line_count;
  }

 private:
  static std::span<const Line> group_at(std::span<const Line> lines, std::size_t first) {
    return lines.subspan(first, std::min<std::size_t>(kLanes, lines.size() - first));
  }

  template <class Value>
  void put(const Value& value) {
    std::memcpy(std::exchange(next_, next_ + sizeof value), &value, sizeof value);
  }
  void put_minor(const Nonzero& nonzero) {
    const std::uint32_t minor = nonzero.minor - panel_.first_minor;
    panel_.wide ? put(minor) : put(std::uint16_t(minor));
  }
  void put_value(double value) {
    if (!values_) return;
    if (element_bytes_ == sizeof(float))
      *reinterpret_cast<float*>(values_) = float(value);
    else
      *reinterpret_cast<double*>(values_) = value;
    values_ += element_bytes_;
  }
  void put_value(const Nonzero& nonzero) { put_value(nonzero.value); }
  std::uint16_t major_of(Line line) const {
    TESSEL_CHECK(line[0].major - panel_.first_major <= UINT16_MAX,
                 "a panel's majors are far apart");
    return std::uint16_t(line[0].major - panel_.first_major);
  }

  void write_heads(const Sorting& lines) {
    for (std::size_t i = 0; i < lines.banded.size(); i += kLanes)
      put(Band{std::uint32_t(lines.banded[i].size()), major_of(lines.banded[i])});
    for (std::size_t i = 0; i < lines.grouped.size(); i += kLanes) {
      Group group{};
      for (int k = 0; Line line : group_at(lines.grouped, i)) {
        group.majors[k] = major_of(line);
        group.lengths[k++] = std::uint8_t(line.size());
      }
      put(group);
    }
    next_single_ = reinterpret_cast<Single*>(next_);
    for (Line line : lines.singles) put(Single{std::uint32_t(line.size()), major_of(line)});
    for (const Nonzero& point : lines.points) put(major_of({&point, 1}));
    if (lines.points.size() % 2 != 0) put(std::uint16_t{0});
  }

  void write_band(const Line* lines) {
    for (std::size_t step = 0; step < lines[0].size(); ++step) {
      put_minor(lines[0][step]);
      for (int k = 0; k < kLanes; ++k) put_value(lines[k][step]);
    }
    counts_.banded += kLanes * lines[0].size();
  }

  void write_group(std::span<const Line> lines) {
    for (std::size_t step = 0; step < lines[0].size(); ++step)
      for (Line line : lines) {
        if (step >= line.size()) break;
        put_minor(line[step]);
        put_value(line[step]);
        ++counts_.grouped;
      }
  }

  void write_single(Line line) {
    Single& head = *next_single_++;
    head.dense = is_dense(line);
    for (const Nonzero& nonzero : head.dense ? line.first(1) : line) put_minor(nonzero);
    (head.dense ? counts_.dense : counts_.single) += line.size();
    const std::vector<double> dictionary =
        head.dense || !values_ ? std::vector<double>() : dictionary_of(line);
    head.dictionary = std::uint8_t(dictionary.size());
    if (dictionary.empty())
      for (const Nonzero& nonzero : line) put_value(nonzero);
    else
      write_coded(line, dictionary);
  }

  void write_coded(Line line, const std::vector<double>& dictionary) {
    for (double value : dictionary) put_value(value);
    const std::size_t bytes = code_room(line.size(), element_bytes_) * element_bytes_;
    std::memset(values_, 0, bytes);
    for (std::size_t i = 0; i < line.size(); ++i) {
      std::size_t code = 0;
      while (!same_bits(dictionary[code], line[i].value)) ++code;
      values_[i / 2] |= char(code << i % 2 * 4);
    }
    values_ += bytes;
    counts_.without_values += line.size();
  }

  std::size_t element_bytes_;
  char* values_;
  LargeVector<char> structure_;  // As long as it could need to be.
  char* next_ = structure_.data();
  FormatCounts& counts_;
  Panel panel_;
  Single* next_single_ = nullptr;
};

/// Takes the next number from a stream.
template <class Value>
Value take(const char*& stream) {
  Value value;
  std::memcpy(&value, std::exchange(stream, stream + sizeof value), sizeof value);
  return value;
}

}  // namespace

FormatCounts FormatCounts::operator+(const FormatCounts& other) const {
  return {banded + other.banded, grouped + other.grouped,
          single + other.single, dense + other.dense,
          points + other.points, lines + other.lines,
          bytes + other.bytes,   without_values + other.without_values};
}

Panels::Panels(std::span<const Nonzero> nonzeros, std::span<const std::size_t> starts,
               std::size_t element_bytes, Order order)
    : element_bytes_(element_bytes) {
  if (nonzeros.empty()) return;
  // Coding leaves the end of the buffer untouched, and so not in memory.
  if (!std::ranges::all_of(nonzeros, [](const Nonzero& nonzero) { return nonzero.value == 1; }))
    values_ = arrays::Buffer(nonzeros.size() * element_bytes + kSlackBytes,
                             arrays::Buffer::Start::anything);
  else
    counts_.without_values = std::ssize(nonzeros);
  Writer writer(element_bytes, nonzeros.size(), starts.size(), values_.data(), counts_);
  std::vector<std::size_t> offsets;
  panels_.reserve(starts.size() - 1);
  for (std::size_t p = 0; p + 1 < starts.size(); ++p) {
    const Sorting lines(nonzeros.subspan(starts[p], starts[p + 1] - starts[p]), order);
    panels_.emplace_back(lines.panel).values = writer.next_value();
    offsets.push_back(writer.structure().size());
    writer.write(lines);
  }
  structure_ = arrays::Buffer(writer.structure().size(), arrays::Buffer::Start::anything);
  std::ranges::copy(writer.structure(), structure_.data());
  for (std::size_t p = 0; p < panels_.size(); ++p)
    panels_[p].structure = structure_.data() + offsets[p];
  counts_.bytes = (writer.next_value() - values_.data()) + writer.structure().size() +
                  panels_.size() * sizeof(Panel);
}

void Panels::for_each(const Panel& panel, const std::function<void(const Nonzero&)>& visit) const {
  const char *heads = panel.structure, *values = panel.values;
  const char* minors = heads + panel.bands * sizeof(Band) + panel.groups * sizeof(Group) +
                       panel.singles * sizeof(Single) +
                       (panel.points + panel.points % 2) * sizeof(std::uint16_t);
  const auto next_minor = [&]() -> std::uint32_t {
    return panel.wide ? take<std::uint32_t>(minors) : take<std::uint16_t>(minors);
  };
  const auto take_value = [&](const char*& from) -> double {
    return !from ? 1 : element_bytes_ == sizeof(float) ? take<float>(from) : take<double>(from);
  };
  const auto visit_one = [&](std::uint32_t major, std::uint32_t minor, const char*& value) {
    visit({panel.first_major + major, panel.first_minor + minor, take_value(value)});
  };
  const auto visit_next = [&](std::uint32_t major, std::uint32_t minor) {
    visit_one(major, minor, values);
  };

  for (std::uint32_t i = 0; i < panel.bands; ++i) {
    const auto band = take<Band>(heads);
    for (std::uint32_t step = 0; step < band.length; ++step)
      for (std::uint32_t k = 0, minor = next_minor(); k < kLanes; ++k)
        visit_next(band.major + k, minor + k);
  }
  for (std::uint32_t i = 0; i < panel.groups; ++i) {
    const auto group = take<Group>(heads);
    for (int step = 0; step < group.lengths[0]; ++step)
      for (int k = 0; k < kLanes && step < group.lengths[k]; ++k)
        visit_next(group.majors[k], next_minor());
  }
  for (std::uint32_t i = 0; i < panel.singles; ++i) {
    const auto single = take<Single>(heads);
    if (single.dictionary > 0) {
      const char* codes = values + single.dictionary * element_bytes_;
      for (std::uint32_t step = 0; step < single.length; ++step) {
        const char* value = values + (codes[step / 2] >> step % 2 * 4 & 15) * element_bytes_;
        visit_one(single.major, next_minor(), value);
      }
      values = codes + code_room(single.length, element_bytes_) * element_bytes_;
      continue;
    }
    for (std::uint32_t step = 0, minor = 0; step < single.length; ++step) {
      minor = single.dense && step > 0 ? minor + 1 : next_minor();
      visit_next(single.major, minor);
    }
  }
  for (std::uint32_t i = 0; i < panel.points; ++i)
    visit_next(take<std::uint16_t>(heads), next_minor());
}

}  // namespace tessel::sparse
