#include "base/files/formats/raw.h"

#include <fmt/core.h>

#include <algorithm>
#include <charconv>
#include <map>
#include <sstream>

#include "base/files/strided.h"

namespace tessel::files {
namespace {

using Kind = Number::Kind;

// NumPy's short names are left out, since its i8 is our i64.
const std::map<std::string, Number> kTypes = {
    {"float16", {Kind::real, 2}},        {"float32", {Kind::real, 4}},
    {"float64", {Kind::real, 8}},        {"int8", {Kind::integer, 1}},
    {"int16", {Kind::integer, 2}},       {"int32", {Kind::integer, 4}},
    {"int64", {Kind::integer, 8}},       {"uint8", {Kind::natural, 1}},
    {"uint16", {Kind::natural, 2}},      {"uint32", {Kind::natural, 4}},
    {"uint64", {Kind::natural, 8}},      {"complex64", {Kind::complex, 8}},
    {"complex128", {Kind::complex, 16}}, {"bool", {Kind::boolean, 1}},
    {"ibm32", {Kind::ibm_real, 4}}};

/// Whether `word` is `key` and then a count.
bool read_count(std::string_view word, std::string_view key, std::int64_t& count) {
  if (!word.starts_with(key)) return false;
  const auto [end, error] = std::from_chars(word.begin() + key.size(), word.end(), count);
  return error == std::errc() && end == word.end() && count >= 0 && count >> 60 == 0;
}

struct Stretch {
  std::int64_t offset, bytes;
};

/// Stretches of a file, one after another.
class Joined : public ByteSource {
 public:
  Joined(InputFile file, const std::vector<Stretch>& stretches) : file_(std::move(file)) {
    for (const Stretch& stretch : stretches) by_end_.emplace(size_ += stretch.bytes, stretch);
  }
  std::int64_t size() const override { return size_; }
  void read_at(std::int64_t offset, std::span<std::byte> into) override {
    for (auto next = by_end_.upper_bound(offset); !into.empty(); ++next) {
      const auto& [end, stretch] = *next;
      const std::int64_t bytes = std::min(end - offset, std::ssize(into));
      file_.read_at(stretch.offset + stretch.bytes - (end - offset), into.first(bytes));
      into = into.subspan(bytes);
      offset += bytes;
    }
  }

