#include <gmock/gmock.h>

#include "base/errors.h"
#include "base/files/fingerprint.h"
#include "base/files/reader.h"
#include "base/files/writer.h"
#include "temporary_directory.h"

namespace tessel::files {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

TEST(Inputs, AreFoundByNameOrBinding) {
  const TemporaryDirectory directory;
  const auto find = [&] { return find_input("A", directory.path, {}); };
  write_file_atomically(directory.path / "A.log", "");
  EXPECT_THAT(find, ThrowsMessage<UserError>(HasSubstr("`A` is missing")));
  write_file_atomically(directory.path / "A.SGY", "");
  EXPECT_EQ(find().path, directory.path / "A.SGY");
  write_file_atomically(directory.path / "A.npz", "");
  EXPECT_THAT(find, ThrowsMessage<UserError>(HasSubstr("A.npz or ")));

  const Location bound = find_input("A", directory.path, {{"A", "/at 12:30/x.h5:/run:1/A"}});
  EXPECT_EQ(bound.path, "/at 12:30/x.h5");
  EXPECT_EQ(bound.dataset, "/run:1/A");
}

TEST(Inputs, TheHashDependsOnEveryByteButNotOnTheShares) {
  const TemporaryDirectory directory;
  const auto hash = [path = directory.path / "x"](const std::string& contents, int shares) {
    write_file_atomically(path, contents, Durability::cached);
    std::uint64_t sum = 0;
    for (int i = 0; i < shares; ++i) sum += hash_share(path, {i, shares});
    return sum;
  };
  const std::string zeros(1 << 20, '\0');
  for (const int shares : {2, 3, 100}) EXPECT_EQ(hash(zeros, shares), hash(zeros, 1));
  EXPECT_NE(hash(zeros + '\0', 3), hash(zeros, 3));
  EXPECT_NE(hash(zeros + "x" + zeros.substr(1), 3), hash("x" + zeros.substr(1) + zeros, 3));
}

TEST(Inputs, PositionsPast32BitsAreReadWhereTheyWereWritten) {
  const TemporaryDirectory directory;
  const Declared array{"x", Type::integer(), {2000, 2000, 1100}};  // On disk it is one hole.
  for (const char* name : {"x.npy", "x.h5"}) {
    const Location location = locate(name, directory.path);
    std::int64_t values[] = {7, 8};
    Draft draft(location, array);
    Writer writer(location, array, draft.address());
    writer.write_run(volume(array.shape) - 2, 2, reinterpret_cast<std::byte*>(values));
    writer.finish();
    draft.publish();
    Reader(location, array)
        .read_box({{1998, 1999, 1099}, {2, 1, 1}}, reinterpret_cast<std::byte*>(values));
    EXPECT_THAT(values, testing::ElementsAre(0, 8)) << name;
  }
}

}  // namespace
}  // namespace tessel::files
