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
    first_.begin({}, {}, HeldCopy::Use::soon, [] {});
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
  auto adoption = std::async(std::launch::async,
                             [&] { second_.begin(saved_, {}, HeldCopy::Use::soon, [] {}); });
  EXPECT_EQ(adoption.wait_for(std::chrono::milliseconds(200)), std::future_status::timeout);
  EXPECT_FALSE(exists(file_of(second_)));
  slow_write.unlock();
  adoption.get();
  EXPECT_TRUE(equivalent(file_of(first_), file_of(second_)));
}

TEST_F(HeldCopies, ACopyThatLosesItsNameAfterItsAdoptionIsNotSavedEmpty) {
  first_.close();
  second_.begin(saved_, {}, HeldCopy::Use::soon, [] {});
  for (const HeldCopy* copy : {&first_, &second_}) remove(file_of(*copy));
  const CheckpointId again{{2}, saved_.iteration};
  Parcel parcel{again, 1};
  parcel.add({.offset = Part::kKept, .bytes = sizeof page_, .hash = hash_bytes(page_)});
  second_.add(parcel, {}, nullptr);
  EXPECT_EQ(second_.write_until_synced(), again.iteration);
  EXPECT_TRUE(find_intact(file_of(second_), again, [](const auto& read) { read(); }));
}

/// Another machine gathers a checkpoint that has one optional part, and only guards it.
class OwedParts : public HeldCopies {
 protected:
  OwedParts() {
    save(first_, with_part_, part_);
    guarded_.begin(with_part_, origins(), HeldCopy::Use::later, [] {});
    save(guarded_, again_, kept());
  }

  Part kept() const {
    Part part = part_;
    part.offset = Part::kKept;
    return part;
  }
  Origins origins() const {
    return {{{{0, 1}, [this] { return read_copy(file_of(first_)); }}}};
  }
  void save(HeldCopy& copy, const CheckpointId& checkpoint, const Part& part) const {
    Parcel parcel{checkpoint, 1};
    parcel.add(part);
    copy.add(parcel, std::span(part.is_optional() ? page_ : other_page_).first(parcel.bytes),
             nullptr);
    EXPECT_EQ(copy.write_until_synced(), checkpoint.iteration);
  }
  bool has_its_part(const HeldCopy& copy, const CheckpointId& checkpoint) const {
    const auto reader = read_copy(other_store_->directory / copy.name().file_name());
    std::vector<std::byte> bytes(kPageBytes);
    return reader->read_part(reader->manifest(checkpoint).value().parts.at(0), bytes);
  }

  alignas(kPageBytes) const std::byte other_page_[kPageBytes]{std::byte{9}};
  const Part part_{.key = job::kFirstOptionalKey,
                   .bytes = sizeof page_,
                   .hash = hash_bytes(page_),
                   .unpacked_bytes = sizeof page_};
  const CheckpointId with_part_{{1}, 50}, again_{{2}, 50};
  const std::shared_ptr<CopyStore> other_store_{
      new CopyStore{directory_.path / "job-y", {}, std::make_shared<Activity>()}};
  HeldCopy guarded_{other_store_, {{2}, {0, 1}}};
};

TEST_F(OwedParts, ComeAfterTheFirstSave) {
  EXPECT_FALSE(has_its_part(guarded_, again_));
  guarded_.fetch_the_rest();
  EXPECT_TRUE(has_its_part(guarded_, again_));
}

TEST_F(OwedParts, AreFetchedByTheEpochThatAdoptsTheCopy) {
  first_.close();
  second_.begin(with_part_, {}, HeldCopy::Use::soon, [] {});
  save(second_, again_, kept());
  guarded_.close();
  HeldCopy own{other_store_, {{3}, {0, 1}}};
  own.begin(again_, origins(), HeldCopy::Use::soon, [] {});
  save(own, {{3}, 50}, kept());
  own.fetch_the_rest();
  EXPECT_TRUE(has_its_part(own, {{3}, 50}));
}

TEST_F(OwedParts, AreReadFromTheOriginsMeanwhile) {
  OwedCopyReader reader(read_copy(other_store_->directory / guarded_.name().file_name()),
                        with_part_, origins().nearest);
  const Part owed = reader.manifest(again_).value().parts.at(0);
  std::vector<std::byte> bytes(kPageBytes);
  EXPECT_TRUE(reader.read_part(owed, bytes) && std::ranges::equal(bytes, page_));
  reader.drop_origins();
  EXPECT_FALSE(reader.read_part(owed, bytes));
}

TEST_F(OwedParts, AreNotWrittenOverWhatHasTakenTheirPlace) {
  const Part other{
      .bytes = kPageBytes, .hash = hash_bytes(other_page_), .unpacked_bytes = kPageBytes};
  for (const std::int64_t iteration : {51, 52}) save(guarded_, {{2}, iteration}, other);
  guarded_.fetch_the_rest();
  for (const std::int64_t iteration : {51, 52})
    EXPECT_TRUE(has_its_part(guarded_, {{2}, iteration}));
}

}  // namespace
}  // namespace tessel::node
