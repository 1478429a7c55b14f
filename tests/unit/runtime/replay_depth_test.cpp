#include "runtime/replay_depth.h"

#include <gtest/gtest.h>

#include <map>

namespace tessel::runtime {
namespace {

/// What a trip costs on average, by depth. A dry trip always costs 60, and the one that stores pays
/// for the rest of its cycle.
using Paces = std::map<int, int>;

/// Runs a loop as `Replay` does, on a made-up clock, and counts its trips by their depths. With
/// `defers`, every second trip has an update to make. A save follows every `interval` trips.
std::map<int, int> trips_by_depth(const Paces& paces, bool defers, int trips, int interval = 9999) {
  constexpr int kDry = 60, kUpdate = 20, kSave = 300;
  ReplayDepth chooser;
  ReplayDepth::Clock::time_point now;
  std::map<int, int> counts;
  for (int trip = 0, depth = 1, dry_trips = 0; trip < trips; ++trip) {
    const bool is_due = defers && trip % 2 == 1;
    const bool begins_cycle = dry_trips == 0 && (is_due || !defers);
    const int chosen = chooser.for_trip(now, begins_cycle);
    if (dry_trips == 0) depth = chosen == 2 && !begins_cycle ? 1 : chosen;
    ++counts[depth];
    dry_trips = (dry_trips + 1) % depth;
    const int cost = dry_trips > 0 ? kDry : depth * paces.at(depth) - (depth - 1) * kDry;
    now += std::chrono::milliseconds(cost + (is_due ? kUpdate : 0));
    if ((trip + 1) % interval == 0) now += std::chrono::milliseconds(kSave);
  }
  return counts;
}

TEST(ReplayDepth, FindsTheFastestByTwoPercent) {
  for (const bool defers : {false, true}) {
    EXPECT_GT(trips_by_depth({{1, 100}, {2, 102}, {3, 104}}, defers, 2000)[1], 1800) << defers;
    EXPECT_GT(trips_by_depth({{1, 102}, {2, 100}, {3, 102}}, defers, 2000)[2], 1800) << defers;
    EXPECT_GT(trips_by_depth({{1, 104}, {2, 102}, {3, 100}}, defers, 2000)[3], 1800) << defers;
  }
}

TEST(ReplayDepth, IsNotMisledBySaves) {
  for (int interval = 6; interval <= 50; ++interval)
    EXPECT_GT(trips_by_depth({{1, 100}, {2, 110}, {3, 120}}, true, 2000, interval)[1], 1800)
        << interval;
}

TEST(ReplayDepth, EndsAHopelessTrialAfterOneCycle) {
  for (const bool defers : {false, true})
    EXPECT_EQ(trips_by_depth({{1, 100}, {2, 145}, {3, 160}}, defers, 40)[2], 2) << defers;
}

}  // namespace
}  // namespace tessel::runtime
