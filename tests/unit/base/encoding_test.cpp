#include "base/encoding.h"

#include <gtest/gtest.h>

namespace tessel::encoding {
namespace {

using Sample = std::map<std::string, std::vector<std::variant<bool, std::optional<double>>>>;
const Sample sample = {{"a", {true, 2.5}}, {"", {std::nullopt}}};

TEST(Encoding, GivesBackWhatWentIn) { EXPECT_EQ(decode<Sample>(encode(sample)), sample); }

TEST(Encoding, RefusesTooFewBytesAndTooMany) {
  const std::string bytes = encode(sample);
  for (std::size_t size = 0; size < bytes.size(); ++size) {
    EXPECT_FALSE(decode<Sample>(bytes.substr(0, size)));
  }
  EXPECT_FALSE(decode<Sample>(bytes + "x"));
}

TEST(Encoding, DoesNotBelieveAHugeLength) {
  EXPECT_FALSE(decode<std::vector<std::string>>(encode(std::uint64_t{1} << 50)));
}

}  // namespace
}  // namespace tessel::encoding
