#include "base/types/type.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/errors.h"
#include "base/kernel/abi.h"
#include "base/rounding.h"
#include "base/types/scalars.h"

namespace tessel {
namespace {

using Kind = Type::Kind;

std::size_t end_of_fields(const Type& tuple, std::size_t count) {
  std::size_t end = 0;
  for (std::size_t i = 0; i < count; ++i)
    end = round_up(end, align_of(tuple.fields[i])) + size_of(tuple.fields[i]);
  return end;
}

}  // namespace

std::size_t size_of(const Type& type) {
  if (type.is_scalar()) return with_scalar(type, [](auto zero) { return sizeof zero; });
  if (type.kind == Kind::small) return type.length * size_of(type.fields[0]);
  if (type.kind == Kind::region) return type.length * sizeof(kernel::Range);
  if (type.kind == Kind::string) return Type::kStringBytes;
  if (type.kind == Kind::table) return 4 * sizeof(void*);
  // As in C++, even an empty tuple takes a byte.
  return std::max<std::size_t>(1,
                               round_up(end_of_fields(type, type.fields.size()), align_of(type)));
}

std::size_t align_of(const Type& type) {
  if (type.is_complex()) return size_of(type) / 2;
  if (type.is_number()) return size_of(type);
  std::size_t align = type.kind == Kind::region ? alignof(kernel::Range) : 1;
  for (const Type& field : type.fields) align = std::max(align, align_of(field));
  return align;
}

std::size_t offset_of(const Type& tuple, std::size_t field) {
  return round_up(end_of_fields(tuple, field), align_of(tuple.fields[field]));
}

void clear_padding(const Type& type, std::byte* value) {
  if (type.kind == Kind::small && type.fields[0].is_composite()) {
    std::vector<std::byte> mask(size_of(type.fields[0]), ~std::byte{});
    clear_padding(type.fields[0], mask.data());
    if (std::ranges::count(mask, std::byte{}) == 0) return;
    for (std::int64_t i = 0; i < type.length; ++i)
      for (const std::byte kept : mask) *value++ &= kept;
  }
  for (std::size_t i = 0; type.kind == Kind::tuple && i < type.fields.size(); ++i) {
    const std::size_t next = i + 1 < type.fields.size() ? offset_of(type, i + 1) : size_of(type);
    clear_padding(type.fields[i], value + offset_of(type, i));
    std::fill(value + end_of_fields(type, i + 1), value + next, std::byte{});
  }
}

const Type& unfold(const Type& type, std::vector<std::int64_t>& shape) {
  if (type.kind != Kind::small) return type;
  shape.push_back(type.length);
  return unfold(type.fields[0], shape);
}

std::string to_string(const Type& type) {
  static const char* const kScalars[] = {"bool", "i32", "int", "f32", "f64", "c64", "c128"};
  switch (type.kind) {
    case Kind::tuple: {
      if (!type.name.empty()) return type.name;
      std::vector<std::string> fields;
      for (std::size_t i = 0; i < type.fields.size(); ++i)
        fields.push_back((type.field_names.empty() ? "" : type.field_names[i] + ": ") +
                         to_string(type.fields[i]));
      return fmt::format("({})", fmt::join(fields, ", "));
    }
    case Kind::small:
      return fmt::format("{}[{}]", to_string(type.fields[0]), type.length);
    case Kind::region:
      return fmt::format("region({})", type.length);
    case Kind::string:
      return type == Type::strings() ? "strings" : "string";
    case Kind::table:
      return "table of " + to_string(type.fields[0]);
    default:
      return kScalars[static_cast<int>(type.kind)];
  }
}

}  // namespace tessel
