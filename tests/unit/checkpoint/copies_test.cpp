#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/mman.h>

#include <deque>
#include <random>

#include "base/own_folder.h"
#include "cluster/checkpoint/archive.h"
#include "cluster/checkpoint/gathering.h"
#include "cluster/checkpoint/reclaim.h"
#include "cluster/checkpoint/stager.h"
#include "cluster/checkpoint/store.h"
#include "cluster/checkpoint/trickle.h"
#include "cluster/checkpoint/verify.h"
#include "cluster/checkpoint/write_queue.h"
#include "temporary_directory.h"

namespace tessel::checkpoint {
namespace {

constexpr Epoch epoch{3, 0xabc};
constexpr std::uint64_t region = std::uint64_t{1} << 32;

struct Value {
  std::uint64_t version = 0;
  std::string bytes;
  bool is_damaged = false;  // It is listed, and reading it fails.
};
using State = std::map<int, std::map<std::uint64_t, Value>>;  // By tile and key.

/// A node that copies each parcel at once, so that a ring never waits.
struct Planning final : Stager::Node {
  bool has_room_for(std::uint64_t) override { return has_room; }
  void await_slot(int) override {}
  void post(Parcel parcel, const Shelf& shelf) override {
    const SharedMapping staging(file, offset, shelf.memory_bytes);
    const std::shared_ptr<char> copy(allocate_large(Parcel::kMaxBytes, Contents::anything),
                                     [](char* memory) { free_large(memory, Parcel::kMaxBytes); });
    const auto bytes = std::as_writable_bytes(std::span(copy.get(), parcel.bytes));
    std::ranges::copy(staging.bytes().subspan(shelf.offset, parcel.bytes), bytes.begin());
    std::ranges::move(planner.add(parcel, bytes, copy), std::back_inserter(writes));
  }

  Planner planner{TileRun{0, 4}};
  int file = -1;
  std::uint64_t offset = 0;
  bool has_room = true;
  std::vector<Write> writes;
};

/// Two workers with two tiles each, and two holders of their copy.
class Copies : public testing::Test {
 protected:
  Copies() {
    memory_.resize(3 * region);
    node_.file = memory_.get();
    for (int holder : {0, 1}) {
      std::filesystem::create_directories(store(holder));
      writers_.emplace_back(file(holder));
    }
  }

  std::filesystem::path store(int holder) const {
    return Store::directory_of(directory_.path / std::to_string(holder), "x");
  }
  std::filesystem::path file(int holder) const { return store(holder) / name_.file_name(); }

  void set(int tile, std::uint64_t key, std::size_t bytes) {
    Value& value = state_[tile][key];
    ++value.version;
    value.bytes.resize(bytes);
    for (std::size_t i = 0; i < bytes; i += 7) value.bytes[i] = static_cast<char>(random_());
    // Packing makes some pieces smaller, and others larger.
    for (std::size_t i = 7; value.version % 3 == 0 && i < bytes; i += 8) value.bytes[i] = 1;
  }

  std::vector<Write> plan(std::int64_t iteration) {
    for (int worker : {1, 0}) {
      job::Snapshot snapshot;
      for (int tile : {2 * worker, 2 * worker + 1}) {
        auto& pieces = snapshot.images.emplace_back(TileId(tile)).pieces;
        for (const auto& [key, value] : state_[tile]) {
          const auto bytes = std::as_bytes(std::span(value.bytes));
          const std::size_t step = key % 2 == 1 ? bytes.size() : 3001;
          pieces.push_back({key, value.version, bytes.size(), [=](const ByteSink& sink) {
                              for (std::size_t at = 0; at < bytes.size(); at += step)
                                sink(bytes.subspan(at, std::min(step, bytes.size() - at)));
                            }});
        }
      }
      node_.offset = worker * region;
      stagers_[worker].stage(iteration, snapshot, node_, allowance_);
    }
    std::vector<Write> writes = std::exchange(node_.writes, {});
    std::ranges::shuffle(writes, random_);
    return writes;
  }

  /// Returns the bytes written to each holder.
  std::uint64_t save(std::int64_t iteration) { return write_all(plan(iteration)); }

