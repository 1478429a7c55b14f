#include "cluster/node/held_copy.h"

#include <gtest/gtest.h>

#include <future>

#include "base/hash.h"
#include "temporary_directory.h"

namespace tessel::node {
namespace {

using namespace checkpoint;

/// A store whose first epoch has saved one page of one tile.
class HeldCopies : public testing::Test {
 protected:
  HeldCopies() {
    first_.begin({}, {}, [] {});
    Parcel parcel{saved_, 1};
    parcel.add({.bytes = sizeof page_, .hash = hash_bytes(page_), .unpacked_bytes = sizeof page_});
    first_.add(parcel, page_, nullptr);
    EXPECT_EQ(first_.write_until_synced(), saved_.iteration);
  }

  std::filesystem::path file_of(const HeldCopy& copy) const {
    return store_->directory / copy.name().file_name();
  }

  alignas(kPageBytes) const std::byte page_[kPageBytes]{std::byte{7}};
  TemporaryDirectory directory_;
  const std::shared_ptr<CopyStore> store_{
      new CopyStore{directory_.path / "job-x", {}, std::make_shared<Activity>()}};
  const CheckpointId saved_{{1}, 25};
  HeldCopy first_{store_, {{1}, {0, 1}}}, second_{store_, {{2}, {0, 1}}};
};

TEST_F(HeldCopies, AFileIsNotAdoptedWhileAnEarlierEpochIsStillInAWrite) {
  first_.close();
  std::shared_lock slow_write(store_->writing);
  auto adoption = std::async(std::launch::async, [&] { second_.begin(saved_, {}, [] {}); });
  EXPECT_EQ(adoption.wait_for(std::chrono::milliseconds(200)), std::future_status::timeout);
  EXPECT_FALSE(exists(file_of(second_)));
  slow_write.unlock();
  adoption.get();
  EXPECT_TRUE(equivalent(file_of(first_), file_of(second_)));
}

TEST_F(HeldCopies, ACopyThatLosesItsNameAfterItsAdoptionIsNotSavedEmpty) {
  first_.close();
  second_.begin(saved_, {}, [] {});
  for (const HeldCopy* copy : {&first_, &second_}) remove(file_of(*copy));
  const CheckpointId again{{2}, saved_.iteration};
  Parcel parcel{again, 1};
  parcel.add({.offset = Part::kKept, .bytes = sizeof page_, .hash = hash_bytes(page_)});
  second_.add(parcel, {}, nullptr);
  EXPECT_EQ(second_.write_until_synced(), again.iteration);
  EXPECT_TRUE(find_intact(file_of(second_), again, [](const auto& read) { read(); }));
}

}  // namespace
}  // namespace tessel::node
