#include "base/files/formats/npy.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>

#include "base/files/formats/npy_catalogue.h"
#include "base/files/formats/python_literal.h"
#include "base/types/catalogue_types.h"

namespace tessel::files {
namespace {

using Kind = Number::Kind;
using Literal = PythonLiteral;

constexpr std::string_view kMagic = "\x93NUMPY";
constexpr std::int64_t kLargestHeader = 1 << 20, kLargestElement = 1 << 20;

[[noreturn]] void damaged(std::string_view expected) {
  throw Malformed(fmt::format("the header is damaged: expected {}", expected));
}

const Literal& entry(const Literal& dictionary, std::string_view key) {
  for (std::size_t i = 0; i + 1 < dictionary.items.size(); i += 2)
    if (dictionary.items[i].text == key) return dictionary.items[i + 1];
  damaged(fmt::format("the key '{}'", key));
}

Shape parse_shape(const Literal& tuple) {
  if (tuple.kind != Literal::Kind::sequence || tuple.items.size() > 32) damaged("a shape");
  Shape shape;
  for (const Literal& extent : tuple.items) {
    if (extent.kind != Literal::Kind::number) damaged("a shape");
    shape.push_back(extent.number);
  }
  return shape;
}

/// Text, dates and padding have a size but no fields, so a record may hold some that nobody reads.
Element parse_simple_type(std::string_view text) {
  std::string_view code = text;
  const bool big = code.starts_with('>');
  if (code.find_first_of("<>|=") == 0) code.remove_prefix(1);
  int bytes = 0;
  if (!code.empty()) std::from_chars(code.begin() + 1, code.end(), bytes);
  const auto is = [&](char letter, std::initializer_list<int> sizes) {
    return code.starts_with(letter) && std::ranges::count(sizes, bytes);
  };
  if (is('b', {1})) return Element::of({Kind::boolean, 1});
  if (is('i', {1, 2, 4, 8})) return Element::of({Kind::integer, bytes, big});
  if (is('u', {1, 2, 4, 8})) return Element::of({Kind::natural, bytes, big});
  if (is('f', {2, 4, 8, 16})) return Element::of({Kind::real, bytes, big});
  if (is('c', {8, 16, 32})) return Element::of({Kind::complex, bytes, big});
  if (code.find_first_of("SUVMm") == 0 && bytes > 0 && bytes <= kLargestElement)
    return {.bytes = std::size_t(bytes) * (code[0] == 'U' ? 4 : 1)};
  throw Malformed(fmt::format("expected numbers, but found the NumPy type '{:.20}'", text));
}

Element repeated(Element item, const Shape& shape) {
  for (auto extent = shape.rbegin(); extent != shape.rend(); ++extent) {
    if (*extent > kLargestElement / std::int64_t(item.bytes + 1)) damaged("smaller records");
    item = item.repeated(*extent);
  }
  return item;
}

Element parse_type(const Literal& descr) {
  if (descr.kind == Literal::Kind::text) return parse_simple_type(descr.text);
  Element record;
  for (const Literal& field : descr.items) {
    if (field.items.size() < 2) damaged("a field of a record");
    const Literal& label = field.items[0];  // A name, or a title and a name.
    const std::string& name = (label.items.empty() ? label : label.items.back()).text;
    if (name.size() > 255) damaged("a field of a record");
    Element member = parse_type(field.items[1]);
    if (field.items.size() > 2) member = repeated(member, parse_shape(field.items[2]));
    record.add(name, member, record.bytes);
    record.bytes += member.bytes;
  }
  if (record.bytes == 0) damaged("a type");
  return record;
}

/// Those that `wanted` declares as names or times, and that the file has as text or dates.
std::vector<OtherField> names_and_times(const Literal& descr, const Type& wanted) {
  std::vector<OtherField> fields;
  const auto offer = [&](const std::string& name, const Literal& code, const Type& type,
                         std::size_t offset) {
    const bool is_text = code.text.starts_with("|S") || code.text.starts_with("<U");
    if ((is_short_string(type) && is_text) || (is_utc(type) && code.text.starts_with("<M8")))
      fields.push_back({name, code.text, offset, parse_type(code).bytes});
  };
  if (descr.kind == Literal::Kind::text) offer("", descr, wanted, 0);
  for (std::size_t offset = 0; const Literal& field : descr.items) {
    const std::string& name = field.items[0].text;
    for (std::size_t i = 0; i < wanted.fields.size() && field.items.size() == 2; ++i)
      if (wanted.kind == Type::Kind::tuple && field_name(wanted, i) == name)
        offer(name, field.items[1], wanted.fields[i], offset);
    offset += parse_type({.kind = Literal::Kind::sequence, .items = {field}}).bytes;
  }
  return fields;
}

/// A name that came from a header still has its escapes.
std::string in_quotes(const std::string& name) {
  const bool has_bare_apostrophe = name.find('\'') != name.npos && name.find('"') == name.npos;
  const char quote = has_bare_apostrophe ? '"' : '\'';
  return quote + name + quote;
}

/// Returns the header's text, and sets `end` to where the elements start.
std::string read_header(ByteSource& contents, std::int64_t& end) {
  const auto read = [&](std::int64_t count) {
    if (end + count > contents.size())
      throw Malformed(fmt::format(
          "it is truncated: expected a .npy header, but found only {} bytes", contents.size()));
    std::string text(count, '\0');
    contents.read_at(end, std::as_writable_bytes(std::span(text)));
    end += count;
    return text;
  };
  const std::string start = read(kMagic.size() + 2);
  if (!start.starts_with(kMagic))
    throw Malformed("expected a .npy file, as numpy.save writes, but found other bytes");
  const int version = static_cast<unsigned char>(start[kMagic.size()]);
  if (version < 1 || version > 3)
    throw Malformed(fmt::format("expected .npy version 1, 2 or 3, but found {}", version));
  std::uint32_t length = 0;
  const std::string digits = read(version == 1 ? 2 : 4);
  std::memcpy(&length, digits.data(), digits.size());
  if (length > kLargestHeader) damaged("a shorter one");
  if (version == 3) return read(length);
  std::string text;  // From Latin-1 to UTF-8.
  for (const unsigned char letter : read(length)) {
    if (letter >= 0x80) text += char(0xc0 | letter >> 6);
    text += char(letter >= 0x80 ? letter & 0xbf : letter);
  }
  return text;
}

}  // namespace

std::string npy_description(const Type& type) {
  if (is_short_string(type)) return fmt::format("'|S{}'", size_of(type));
  if (is_utc(type)) return "'<M8[us]'";
  if (type.kind != Type::Kind::tuple) {
    const Number number = element_of(type).fields[0].number;
    return fmt::format("'{}{}{}'", number.bytes == 1 ? '|' : '<', "biufc"[int(number.kind)],
                       number.bytes);
  }
  std::vector<std::string> fields;
  for (std::size_t i = 0; i < type.fields.size(); ++i) {
    Shape shape;
    const std::string item = npy_description(unfold(type.fields[i], shape));
    fields.push_back(fmt::format("({}, {}{})", in_quotes(field_name(type, i)), item,
                                 shape.empty() ? "" : ", " + to_string(shape)));
  }
  return fmt::format("[{}]", fmt::join(fields, ", "));
}

std::unique_ptr<StridedSource> open_npy(std::unique_ptr<ByteSource> contents) {
  auto array = std::make_unique<StridedSource>();
  const Literal header = Literal::parse(read_header(*contents, array->offset));
  array->element = parse_type(entry(header, "descr"));
  array->shape = parse_shape(entry(header, "shape"));

  const std::int64_t item = array->element.bytes;
  const std::int64_t needed = volume(Shape{volume(array->shape), item});
  if (needed > contents->size() - array->offset)
    throw Malformed(fmt::format(
        "it is truncated: expected {} bytes of data for the shape {}, but found only {}", needed,
        to_string(array->shape), contents->size() - array->offset));

  // `numpy.save` can put further arrays in an open file.
  if (std::string next(kMagic.size(), '\0');
      array->offset + needed + std::ssize(next) <= contents->size()) {
    contents->read_at(array->offset + needed, std::as_writable_bytes(std::span(next)));
    array->rows_left_out = next == kMagic ? 1 : 0;
  }
  array->strides = packed_strides(array->shape, item, entry(header, "fortran_order").number != 0);
  array->contents = std::move(contents);
  return array;
}

std::unique_ptr<DenseSource> open_npy(std::unique_ptr<ByteSource> contents, const Type& wanted) {
  std::unique_ptr<StridedSource> array = open_npy(std::move(contents));
  Shape inner;
  const Type& item = unfold(wanted, inner);
  if (!is_catalogue_type(item) && std::ranges::none_of(item.fields, is_catalogue_type))
    return array;
  std::int64_t end = 0;
  const Literal header = Literal::parse(read_header(*array->contents, end));
  return with_names_and_times(std::move(array), names_and_times(entry(header, "descr"), item));
}

std::string npy_header(const Type& element, Shape shape) {
  const std::string descr = npy_description(unfold(element, shape));
  return npy_header(descr, shape);
}

std::string npy_header(std::string_view descr, const Shape& shape) {
  std::string text = fmt::format("{{'descr': {}, 'fortran_order': False, 'shape': {}, }}", descr,
                                 to_string(shape));
  const bool is_plain =
      text.size() < 60000 && std::ranges::none_of(text, [](char c) { return c & 0x80; });
  const std::size_t length_bytes = is_plain ? 2 : 4;
  text.append(63 - (kMagic.size() + 2 + length_bytes + text.size()) % 64, ' ').push_back('\n');
  std::string header(kMagic);
  header += {is_plain ? '\1' : '\3', '\0'};
  for (std::size_t i = 0; i < length_bytes; ++i) header += char(text.size() >> 8 * i);
  return header + text;
}

}  // namespace tessel::files