  std::uint64_t write_all(const std::vector<Write>& writes) {
    std::uint64_t bytes = 0;
    for (const Write& write : writes) {
      EXPECT_LE(write.bytes.size(), Write::kMaxBytes);
      for (CopyWriter& writer : writers_)
        EXPECT_EQ(writer.write({&write, 1}), &write == &writes.back());
      bytes += write.bytes.size();
    }
    return bytes;
  }

  /// Gathers the checkpoint from `files` into a new one, and reads that.
  void expect_to_load(std::int64_t iteration, const State& expected,
                      const std::vector<std::filesystem::path>& files) {
    Origins origins;
    for (const auto& path : files)
      origins.nearest.push_back({name_.tiles, [=] { return read_copy(path); }});
    const CheckpointId checkpoint{name_.epoch, iteration};
    const TemporaryDirectory elsewhere;
    CopyWriter writer(elsewhere.path / "gathered");
    const Gathered gathered = gather(
        checkpoint, name_.tiles, origins,
        [&](const Write& write) {
          writer.write({&write, 1});
        },
        [] {});
    fetch_later(gathered.backlog, checkpoint, origins.nearest, [&](const Owed& owed, auto bytes) {
      EXPECT_TRUE(gathered.planner.still_lists(owed.parcel, owed.offset));
      writer.fill_in({.offset = owed.offset, .bytes = bytes});
    })();
    expect_to_read(checkpoint, expected, elsewhere.path / "gathered");
  }

