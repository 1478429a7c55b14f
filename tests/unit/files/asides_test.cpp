#include <gtest/gtest.h>

#include <fstream>

#include "base/files/hdf5/turn.h"
#include "base/files/publishing/temporary.h"

namespace tessel::files {
namespace {

namespace fs = std::filesystem;

TEST(Asides, OnlyOneThatWasKeptOnSuspicionAndIsUntouchedGoesInTime) {
  const PrivateFolder folder(fs::path(testing::TempDir()) / "asides");
  const auto set_aside = [&](const std::string& name, bool is_suspect) {
    const fs::path target = folder.path() / name;
    std::ofstream(target) << "old";
    const std::uint64_t stamp = lasting_stamp(status_if_present(target).value());
    fs::path aside =
        folder.path() / aside_name(target, is_suspect ? std::optional(stamp) : std::nullopt);
    fs::rename(target, aside);
    std::ofstream(target) << "new";
    return aside;
  };
  const fs::path untouched = set_aside("a.h5", true), written = set_aside("b.h5", true),
                 open = set_aside("c.h5", false), last = set_aside("d.h5", true);
  std::ofstream(written, std::ios::app) << "late";
  fs::remove(folder.path() / "d.h5");

  remove_cleared_asides(folder.path());
  EXPECT_TRUE(fs::exists(untouched));
  fs::last_write_time(folder.path(), fs::last_write_time(folder.path()) + std::chrono::minutes(6));
  remove_cleared_asides(folder.path());
  EXPECT_FALSE(fs::exists(untouched));
  EXPECT_TRUE(fs::exists(written) && fs::exists(open) && fs::exists(last));
}

}  // namespace
}  // namespace tessel::files
