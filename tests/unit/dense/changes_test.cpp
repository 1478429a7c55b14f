#include "data/dense/changes.h"

#include <gtest/gtest.h>

#include <random>

namespace tessel::dense {
namespace {

/// As a store does, it keeps what an extent held when it first had its place and version.
TEST(Changes, ExtentsStoredOnceGiveBackEveryElement) {
  const Box whole{2, {0, 0}, {24, 24}};
  for (unsigned seed = 0; seed < 200; ++seed) {
    std::mt19937 random(seed);
    Changes changes;
    std::vector<std::uint64_t> values(whole.size());
    std::vector<std::pair<std::uint64_t, std::vector<std::uint64_t>>> stored;
    for (std::uint64_t version = 1; version < 300; ++version) {
      Box box{2};
      for (int d : {0, 1}) {
        box.low[d] = random() % 24;
        box.high[d] = std::min<std::int64_t>(24, box.low[d] + random() % (2 + seed % 20));
      }
      changes.add(box, version);
      for (std::int64_t i = 0; i < box.size(); ++i)
        values[whole.offset_of(box.position_at(i))] = version;
      if (random() % (1 + seed % 17) != 0) continue;

      const auto extents = changes.seal(/*element_bytes=*/seed % 2 ? 1 << 10 : 1 << 20);
      stored.resize(extents.size());
      std::vector<std::uint64_t> restored(whole.size());
      for (auto kept = stored.begin(); const auto& [extent, its_version] : extents) {
        if (kept->first != its_version) *kept = {its_version, values};
        for (std::int64_t i = 0; i < extent.size(); ++i) {
          const std::int64_t at = whole.offset_of(extent.position_at(i));
          restored[at] = kept->second[at];
        }
        ++kept;
      }
      ASSERT_EQ(restored, values) << "seed " << seed << ", version " << version;
    }
  }
}

}  // namespace
}  // namespace tessel::dense
