#include "data/sparse/filing/panels.h"

#include <algorithm>
#include <cstring>

#include "data/sparse/filing/repeats.h"

namespace tessel::sparse {
namespace {

static_assert(kMostCodes + code_room(kLongLine, sizeof(float)) <= kLongLine,
              "coding never takes more room");

/// Appends panels to two streams, of structure and of values.
template <class Real>
class Writer {
 public:
  Writer(const Nonzeros& nonzeros, char* structure, char* values, FormatCounts& counts)
      : minors_(nonzeros.minors.data()),
        source_(nonzeros.values_as<Real>()),
        structure_(structure),
        values_(reinterpret_cast<Real*>(values)),
        counts_(counts) {}

  const char* next_structure() const { return structure_; }
  const char* next_value() const { return reinterpret_cast<const char*>(values_); }

  void write(const Formats& lines) {
    const char* const start = structure_;
    panel_ = lines.panel;
    Single* const singles = write_heads(lines);
    if (panel_.wide) {
      write_lines<std::uint32_t>(lines, singles);
    } else {
      write_lines<std::uint16_t>(lines, singles);
    }
    while ((structure_ - start) % 8 != 0) put(char{0});
  }

 private:
  static std::span<const Line> eight_from(std::span<const Line> lines, std::size_t first) {
    return lines.subspan(first, std::min<std::size_t>(kLanes, lines.size() - first));
  }

  template <class Value>
  void put(const Value& value) {
    std::memcpy(std::exchange(structure_, structure_ + sizeof value), &value, sizeof value);
  }
  std::uint16_t major_of(const Line& line) const { return line.major - panel_.first_major; }

  Single* write_heads(const Formats& lines) {
    for (std::size_t i = 0; i < lines.banded.size(); i += kLanes)
      put(Band{lines.banded[i].size, major_of(lines.banded[i])});
    for (std::size_t i = 0; i < lines.grouped.size(); i += kLanes) {
      Group group{};
      for (int k = 0; const Line& line : eight_from(lines.grouped, i)) {
        group.majors[k] = major_of(line);
        group.lengths[k++] = std::uint8_t(line.size);
      }
      put(group);
    }
    Single* const singles = reinterpret_cast<Single*>(structure_);
    for (const Line& line : lines.singles)
      put(Single{line.size, major_of(line), lines.is_dense(line)});
    for (const Line& point : lines.points) put(major_of(point));
    if (lines.points.size() % 2 != 0) put(std::uint16_t{0});
    return singles;
  }

  template <class Index>
  void write_lines(const Formats& lines, Single* singles) {
    Index* next = reinterpret_cast<Index*>(structure_);
    const auto put_minor = [&, first = panel_.first_minor](std::size_t i) {
      *next++ = Index(minors_[i] - first);
    };
    const auto put_value = [&](std::size_t i) {
      if (source_) *values_++ = source_[i];
    };
    for (std::size_t i = 0; i < lines.banded.size(); i += kLanes) {
      const Line* band = &lines.banded[i];
      for (std::size_t step = 0; step < band->size; ++step) {
        put_minor(band->begin + step);
        for (int k = 0; k < kLanes; ++k) put_value(band[k].begin + step);
      }
      counts_.banded += kLanes * band->size;
    }
    for (std::size_t i = 0; i < lines.grouped.size(); i += kLanes) {
      std::span<const Line> group = eight_from(lines.grouped, i);
      for (const Line& line : group) counts_.grouped += line.size;
      for (std::size_t step = 0; step < group[0].size; ++step) {
        while (group.back().size <= step) group = group.first(group.size() - 1);
        for (const Line& line : group) {
          put_minor(line.begin + step);
          put_value(line.begin + step);
        }
      }
    }
    for (const Line& line : lines.singles) {
      Single& head = *singles++;
      for (std::size_t i = 0, count = head.dense ? 1 : line.size; i < count; ++i)
        put_minor(line.begin + i);
      (head.dense ? counts_.dense : counts_.single) += line.size;
      if (source_) write_values({source_ + line.begin, line.size}, head);
    }
    for (const Line& point : lines.points) {
      put_minor(point.begin);
      put_value(point.begin);
    }
    counts_.points += lines.points.size();
    structure_ = reinterpret_cast<char*>(next);
  }

  void write_values(std::span<const Real> line, Single& head) {
    const std::size_t room = code_room(line.size(), sizeof(Real)), bytes = room * sizeof(Real);
    if (codes_.size() < 2 * bytes) codes_.resize(2 * bytes);
    if (head.dense || !dictionary_.code(line, codes_.data())) {
      values_ = std::ranges::copy(line, values_).out;
      return;
    }
    head.dictionary = std::uint8_t(dictionary_.values().size());
    values_ = std::ranges::copy(dictionary_.values(), values_).out;
    std::fill(codes_.data() + line.size(), codes_.data() + 2 * bytes, 0);
    const std::uint8_t* codes = codes_.data();
    auto* packed = reinterpret_cast<std::uint8_t*>(std::exchange(values_, values_ + room));
    for (std::size_t i = 0; i < bytes; ++i) packed[i] = codes[2 * i] | codes[2 * i + 1] << 4;
    counts_.without_values += line.size();
  }

  const std::uint32_t* minors_;
  const Real* source_;
  char* structure_;
  Real* values_;
  FormatCounts& counts_;
  Panel panel_;
  Dictionary<Real> dictionary_;
  std::vector<std::uint8_t> codes_;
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

Panels::Panels(const Nonzeros& nonzeros, const Draft& draft, LineOrder order)
    : element_bytes_(nonzeros.element_bytes), strips_(draft.strips) {
  if (draft.lines.empty()) return;
  std::size_t count = 0;
  for (const Line& line : draft.lines) count += line.size;
  counts_.lines = std::ssize(draft.lines);
  // Both streams are as long as they could need to be. What is not touched is not in memory.
  LargeVector<char> structure(count * (sizeof(std::uint32_t) + sizeof(Group) / kLanes) +
                              draft.panels() * 2 * sizeof(Group));
  if (nonzeros.values.empty())
    counts_.without_values = std::int64_t(count);
  else
    values_ = dense::Buffer(count * element_bytes_ + kSlackBytes, dense::Buffer::Start::anything);

  with_real(element_bytes_, [&]<class Real>(Real) {
    Writer<Real> writer(nonzeros, structure.data(), values_.data(), counts_);
    Formats lines(nonzeros, order);
    panels_.reserve(draft.panels());
    for (std::size_t p = 0; p < draft.panels(); ++p) {
      lines.sort(draft[p]);
      Panel& panel = panels_.emplace_back(lines.panel);
      panel.structure = writer.next_structure();
      panel.values = writer.next_value();
      writer.write(lines);
    }
    structure.resize(writer.next_structure() - structure.data());
    counts_.bytes = writer.next_value() - values_.data();
  });

  structure_ = dense::Buffer(structure.size(), dense::Buffer::Start::anything);
  std::ranges::copy(structure, structure_.data());
  for (Panel& panel : panels_)
    panel.structure = structure_.data() + (panel.structure - structure.data());
  counts_.bytes += structure.size() + panels_.size() * sizeof(Panel);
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
