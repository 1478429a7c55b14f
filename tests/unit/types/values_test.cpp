#include "base/types/values.h"

#include <gmock/gmock.h>

#include <cmath>

#include "base/errors.h"

namespace tessel {
namespace {

using Kind = Type::Kind;

std::string echo(const Type& type, std::string_view text, std::string_view spec = "") {
  return format_value(type, parse_value("x", type, text).data(), spec);
}

TEST(Values, ReadBackAsTheyAreShown) {
  const Type pair = Type::tuple({Type::boolean(), Type::real()});
  const std::pair<Type, std::string> cases[] = {
      {Type::integer(), "-9223372036854775808"},
      {Type::real(), "0.1"},
      {{Kind::f32}, "0.1"},
      {Type::real(), "-inf"},
      {{Kind::c128}, "1.5-2i"},
      {Type::small(pair, 2), "[(true, 1e-30), (false, 2)]"},
      {Type::region(2), "[0..4, -3..4 by 2]"},
      {{Kind::string}, "a, \"b\""},
  };
  for (const auto& [type, text] : cases) EXPECT_EQ(echo(type, text), text);
}

TEST(Values, AcceptWhatJsonAndPythonWrite) {
  EXPECT_EQ(echo(Type::integer(), "1e6"), "1000000");
  EXPECT_EQ(echo(Type::integer(), "40.0"), "40");
  EXPECT_EQ(echo(Type::boolean(), "True"), "true");
  EXPECT_EQ(echo({Kind::c64}, "2j"), "0+2i");
  EXPECT_EQ(echo(Type::tuple({Type::integer(), Type::real()}), "[1,2.5]"), "(1, 2.5)");
}

TEST(Values, RefuseWhatDoesNotFit) {
  for (const char* text : {"", "1.5", "ten", "3 4", "9223372036854775808", "nan", "+-1"})
    EXPECT_THROW(parse_value("n", Type::integer(), text), UserError) << text;
  EXPECT_THROW(parse_value("n", {Kind::i32}, "2147483648"), UserError);
  EXPECT_THROW(parse_value("n", Type::small(Type::real(), 3), "[1, 2]"), UserError);
  EXPECT_THROW(parse_value("n", {Kind::string}, std::string(Type::kStringBytes, 'x')), UserError);
}

TEST(Values, ShowEveryNanAlike) {
  EXPECT_EQ(format_value(Type::real(), to_bytes(-std::nan("7")).data()), "nan");
}

TEST(Values, ApplyAFormatToEachScalar) {
  EXPECT_EQ(echo(Type::small(Type::real(), 2), "1, 2.25", "5.1f"), "[  1.0,   2.2]");
  EXPECT_EQ(check_format(Type::real(), ".3e"), std::nullopt);
  EXPECT_NE(check_format(Type::tuple({Type::real(), Type::integer()}), ".3e"), std::nullopt);
  EXPECT_NE(check_format(Type::real(), "999999999"), std::nullopt);
  EXPECT_NE(check_format(Type::real(), "{}"), std::nullopt);
}

}  // namespace
}  // namespace tessel
