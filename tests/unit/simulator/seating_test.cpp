#include "cluster/protocol/seating.h"

#include <gtest/gtest.h>

#include <deque>
#include <numeric>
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

TEST(Seating, NoWishPutsBothCopiesInOneThirdWhereEveryPairFallsShortByAFraction) {
  std::deque<NodeProfile> profiles;
  Machines all;
  for (int i = 0; i < 10; ++i) {
    const std::string name = "node" + std::to_string(i);
    all.push_back(&profiles.emplace_back(NodeProfile{.peer = name, .name = name}));
  }
  const Machines holders(all.begin() + 4, all.end());
  for (std::vector<int> wished{0, 1, 2, 3, 4, 5}; std::ranges::next_permutation(wished).found;) {
    const std::vector<int> partners = choose_partners(holders, all, wished);
    for (int i = 0; i < 6; ++i) ASSERT_GE(std::abs(partners[i] - i), 3);
  }
}

TEST(Seating, SuspectsCountInTheLineOfWhichAThirdMayBeLost) {
  std::deque<NodeProfile> profiles;
  Machines suspects, trusted;
  for (int i = 0; i < 15; ++i) {
    const std::string name = std::to_string(i);
    (i < 5 ? suspects : trusted)
        .push_back(&profiles.emplace_back(NodeProfile{.peer = name, .name = name}));
  }
  const JobTerms job{.processes = 8, .tiles = 8, .machines = 8};
  const Roster roster = seat_machines(job, {}, trusted, {}, "5", {}, suspects)->roster;
  const auto place = [&](int seat) { return std::stoi(roster.seats.at(seat).name); };
  for (int seat = 0; seat < roster.holders; ++seat)
    EXPECT_GE(std::abs(place(seat) - place(roster.partner_of(seat))), 5);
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

/// Whether some pairing puts each holder's partner at least a third of the `line` away.
bool can_be_apart(const Machines& line, const Machines& holders) {
  const auto place = [&](int holder) { return std::ranges::find(line, holders[holder]); };
  std::vector<int> partners(holders.size());
  std::iota(partners.begin(), partners.end(), 0);
  while (std::ranges::next_permutation(partners).found) {
    bool are_apart = true;
    for (int holder = 0; holder < std::ssize(holders); ++holder)
      are_apart &= 3 * std::abs(place(holder) - place(partners[holder])) >= std::ssize(line);
    if (are_apart) return true;
  }
  return false;
}

void expect_no_needless_move(const JobTerms& job, const Machines& all, const Peer& first,
                             int lost) {
  const Roster before = seat_machines(job, {}, all, {}, first)->roster;
  const Peer& gone = before.seats.at(lost).peer;
  Machines living = all;
  std::erase_if(living, [&](auto* one) { return one->peer == gone; });
  Machines survivors;
  Machines spares;
  std::vector<CopySource> sources;
  for (const NodeProfile* one : living) {
    const int seat = before.seat_of(one->peer).value();
    (before.is_spare(seat) ? spares : survivors).push_back(one);
    if (before.is_spare(seat)) continue;
    for (const TileRun tiles : {before.tiles_of(seat), before.guarded_by(seat)})
      sources.push_back({one->peer, {}, tiles});
  }
  const auto would_do = [&](const NodeProfile* spare) {
    Machines holders = survivors;
    holders.push_back(spare);
    return can_be_apart(living, holders);
  };
  if (std::ranges::none_of(spares, would_do)) return;
  const Roster after =
      seat_machines(job, {}, living, sources, first == gone ? survivors[0]->peer : first)->roster;
  const auto stays = [&](auto* one) {
    return after.seat_of(one->peer) == before.seat_of(one->peer);
  };
  EXPECT_TRUE(std::ranges::all_of(survivors, stays))
      << job.machines << " of " << all.size() << ", led by " << first << ", without " << gone;
}

// Of five machines only the first, third and fifth are all a third apart, whoever has survived.
TEST(Seating, ASurvivorIsMovedOnlyIfNoSpareWouldKeepTheCopiesApart) {
  for (int count = 2; count <= 6; ++count) {
    for (int spares = 2; spares <= 6; ++spares) {
      std::deque<NodeProfile> profiles;
      Machines all;
      for (int i = 0; i < count + spares; ++i) {
        const std::string name = "node" + std::to_string(i);
        all.push_back(&profiles.emplace_back(NodeProfile{.peer = name, .name = name}));
      }
      const JobTerms job{.processes = count, .tiles = count, .machines = count};
      for (const NodeProfile* first : all)
        for (int lost = 0; lost < count; ++lost)
          expect_no_needless_move(job, all, first->peer, lost);
    }
  }
}

}  // namespace
}  // namespace tessel::protocol
