#include "compiler/emit/types.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "base/errors.h"
#include "base/types/values.h"

namespace tessel::emit {
namespace {

using Kind = Type::Kind;

template <class Real, class Bits>
std::string real(std::span<const std::byte> bytes, const char* type) {
  const Real value = from_bytes<Real>(bytes.data());
  if (std::isfinite(value)) return fmt::format("{}({:a})", type, double(value));
  return fmt::format("tk::bit_cast<{}>(uint{}_t({}u))", type, 8 * sizeof(Bits),
                     from_bytes<Bits>(bytes.data()));
}

/// The types and offsets of the members of a value that is not a scalar.
std::vector<std::pair<Type, std::size_t>> members_of(const Type& type) {
  std::vector<std::pair<Type, std::size_t>> members;
  auto repeat = [&](const Type& member) {
    for (std::size_t at = 0; at < size_of(type); at += size_of(member))
      members.emplace_back(member, at);
  };
  if (type.is_complex()) repeat({type.kind == Kind::c64 ? Kind::f32 : Kind::f64});
  if (type.kind == Kind::small) repeat(type.fields[0]);
  if (type.kind == Kind::region) repeat(Type::integer());
  for (std::size_t i = 0; type.kind == Kind::tuple && i < type.fields.size(); ++i)
    members.emplace_back(type.fields[i], offset_of(type, i));
  return members;
}

}  // namespace

Scalars scalars_of(const Type& type) {
  if (type.fields.empty() && !type.is_complex()) return {{"", type}};
  Scalars scalars;
  for (int i = 0; const auto& [member, offset] : members_of(type)) {
    const std::string selector = type.is_complex()          ? (i == 0 ? ".re" : ".im")
                                 : type.kind == Kind::small ? fmt::format(".at[{}]", i)
                                                            : fmt::format(".f{}", i);
    for (const auto& [path, scalar] : scalars_of(member))
      scalars.emplace_back(selector + path, scalar);
    ++i;
  }
  return scalars;
}

std::string TypeNames::name(const Type& type) {
  static const char* const kScalars[] = {"bool",   "int32_t", "int64_t", "float",
                                         "double", "tk::c64", "tk::c128"};
  switch (type.kind) {
    case Kind::small:
      return fmt::format("tk::Small<{}, {}>", name(type.fields[0]), type.length);
    case Kind::region:
      return type.length == 1 ? "tk::Range" : fmt::format("tk::Region<{}>", type.length);
    case Kind::string:
      return "tk::String";
    case Kind::table:
      return fmt::format("tk::Table<{}>", name(type.fields[0]));
    case Kind::tuple: {
      std::string members;
      for (std::size_t i = 0; i < type.fields.size(); ++i)
        members += fmt::format(" {} f{};", name(type.fields[i]), i);
      const auto [entry, is_new] = structs_.emplace(members, fmt::format("T{}", structs_.size()));
      if (is_new)
        definitions_.emplace_back(entry->second,
                                  fmt::format("struct {} {{{} }};\n", entry->second, members));
      return entry->second;
    }
    default:
      return kScalars[static_cast<int>(type.kind)];
  }
}

std::string TypeNames::literal(const Type& type, std::span<const std::byte> bytes) {
  bytes = bytes.first(size_of(type));
  if (std::ranges::count(bytes, std::byte(0)) == std::ssize(bytes)) return name(type) + "{}";
  switch (type.kind) {
    case Kind::boolean:
      return "true";
    case Kind::i32:
      return fmt::format("int32_t({})", from_bytes<std::int32_t>(bytes.data()));
    case Kind::i64:
      if (from_bytes<std::int64_t>(bytes.data()) == INT64_MIN) return "int64_t(INT64_MIN)";
      return fmt::format("int64_t({})", from_bytes<std::int64_t>(bytes.data()));
    case Kind::f32:
      return real<float, std::uint32_t>(bytes, "float");
    case Kind::f64:
      return real<double, std::uint64_t>(bytes, "double");
    case Kind::string: {
      std::string text;
      for (auto next = bytes.begin(); next != bytes.end() && *next != std::byte(0); ++next)
        text += fmt::format("\\{:03o}", int(*next));
      return fmt::format("tk::String{{\"{}\"}}", text);
    }
    default: {
      std::vector<std::string> members;
      for (const auto& [member, offset] : members_of(type))
        members.push_back(literal(member, bytes.subspan(offset)));
      return fmt::format(
          type.kind == Kind::small ? fmt::runtime("{}{{{{{}}}}}") : fmt::runtime("{}{{{}}}"),
          name(type), fmt::join(members, ", "));
    }
  }
}

}  // namespace tessel::emit