  /// As a new epoch does with the copies of both holders.
  void adopt(Epoch later, std::int64_t iteration) {
    const CheckpointId from{name_.epoch, iteration};
    const CopyName before = std::exchange(name_, {later, name_.tiles});
    writers_.clear();
    for (int holder : {0, 1}) {
      const auto old = store(holder) / before.file_name();
      node_.planner = Planner(find_intact(old, from, [](const auto& read) { read(); }).value());
      ASSERT_TRUE(link_copy(old, name_.file_name(), {}));
      writers_.emplace_back(file(holder));
    }
    for (int worker : {0, 1}) {
      stagers_[worker] = Stager(later, memory_.get(), worker * region);
      stagers_[worker].load(read_copy(file(worker)), from, {2 * worker, 2 * worker + 2});
      stagers_[worker].stage_loaded(node_);
    }
    EXPECT_LT(write_all(std::exchange(node_.writes, {})), 20'000);
  }

  void expect_to_read(const CheckpointId& checkpoint, const State& expected,
                      const std::filesystem::path& copy) {
    for (const auto& image : Stager({}, -1, 0).load(read_copy(copy), checkpoint, {0, 4})) {
      ASSERT_EQ(image.pieces.size(), expected.at(image.tile).size());
      for (const job::SavedImage::Piece& piece : image.pieces) {
        const auto& [key, bytes, open] = piece;
        if (expected.at(image.tile).at(key).is_damaged) {
          EXPECT_THROW(piece.read_all(), WorldError);
          continue;
        }
        std::string text(bytes, '\0');
        const ByteSource source = open();
        for (std::size_t at = 0, step; at < bytes; at += step) {
          step = std::min<std::size_t>(random_() % (key % 2 == 0 ? 700 : 100'000), bytes - at);
          source(std::as_writable_bytes(std::span(text).subspan(at, step)));
        }
        ASSERT_TRUE(text == expected.at(image.tile).at(key).bytes) << image.tile << " " << key;
      }
    }
  }

  void set_optional(int pieces_of_a_tile, std::size_t bytes) {
    for (int tile = 0; tile < 4; ++tile) {
      set(tile, 0, 100'000);
      for (int piece = 0; piece < pieces_of_a_tile; ++piece)
        set(tile, job::kFirstOptionalKey + piece, bytes);
    }
  }

  void flip_byte(int holder, int tile, int part) {
    auto manifest = read_copy(file(holder))->manifest({epoch, 1});
    auto opened = FileDescriptor::open(file(holder), O_RDWR);
    std::byte byte;
    std::uint64_t offset = manifest->parts_of(tile)[part].offset + 5;
    opened.read_at(offset, {&byte, 1});
    byte ^= std::byte{1};
    opened.write_at(offset, {&byte, 1});
  }

  TemporaryDirectory directory_;
  CopyName name_{epoch, {0, 4}};
  FileDescriptor memory_{::memfd_create("staging", 0)};
  Stager stagers_[2] = {{epoch, memory_.get(), 0}, {epoch, memory_.get(), region}};
  Planning node_;
  std::deque<CopyWriter> writers_;
  State state_;
  std::uint64_t allowance_ = 0;
  std::mt19937 random_{1};
};

TEST_F(Copies, TheSavedCheckpointSurvivesAnyPartOfTheNext) {
  const std::size_t sizes[] = {0, 1, 63, 4096, 5000, 70'000, 1 << 20, (1 << 20) + 1, 2'500'000};
  for (std::int64_t iteration = 1; iteration <= 25; ++iteration) {
    State saved = state_;
    for (int change = 0; change < 8; ++change) {
      set(random_() % 4, random_() % 5, sizes[random_() % std::size(sizes)]);
    }
    state_[random_() % 4].erase(5 + random_() % 2);
    set(random_() % 4, 5 + iteration % 2, 100);
    for (const Write& write : plan(iteration)) {
      writers_[0].write({&write, 1});
      if (iteration > 1 && random_() % 3 == 0)
        expect_to_read({epoch, iteration - 1}, saved, file(0));
    }
    if (iteration > 1) expect_to_load(iteration - 1, saved, {file(0)});
    expect_to_load(iteration, state_, {file(0)});
  }
}

TEST_F(Copies, UnchangedPiecesAreNotWrittenAgainAndTheFileStopsGrowing) {
  for (int tile = 0; tile < 4; ++tile) set(tile, 0, 3'000'000);
  save(1);
  std::uintmax_t size = 0;
  for (std::int64_t iteration = 2; iteration < 30; ++iteration) {
    for (int tile = 0; tile < 4; ++tile) set(tile, 1, 100'000);
    EXPECT_LT(save(iteration), 450'000);
    if (iteration == 5) size = std::filesystem::file_size(file(1));
  }
  EXPECT_EQ(std::filesystem::file_size(file(1)), size);
  expect_to_load(29, state_, {file(1)});
}

TEST_F(Copies, SmallParcelsReachTheDiskInOneRequest) {
  for (int tile = 0; tile < 4; ++tile) set(tile, 0, 50'000);
  for (std::int64_t iteration = 1; iteration < 10; ++iteration) {
    for (int tile = 0; tile < 4; ++tile) set(tile, 1, 100'000);
    WriteQueue queue;
    queue.push(plan(iteration));
    EXPECT_FALSE(writers_[0].write(queue.pop()));  // The root.
    ASSERT_TRUE(writers_[0].write(queue.pop()));
    expect_to_load(iteration, state_, {file(0)});
  }
}

TEST_F(Copies, EachPartComesFromWhicheverCopyHasItIntact) {
  for (int tile = 0; tile < 4; ++tile) set(tile, 0, 1'500'000);
  save(1);
  flip_byte(0, 2, 0);
  flip_byte(1, 2, 1);
  expect_to_load(1, state_, {file(0), file(1)});
  EXPECT_THROW(expect_to_load(1, state_, {file(0), store(1) / "missing"}), Damaged);

  nlohmann::json held = verify(directory_.path / "0")["checkpoints"].at(0);
  EXPECT_EQ(held["tiles"], nlohmann::json({0, 1, 3}));
  EXPECT_EQ(held["damaged"], nlohmann::json({2}));
}

TEST_F(Copies, DamageToAPieceThatNeverChangesIsMendedInTheEnd) {
  for (int tile = 0; tile < 4; ++tile) set(tile, 0, 10'000);
  save(1);
  flip_byte(0, 2, 0);
  for (std::int64_t iteration = 2; iteration <= 33; ++iteration) save(iteration);
  expect_to_load(33, state_, {file(0)});
}

TEST_F(Copies, ReclaimingLeavesOnlyTheCheckpointThatIsNeeded) {
  const auto bytes_used = [&] { return status_if_present(file(0))->st_blocks * 512; };
  State first;
  for (std::int64_t iteration : {1, 2}) {
    first = state_;
    for (int tile = 0; tile < 4; ++tile) set(tile, 0, 3'000'000);
    save(iteration);
  }
  const std::int64_t both = bytes_used();
  const auto attempt = store(0) / CopyName{{4}, {0, 4}}.file_name();
  const auto current = store(0) / CopyName{{5}, {0, 4}}.file_name();
  for (const auto& path : {attempt, current}) write_file_atomically(path, "");

  reclaim(store(0), {}, {5}, {epoch, 2});
  expect_to_load(2, state_, {file(0)});
  EXPECT_LT(bytes_used(), 0.55 * both);
  EXPECT_EQ(Store(store(0)).holdings().size(), 1);
  EXPECT_TRUE(exists(current) && !exists(attempt));
  reclaim(store(1), {}, {5}, {epoch, 1});
  expect_to_load(1, first, {file(1)});
  reclaim(store(0), {}, {5}, {});
  EXPECT_TRUE(exists(current) && !exists(file(0)));
}

TEST_F(Copies, AnAdoptedCopyHoldsTheCheckpointOfBothEpochsAndIsNotWrittenAgain) {
  for (int tile = 0; tile < 4; ++tile) set(tile, 0, 3'000'000);
  for (std::uint32_t iteration = 1; iteration < 6; ++iteration) {
    const State saved = state_;
    for (int tile = 0; tile < 4; ++tile) set(tile, 1, 100'000);
    state_[2][0].bytes.back() ^= iteration == 3;  // Only comparing it with the disk can tell.
    const std::uint64_t written = save(iteration);
    if (iteration > 1) {
      EXPECT_LT(written, iteration == 3 ? 3'500'000 : 450'000);
      expect_to_read({name_.epoch, iteration - 1}, saved, file(0));
    }
    const Epoch before = name_.epoch;
    adopt({before.number + 1}, iteration);
    reclaim(store(0), {}, name_.epoch, {before, iteration});
    expect_to_read({before, iteration}, state_, store(0) / CopyName{before, {0, 4}}.file_name());
    expect_to_read({name_.epoch, iteration}, state_, file(0));
    EXPECT_EQ(Store(store(0)).holdings().size(), 2);
  }
}

TEST_F(Copies, ADamagedCopyIsNotAdopted) {
  for (int tile = 0; tile < 4; ++tile) set(tile, 0, 5'000'000);
  save(1);
  flip_byte(0, 3, 1);
  for (int holder : {0, 1})
    EXPECT_EQ(find_intact(file(holder), {epoch, 1}, [](auto& read) { read(); }).has_value(),
              holder);
}

TEST_F(Copies, WhenMemoryIsShortARingTakesThePlaceOfTheWholeCopy) {
  const auto bytes_held = [&] { return status_if_present(path_to(memory_))->st_blocks * 512; };
  for (std::int64_t iteration = 1; iteration <= 3; ++iteration) {
    node_.has_room = iteration == 1;
    for (int tile = 0; tile < 4; ++tile) {
      set(tile, 0, 9'000'000);
      set(tile, 1, 70'001);
    }
    save(iteration);
    expect_to_load(iteration, state_, {file(0)});
    EXPECT_EQ(std::uint64_t(bytes_held()) <= 2 * Stager::kRingSlots * Parcel::kMaxBytes,
              !node_.has_room);
  }
}

TEST_F(Copies, OptionalPiecesTrickleOutAndAreWrittenOnce) {
  set_optional(3, 1'000'000);
  allowance_ = 1'500'000;
  EXPECT_LT(save(1), 500'000);
  for (std::int64_t iteration : {2, 3, 4}) EXPECT_NEAR(save(iteration), 3'700'000, 500'000);
  expect_to_load(4, state_, {file(1)});
  for (std::int64_t iteration = 5; iteration < 40; ++iteration) EXPECT_LT(save(iteration), 500'000);
  expect_to_load(39, state_, {file(0)});
}

TEST_F(Copies, ManyOptionalPiecesNeedOnlyARing) {
  set_optional(10, 1'000'000);
  allowance_ = ~std::uint64_t{0};
  save(1);
  for (int tile = 0; tile < 4; ++tile) set(tile, 0, 1'500'000);
  save(2);
  expect_to_load(2, state_, {file(0)});
  EXPECT_LE(status_if_present(path_to(memory_))->st_blocks * 512,
            2 * (Stager::kRingBytes + (4 << 20)));
}

TEST_F(Copies, ACheckpointIsIntactWithoutAnOptionalPart) {
  set_optional(2, 10'000);
  save(1);
  flip_byte(0, 2, 1);
  expect_to_load(1, state_, {file(0), file(1)});
  flip_byte(1, 2, 1);
  State without = state_;
  without[2][job::kFirstOptionalKey].is_damaged = true;
  expect_to_load(1, without, {file(0), file(1)});
  const nlohmann::json held = verify(directory_.path / "0")["checkpoints"].at(0);
  EXPECT_EQ(held["tiles"].size(), 4);
  EXPECT_EQ(held["kept_input_bytes"], 70'000);

  adopt({4}, 1);
  save(2);
  expect_to_load(2, state_, {file(0)});
}

TEST_F(Copies, WhatAFullDiskGivesUpIsInNeitherCheckpoint) {
  set_optional(2, 30'000);
  State saved;
  for (std::int64_t iteration = 1; iteration <= 8; ++iteration) {
    for (int tile = 0; tile < 4; ++tile) set(tile, 0, random_() % 900'000);
    save(iteration);
    if (iteration == 3) punch_holes(file(0), {}, node_.planner.forget_optional());
    punch_holes(file(0), {}, node_.planner.unused());
    if (iteration > 2) expect_to_load(iteration - 1, saved, {file(0)});
    saved = state_;
    for (auto& [tile, values] : saved) {
      for (auto& [key, value] : values) value.is_damaged = job::is_optional(key);
      if (iteration > 3) values = {{0, values[0]}};  // Later checkpoints do not even list them.
    }
    expect_to_load(iteration, iteration < 3 ? state_ : saved, {file(0)});
  }
}

/// The seconds that a job spends on optional bytes, if it saves a megabyte every half second.
double time_trickled(Trickle trickle, int seconds) {
  constexpr double kBytesPerSecond = 2e8, kLatency = 0.01;
  double spent = 0;
  for (int save = 1; save <= 2 * seconds; ++save) {
    const std::uint64_t optional = round_up(trickle.allowance(save / 2.0), job::kMostOptionalBytes);
    trickle.note_save(1'000'000 + optional, optional,
                      kLatency + (1e6 + optional) / kBytesPerSecond);
    spent += optional / kBytesPerSecond;
  }
  return spent;
}

TEST(Trickle, AShortJobPaysUnderAHundredthAndALongOneAFew) {
  EXPECT_EQ(time_trickled({}, 5), 0);
  EXPECT_LT(time_trickled({}, 10), 0.1);
  EXPECT_NEAR(time_trickled({}, 1000), 20, 10);
  Trickle resumed;
  resumed.note_recovery(2);
  EXPECT_NEAR(time_trickled(resumed, 8), 1.75, 0.25);
}

TEST(Trickle, AJobThatWillBeLongEarnsItsShareAtOnce) {
  Trickle trickle;
  trickle.note_save(1'000'000, 0, 0.01);
  EXPECT_EQ(trickle.allowance(1, 5), 0);
  EXPECT_EQ(trickle.allowance(1, 50), trickle.allowance(51));
}

TEST_F(Copies, AnArchiveThatWasFullIsTriedAgain) {
  const Archive archive(directory_.path / "archive", 4);
  for (int tile = 0; tile < 4; ++tile) set(tile, 0, 50'000);
  save(1);
  OwnFolder::make(archive.directory_of({epoch, 1})).replace("did-not-fit", "");
  archive.add({epoch, 1}, *read_copy(file(0)), [] {});
  EXPECT_EQ(archive.latest().iteration, 1);
}

TEST_F(Copies, TheArchiveKeepsTheLatestWholeCheckpoints) {
  Archive archive(directory_.path / "archive", 4);
  for (std::int64_t iteration = 1; iteration <= 3; ++iteration) {
    for (int tile = 0; tile < 4; ++tile) set(tile, iteration % 2, 50'000);
    save(iteration);
    archive.add({epoch, iteration}, *read_copy(file(0)), [] {});
  }
  EXPECT_EQ(archive.latest().iteration, 3);
  EXPECT_FALSE(exists(archive.directory_of({epoch, 1})));
  expect_to_load(3, state_, {archive.directory_of({epoch, 3}) / name_.file_name()});
  EXPECT_EQ(Archive(directory_.path / "archive", 5).latest().iteration, 0);
}

}  // namespace
}  // namespace tessel::checkpoint
