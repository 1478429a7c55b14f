#include "data/dense/array_files.h"

#include <gmock/gmock.h>
#include <sys/resource.h>

#include <numeric>

#include "base/errors.h"
#include "base/files/fingerprint.h"
#include "base/files/reader.h"
#include "base/files/writer.h"
#include "base/job/job.h"
#include "data/dense/input_files.h"
#include "quiet_host.h"
#include "samples.h"
#include "support/workers.h"
#include "temporary_directory.h"

namespace tessel::dense {
namespace {

using namespace samples;
using collectives::Team;
using ::testing::HasSubstr;
using ::testing::ThrowsMessage;

files::Declared declared(const Region& region) { return {"x", Type::integer(), shape_of(region)}; }

Array random_array(Team& team, Dice& dice, const Region& region) {
  return Array(dice.layout(region, team.tiles()), dice.format(region.rank, 2), team.own_tiles());
}

void expect_numbered(const files::Location& location, const Region& region, std::int64_t start) {
  std::vector<std::int64_t> found(region.size()), expected(region.size());
  std::iota(expected.begin(), expected.end(), start);
  files::Reader(location, declared(region))
      .read_run(0, region.size(), reinterpret_cast<std::byte*>(found.data()));
  EXPECT_TRUE(found == expected) << location.path << " over " << to_string(region);
}

class ArrayFilesTest : public ::testing::TestWithParam<testing::Crew> {
 protected:
  files::Location file(const std::string& name) const { return {directory.path / name}; }
  TemporaryDirectory directory;
};

INSTANTIATE_TEST_SUITE_P(Crews, ArrayFilesTest,
                         ::testing::Values(testing::Crew{1, 1}, testing::Crew{3, 3},
                                           testing::Crew{4, 30, 2}));

TEST_P(ArrayFilesTest, WhatOneLayoutWritesAnotherReads) {
  testing::run_workers(GetParam(), [&](Team& team) {
    ArrayFiles files(team);
    for (int seed = 0; seed < 100 && !HasFailure(); ++seed) {
      Dice dice(seed);
      const Region region = seed < 5 ? Region::of({61, 70, 90}) : dice.region(dice(1, 4), 12);
      const auto location = file(std::array{"x.npy", "x.h5", "x.sgy", "x.npz", "x.mtx"}[seed % 5]);
      Array written = random_array(team, dice, region), read = random_array(team, dice, region);
      number(written, -5);
      files.write(location, declared(region), written);
      if (team.rank() == 0) expect_numbered(location, region, -5);
      files.read(location, declared(region), read);
      std::int64_t wrong = 0;
      for (const Tile& tile : read.tiles())
        for_each_position(tile.box, [&](const Point& position) {
          wrong += element(tile.patch, position) != numbered(read, -5, position);
        });
      EXPECT_EQ(wrong, 0) << "seed " << seed;
    }
  });
}

TEST_P(ArrayFilesTest, WithNoSharedDirectoryRank0GetsTheWholeFile) {
  testing::run_workers(GetParam(), [&](Team& team) {
    const auto own = directory.path / std::to_string(team.rank());
    std::filesystem::create_directory(own);
    std::filesystem::current_path(own);
    Dice dice(1);
    const Region region = Region::of({130, 100, 90});
    for (const std::string name : {"x.npy", "x.npz"}) {
      Array array = random_array(team, dice, region);
      number(array, 0);
      ArrayFiles(team).write({"/proc/self/cwd/" + name}, declared(region), array);
      if (team.rank() == 0) expect_numbered({name}, region, 0);
    }
    EXPECT_EQ(std::filesystem::is_empty(own), team.rank() != 0);
  });
}

TEST_P(ArrayFilesTest, DamageInOnePartIsEveryWorkersError) {
  std::vector<double> values(100);
  values[97] = 0.5;
  files::write_array(file("x.npy"), {"x", Type::real(), {100}},
                     reinterpret_cast<const std::byte*>(values.data()));
  testing::run_workers(GetParam(), [&](Team& team) {
    const Region region = Region::of({100});
    Array array(std::make_shared<Layout>(Layout::balanced(region, team.tiles())), {8},
                team.own_tiles());
    EXPECT_THAT([&] { ArrayFiles(team).read(file("x.npy"), declared(region), array); },
                ThrowsMessage<UserError>(HasSubstr("value 0.5")));
  });
}

TEST_P(ArrayFilesTest, IfOneWorkerCannotWriteThereIsNoFile) {
  testing::run_workers(GetParam(), [&](Team& team) {
    const Region region = Region::of({200, 200, 50});
    Array array(std::make_shared<Layout>(Layout::balanced(region, team.tiles())), {8},
                team.own_tiles());
    std::signal(SIGXFSZ, SIG_IGN);
    const rlimit small{1 << 20, 1 << 20};
    if (team.rank() == team.size() - 1) setrlimit(RLIMIT_FSIZE, &small);
    EXPECT_THROW(ArrayFiles(team).write(file("x.npy"), declared(region), array), WorldError);
  });
  EXPECT_TRUE(std::filesystem::is_empty(directory.path));
}

TEST_P(ArrayFilesTest, TheHostHearsAHashThatIgnoresTheProcessCount) {
  const Bytes zeros(8'000'000);
  files::write_array(file("x.npy"), declared(Region::of({1'000'000})), zeros.data());
  testing::run_workers(GetParam(), [&](Team& team) {
    QuietHost host(true);
    const job::Job job;
    InputFiles inputs(team, job, host);
    // The workers' readings overlap, and leave gaps.
    files::Reader reader(inputs.open(file("x.npy"), "", 8e6), declared(Region::of({1'000'000})));
    Bytes part(8 * 200'000);
    reader.read_run(150'000 * team.rank(), 200'000, part.data());
    inputs.close();
    if (team.rank() != 0) return;
    EXPECT_EQ(host.hashes[file("x.npy").path], files::hash_share(file("x.npy").path));
  });
}

}  // namespace
}  // namespace tessel::dense
