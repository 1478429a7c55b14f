// A directory that takes its changes back from a checkpoint has the old list or the new one.
#include <gmock/gmock.h>

#include "cluster/life/changes.h"
#include "simulator/fake_shelf.h"

namespace tessel::simulator {
namespace {

struct PowerCut {};

TEST(RecallingChanges, IsOneStepWhereverThePowerGoes) {
  const job::Changes own{{{{"step", "5"}}}, {{{"limit", "9"}}}};
  const job::Changes made{{{{"step", "3"}}, true, {4}}, {{{"step", "4"}}, true, {8}}};
  job::Changes both = made;
  both.insert(both.end(), own.begin(), own.end());
  for (int cut_at = 0; cut_at < 60; ++cut_at) {
    Clock chance(cut_at);
    int steps_left = -1;
    const auto shelf = std::make_shared<FakeShelf>(chance, [&](const std::string& /*deed*/) {
      if (steps_left-- == 0) throw PowerCut();
    });
    const life::Book book(shelf);
    for (const job::Change& change : own) life::ask_for(book, {}, change.values);
    steps_left = cut_at;
    try {
      life::recall_changes(book, {}, {}, made);
    } catch (const PowerCut&) {
      shelf->cut_power();
    }
    steps_left = -1;
    ASSERT_THAT(life::changes_in(book), testing::AnyOf(own, both)) << "at step " << cut_at;
    life::recall_changes(book, {}, {}, made);
    book.begin(1, 1, /*is_on_network=*/false);  // That removes what is superseded.
    ASSERT_EQ(life::changes_in(book), both) << "at step " << cut_at;
  }
}

}  // namespace
}  // namespace tessel::simulator
