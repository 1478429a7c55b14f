#include "cluster/protocol/seating.h"

#include <gtest/gtest.h>

#include <deque>
#include <random>
#include <set>

namespace tessel::protocol {
namespace {

using Copies = std::set<std::pair<Peer, TileRun>>;

Copies copies_of(const Roster& roster) {
  Copies copies;
  for (int seat = 0; seat < roster.holders; ++seat) {
    copies.insert({roster.seats.at(seat).peer, roster.tiles_of(seat)});
    copies.insert({roster.seats.at(seat).peer, roster.guarded_by(seat)});
  }
  return copies;
}

TEST(Seating, ALossMovesLittleMoreThanTheTwoSharesThatWereLost) {
  std::mt19937 random(1);
  for (int count : {2, 3, 4, 5, 6, 7, 8, 9, 16, 33, 136, 500}) {
    const int spares = 1 + count / 16;
    const JobTerms job{.processes = 2 * count, .tiles = 4 * count, .machines = count};
    std::deque<NodeProfile> profiles;
    Machines living;
    const auto add_machine = [&] {
      const std::string name = "node" + std::to_string(profiles.size());
      living.push_back(&profiles.emplace_back(NodeProfile{.peer = name, .name = name}));
    };
    for (int i = 0; i < count + spares; ++i) add_machine();
    Roster roster = seat_machines(job, {}, living, {}, living.front()->peer)->roster;
    int all_moved = 0;
    for (int loss = 0; loss < 30; ++loss) {
      const int seat = random() % count;
      const Peer lost = roster.seats.at(seat).peer;
      std::erase_if(living, [&](const NodeProfile* one) { return one->peer == lost; });
      const Copies before = copies_of(roster);
      std::vector<CopySource> sources;
      for (const auto& [peer, tiles] : before) {
        if (peer != lost) sources.push_back({peer, {}, tiles});
      }
      roster = seat_machines(job, {}, living, sources, roster.seats.at(seat == 0).peer)->roster;
      const Copies after = copies_of(roster);
      ASSERT_EQ(after.size(), 2 * count);
      const auto moved =
          std::ranges::count_if(after, [&](auto& one) { return !before.contains(one); });
      if (loss == 0) {
        EXPECT_LE(moved, 3 * 2) << count << " machines";
      }
      all_moved += moved;
      add_machine();
    }
    // Later losses bring partners too near each other, and several may have to trade at once.
    EXPECT_LE(all_moved, 30 * 5) << count << " machines";
  }
}

TEST(Seating, ALossLeavesEverySurvivorItsTiles) {
  for (int count : {2, 3, 4, 5, 8, 9, 33}) {
    const JobTerms job{.processes = 2 * count, .tiles = 4 * count, .machines = count};
    std::deque<NodeProfile> profiles;
    Machines all;
    for (int i = 0; i <= count; ++i) {
      const std::string name = "node" + std::to_string(i);
      all.push_back(&profiles.emplace_back(NodeProfile{.peer = name, .name = name}));
    }
    const Roster before = seat_machines(job, {}, all, {}, all.front()->peer)->roster;
    for (int lost = 0; lost < count; ++lost) {
      Machines living = all;
      std::erase_if(living, [&](auto* one) { return one->peer == before.seats.at(lost).peer; });
      std::vector<CopySource> sources;
      for (int seat = 0; seat < count; ++seat) {
        if (seat == lost) continue;
        for (const TileRun tiles : {before.tiles_of(seat), before.guarded_by(seat)})
          sources.push_back({before.seats.at(seat).peer, {}, tiles});
      }
      const Roster after =
          seat_machines(job, {}, living, sources, before.seats.at(lost == 0).peer)->roster;
      for (int seat = 0; seat < count; ++seat)
        EXPECT_EQ(after.seats.at(seat).peer == before.seats.at(seat).peer, seat != lost)
            << "seat " << seat << " of " << count << ", after losing " << lost;
    }
  }
}

}  // namespace
}  // namespace tessel::protocol
