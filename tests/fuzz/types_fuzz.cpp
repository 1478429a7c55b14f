// Any text, as a parameter of any type, gives a value that can be printed, or a UserError. The
// first byte picks the type.
#include "base/errors.h"
#include "base/types/values.h"

// NOLINTNEXTLINE(readability-identifier-naming)
extern "C" int LLVMFuzzerTestOneInput(const char* data, std::size_t size) {
  using tessel::Type;
  using Kind = Type::Kind;
  static const Type record{.fields = {Type::integer(), Type::small({Kind::c64}, 2), {Kind::string}},
                           .name = "R",
                           .field_names = {"a", "b", "c"}};
  static const std::vector<Type> types{Type::boolean(), {Kind::i32},
                                       Type::integer(), {Kind::f32},
                                       Type::real(),    {Kind::c128},
                                       {Kind::string},  Type::region(2),
                                       record,          Type::small({Kind::string}, 2)};
  if (size == 0) return 0;
  const Type& type = types[static_cast<unsigned char>(data[0]) % types.size()];
  try {
    format_value(type, parse_value("p", type, {data + 1, size - 1}).data());
  } catch (const tessel::UserError&) {
  }
  return 0;
}
