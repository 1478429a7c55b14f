#include "cluster/checkpoint/store.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "temporary_directory.h"

namespace tessel::checkpoint {
namespace {

TEST(SlotPair, AWriteTornAtAnyByteLeavesTheValueBefore) {
  TemporaryDirectory directory;
  const std::string stem = directory.path / "value", newest = stem + ".1";
  SlotPair slots(stem);
  slots.write("first");
  slots.write("second");
  const std::string before = read_file(newest);
  slots.write("the third value");
  const std::string after = read_file(newest);

  for (std::size_t cut = 0; cut < 60; ++cut) {
    std::string torn = after.substr(0, cut) + before.substr(cut);
    write_file_atomically(newest, torn, Durability::cached);
    EXPECT_EQ(SlotPair(stem).value(), torn == after ? "the third value" : "second") << cut;
  }
}

TEST(Store, RemembersItsPromiseAndItsLatestCommit) {
  TemporaryDirectory directory;
  Store store(directory.path / "job-x");
  const Epoch first{1, 7}, second{2, 9};
  store.write({first, Record{first}, 12});
  store.commit({first, 50});
  EXPECT_EQ(Store(store.directory()).hard_state().store, 12);
  EXPECT_EQ(Store(store.directory()).hard_state().record->checkpoint.iteration, 50);

  // A commit of an earlier epoch, which its successor passed over, does not come back.
  store.write({second, Record{second, 0, {first, 25}}});
  EXPECT_EQ(Store(store.directory()).hard_state().promised, second);
  EXPECT_EQ(Store(store.directory()).hard_state().record->checkpoint.iteration, 25);
}

TEST(Store, OneThatHasLostItsHardStateIsAnotherMachine) {
  TemporaryDirectory directory;
  Store store(directory.path / "job-x");
  store.write({.promised = {1, 7}, .store = 12});
  write_file_atomically(store.directory() / "pledge.1", "garbage, and more than a header of it");
  EXPECT_EQ(Store(store.directory()).hard_state().store, 0);
}

TEST(Store, OfTwoThatShareADirectoryOnlyOneWritesTwice) {
  TemporaryDirectory directory;
  Store first(directory.path / "job-x"), second(first.directory());
  first.write({.promised = {1, 7}, .store = 12});
  EXPECT_THROW(second.write({.promised = {1, 7}, .store = 13}), WorldError);
  first.write({.promised = {2, 7}, .store = 12});
}

TEST(Store, AHardStateThatCannotBeReadIsNotTakenForAnOlderOne) {
  TemporaryDirectory directory;
  Store store(directory.path / "job-x");
  store.write({.promised = {1, 7}, .store = 12});
  std::filesystem::remove(store.directory() / "pledge.0");
  std::filesystem::create_directory(store.directory() / "pledge.0");
  EXPECT_THROW(Store{store.directory()}, WorldError);
}

TEST(Configuration, HasExactlyItsVoters) {
  const std::vector<StoreId> voters{3, 4, 5, 7, 20, 21};
  const Configuration configuration({21, 4, 7, 3, 20, 5});
  EXPECT_EQ(configuration.voters(), voters);
  EXPECT_EQ(configuration.size(), voters.size());
  for (StoreId store = 0; store < 25; ++store)
    EXPECT_EQ(configuration.contains(store), std::ranges::count(voters, store) == 1) << store;
}

}  // namespace
}  // namespace tessel::checkpoint
