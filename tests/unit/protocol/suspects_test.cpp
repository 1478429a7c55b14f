#include "cluster/protocol/suspects.h"

#include <gmock/gmock.h>

namespace tessel::protocol {
namespace {

using testing::ElementsAre;
using testing::Key;
using testing::Pair;

TEST(Suspects, ThoseWhoQueueBehindARingAreCleared) {
  EXPECT_THAT(suspects({{0, {1}}, {1, {2}}, {2, {3}}, {3, {2}}, {4, {0}}}),
              ElementsAre(Pair(2, 3), Pair(3, 2)));
}

TEST(Suspects, WithoutARingAllAreSuspect) {
  EXPECT_THAT(suspects({{0, {}}, {1, {2}}}), ElementsAre(Key(0), Key(1), Key(2)));
}

}  // namespace
}  // namespace tessel::protocol
