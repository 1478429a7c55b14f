#include "base/files/elements.h"

#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <limits>

#include "base/errors.h"
#include "base/types/catalogue_types.h"

namespace tessel::files {
namespace {

static_assert(std::endian::native == std::endian::little);

using Kind = Number::Kind;

/// The bytes of each float in a number, or 0 if it has none.
int float_bytes(Number number) {
  if (number.kind == Kind::complex) return number.bytes / 2;
  return number.kind == Kind::real ? number.bytes : 0;
}

template <class Float>
bool has_nan(const std::byte* bytes, std::size_t count) {
  const auto* values = reinterpret_cast<const Float*>(bytes);
  Float found = 0;
#pragma omp simd reduction(+ : found)
  for (std::size_t i = 0; i < count; ++i) found += values[i] != values[i] ? 1 : 0;
  return found != 0;
}

template <class Float>
void make_nan_canonical(std::byte* bytes) {
  Float value;
  std::memcpy(&value, bytes, sizeof value);
  if (value != value) value = std::numeric_limits<Float>::quiet_NaN();
  std::memcpy(bytes, &value, sizeof value);
}

bool is_packed(const Element& element, const std::byte* elements, std::size_t count) {
  if (element.is_record()) return false;
  const int width = float_bytes(element.fields[0].number);
  if (width == 4) return !has_nan<float>(elements, count * element.bytes / 4);
  return width == 0 || !has_nan<double>(elements, count * element.bytes / 8);
}

}  // namespace

std::string to_string(Number number) {
  static const char* const kNames[] = {"bool", "int", "uint", "float", "complex", "IBM float"};
  if (number.kind == Kind::boolean) return "bool";
  return fmt::format("{}{}", kNames[static_cast<int>(number.kind)], 8 * number.bytes);
}

void Element::add(const std::string& name, const Element& member, std::size_t offset) {
  constexpr std::size_t kMostFields = 1 << 16;
  if (fields.size() + member.fields.size() + others.size() + member.others.size() > kMostFields)
    throw Malformed(fmt::format("expected records of at most {} numbers", kMostFields));
  const auto joined = [&](const std::string& inner) {
    return name + (inner.empty() || inner.starts_with('[') ? "" : ".") + inner;
  };
  for (const Field& field : member.fields)
    fields.push_back({field.number, offset + field.offset, joined(field.name)});
  for (const std::string& other : member.others) others.push_back(joined(other));
  // Padding has no name.
  if (member.fields.empty() && member.others.empty() && !name.empty()) others.push_back(name);
}

Element Element::repeated(std::int64_t count) const {
  Element row{.bytes = count * bytes};
  for (std::int64_t i = 0; i < count && !fields.empty(); ++i)
    row.add(fmt::format("[{}]", i), *this, i * bytes);
  return row;
}

std::string field_name(const Type& tuple, std::size_t field) {
  return tuple.field_names.empty() ? fmt::format("f{}", field) : tuple.field_names[field];
}

Element element_of(const Type& type) {
  const int bytes = static_cast<int>(size_of(type));
  if (type.kind == Type::Kind::boolean) return Element::of({Kind::boolean, bytes});
  if (type.is_integer()) return Element::of({Kind::integer, bytes});
  if (type.is_float()) return Element::of({Kind::real, bytes});
  if (type.is_complex()) return Element::of({Kind::complex, bytes});

  if (type.kind == Type::Kind::small) return element_of(type.fields[0]).repeated(type.length);
  if (type.kind != Type::Kind::tuple)
    throw UserError(fmt::format("a file cannot hold values of type {}", to_string(type)));
  Element element{.bytes = size_of(type)};
  for (std::size_t i = 0; i < type.fields.size(); ++i)
    element.add(field_name(type, i), element_of(type.fields[i]), offset_of(type, i));
  return element;
}

ZeroTest::ZeroTest(const Type& type, NegativeZeros negative) : mask_(size_of(type)) {
  for (const auto& field : element_of(type).fields) {
    const int width = negative == NegativeZeros::kept ? 0 : float_bytes(field.number);
    for (int i = 0; i < field.number.bytes; ++i)
      mask_[field.offset + i] = std::byte(width && i % width == width - 1 ? 0x7f : 0xff);
  }
}

bool ZeroTest::test_bytes(const std::byte* element) const {
  std::byte bits{};
  for (std::size_t i = 0; i < mask_.size(); ++i) bits |= element[i] & mask_[i];
  return bits == std::byte{};
}

std::size_t packed_bytes(const Element& element) {
  std::size_t bytes = 0;
  for (const auto& field : element.fields) bytes += field.number.bytes;
  return bytes;
}

const std::byte* pack(const Element& element, const std::byte* elements, std::int64_t count,
                      Bytes& buffer) {
  if (is_packed(element, elements, count)) return elements;
  buffer.resize(count * packed_bytes(element));
  // Where a name was read is no part of its value.
  std::vector<std::size_t> lines;
  for (std::size_t offset = 0; const auto& field : element.fields) {
    if (field.name.ends_with(kLineField)) lines.push_back(offset);
    offset += field.number.bytes;
  }
  std::byte* out = buffer.data();
  for (std::int64_t i = 0; i < count; ++i) {
    std::byte* const first = out;
    for (const auto& field : element.fields) {
      std::memcpy(out, elements + i * element.bytes + field.offset, field.number.bytes);
      const int width = float_bytes(field.number);
      const auto make_canonical =
          width == 4 ? make_nan_canonical<float> : make_nan_canonical<double>;
      for (int at = 0; width && at < field.number.bytes; at += width) make_canonical(out + at);
      out += field.number.bytes;
    }
    for (const std::size_t line : lines) std::memset(first + line, 0, sizeof(std::int64_t));
  }
  return buffer.data();
}

}  // namespace tessel::files
