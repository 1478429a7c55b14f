#include "base/files/raw.h"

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

std::unique_ptr<DenseSource> open_raw(FileDescriptor file, const RawLayout& layout,
                                      const Declared& array) {
  Shape inner, outer = array.shape;
  unfold(array.element, inner);
  const std::int64_t item = volume(Shape{volume(inner), layout.number.bytes});
  const std::int64_t bytes = file.size() - layout.skipped - layout.trailing;
  if (outer.size() == 1 && item > 0)
    outer[0] = std::max<std::int64_t>(bytes, 0) / item;  // It may be a `?`.
  if (const std::int64_t needed = volume(Shape{volume(outer), item}); needed != bytes)
    throw Malformed(fmt::format("expected {} bytes of {} for the shape {}, but found {}", needed,
                                to_string(layout.number), to_string(outer), bytes));

  auto source = std::make_unique<StridedSource>();
  source->strides = packed_strides(outer, item, layout.is_column_major);
  for (const std::int64_t step : packed_strides(inner, layout.number.bytes))
    source->strides.push_back(step);
  source->shape = outer;
  source->shape.insert(source->shape.end(), inner.begin(), inner.end());
  source->element = Element::of(layout.number);
  source->offset = layout.skipped;
  source->contents = contents_of(std::move(file));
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
  if ((layout.is_column_major && array.shape.size() > 1) || layout.skipped || layout.trailing)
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