 private:
  InputFile file_;
  std::int64_t size_ = 0;
  std::map<std::int64_t, Stretch> by_end_;
};

/// Fortran puts a record's length before and after it. A long one is cut into subrecords, and the
/// length before each but the last is negative. Gives the data of the record that fills `whole` and
/// a marker at each side of it, or nothing if the bytes there are no such lengths.
std::vector<Stretch> fortran_record(const InputFile& file, Stretch whole, bool big_endian,
                                    std::int64_t marker_bytes) {
  constexpr std::int64_t kUsualSubrecord = 2147483639;
  constexpr std::int64_t kMostEmptyAtFirst = 8;  // Plain zeros look like empty records.
  const auto marker_at = [&](std::int64_t offset) -> std::int64_t {
    std::uint64_t bits = 0;
    file.read_at(offset, std::as_writable_bytes(std::span(&bits, 1)).first(marker_bytes));
    if (marker_bytes == 4) return std::int32_t(big_endian ? __builtin_bswap32(bits) : bits);
    return std::max(std::int64_t(big_endian ? __builtin_bswap64(bits) : bits), -INT64_MAX);
  };
  const std::int64_t end = whole.offset + whole.bytes;
  const std::int64_t first = marker_at(whole.offset - marker_bytes);
  std::vector<Stretch> stretches;
  std::int64_t records = 0, at = whole.offset, marker = first;
  bool has_data = false;
  for (; at <= end; at += std::abs(marker) + 2 * marker_bytes) {
    marker = marker_at(at - marker_bytes);
    const std::int64_t bytes = std::abs(marker);
    if (bytes > end - at || std::abs(marker_at(at + bytes)) != bytes) break;
    has_data |= bytes > 0;
    if (!has_data && records == kMostEmptyAtFirst) break;
    if (records == 0) stretches.push_back({at, bytes});
    records += marker >= 0;
  }
  const bool is_whole = has_data && at == end + 2 * marker_bytes && marker >= 0;
  if (is_whole && records > 1)
    throw Malformed(fmt::format(
        "expected one Fortran record, but found {}, of which the first has {} bytes. Choose one "
        "with skip= and trailing=",
        records, std::abs(first)));
  if (!is_whole && first < 0 && (!stretches.empty() || first == -kUsualSubrecord))
    throw Malformed("expected all the subrecords of a Fortran record, but found only some");
  return is_whole ? stretches : std::vector<Stretch>();
}

std::unique_ptr<ByteSource> elements_in(InputFile file, const RawLayout& layout) {
  const Stretch whole{layout.skipped, file.size() - layout.skipped - layout.trailing};
  if (whole.bytes < 0)
    throw Malformed(fmt::format("expected more than the {} bytes to skip, but found {}",
                                layout.skipped + layout.trailing, file.size()));
  std::vector<Stretch> stretches;
  for (const std::int64_t marker_bytes : {4, 8})
    for (const bool big_endian : {layout.number.big_endian, !layout.number.big_endian})
      if (stretches.empty() && std::min(layout.skipped, layout.trailing) >= marker_bytes)
        stretches = fortran_record(file, whole, big_endian, marker_bytes);
  return std::make_unique<Joined>(std::move(file),
                                  stretches.empty() ? std::vector{whole} : stretches);
}

}  // namespace

RawLayout::RawLayout(const std::string& words) {
  std::istringstream list(words);
  std::string word;
  if (!std::getline(list, word, ',') || !kTypes.contains(word))
    throw Malformed(
        "expected NumPy's name for its type after the path, as in vp.bin:float32 or "
        "vp.bin:int16,big,fortran");
  number = kTypes.at(word);
  while (std::getline(list, word, ',')) {
    if (word == "big" || word == "little")
      number.big_endian = word == "big";
    else if (word == "fortran" || word == "c")
      is_column_major = word == "fortran";
    else if (!read_count(word, "skip=", skipped) && !read_count(word, "trailing=", trailing))
      throw Malformed(fmt::format(
          "expected big, little, fortran, c, skip=BYTES or trailing=BYTES, but found `{}`", word));
  }
}

std::unique_ptr<DenseSource> open_raw(InputFile file, const RawLayout& layout,
                                      const Declared& array) {
  Shape inner, outer = array.shape;
  unfold(array.element, inner);
  const std::int64_t item = volume(Shape{volume(inner), layout.number.bytes});
  auto source = std::make_unique<StridedSource>();
  source->contents = elements_in(std::move(file), layout);
  const std::int64_t bytes = source->contents->size();
  if (outer.size() == 1 && item > 0) outer[0] = bytes / item;  // It may be a `?`.
  if (const std::int64_t needed = volume(Shape{volume(outer), item}); needed != bytes)
    throw Malformed(fmt::format("expected {} bytes of {} for the shape {}, but found {}", needed,
                                to_string(layout.number), to_string(outer), bytes));

  if (const std::int64_t rest = layout.skipped + layout.trailing; rest > 0 && !outer.empty()) {
    const std::int64_t row = volume(Shape{volume(std::span(outer).subspan(1)), item});
    source->rows_left_out = 1 + (rest - 1) / std::max<std::int64_t>(1, row);
  }
  source->shape = outer;
  source->shape.insert(source->shape.end(), inner.begin(), inner.end());
  source->strides = packed_strides(source->shape, layout.number.bytes, layout.is_column_major);
  source->element = Element::of(layout.number);
  return source;
}

void expect_writable(const RawLayout& layout, const Declared& array) {
  Shape inner;
  const Element element = element_of(unfold(array.element, inner));
  if (element.is_record() ||
      element.fields[0].number != Number{layout.number.kind, layout.number.bytes})
    throw Malformed(
        fmt::format("expected an array of {}, but found one of {}. Convert it in the program",
                    to_string(layout.number), to_string(array.element)));
  if ((layout.is_column_major && array.shape.size() + inner.size() > 1) || layout.skipped ||
      layout.trailing)
    throw Malformed(
        "a raw output is row-major, with nothing before or after. For Fortran's order, write the "
        "array's transpose");
}

void reverse_bytes(Number number, std::span<std::byte> elements) {
  const int width = number.kind == Kind::complex ? number.bytes / 2 : number.bytes;
  for (auto part = elements.begin(); part != elements.end(); part += width)
    std::reverse(part, part + width);
}

}  // namespace tessel::files
