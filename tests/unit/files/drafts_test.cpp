// What is in an output's directory when writers fail or die. Formats are tested
// against other libraries in tests/files/.
#include <gmock/gmock.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>

#include "base/errors.h"
#include "base/files/publishing/temporary.h"
#include "base/files/reader.h"
#include "base/files/writer.h"
#include "temporary_directory.h"

namespace tessel::files {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class Drafts : public testing::TestWithParam<const char*> {
 protected:
  void fill(Writer writer, double value) const {
    const std::int64_t rows[] = {0, 1}, columns[] = {1, 0};
    const double values[] = {value, value};
    writer.write_entries(0, {rows, columns, reinterpret_cast<const std::byte*>(values)});
    writer.finish();
  }
  Writer writer_of(const Draft& draft) const { return {output, array, draft.address()}; }

  void write_whole(double value) const {
    Draft draft(output, array, {2});
    fill(writer_of(draft), value);
    draft.publish();
  }

  std::vector<double> values() const {
    std::vector<double> all(4);
    Reader(output, array).read_run(0, 4, reinterpret_cast<std::byte*>(all.data()));
    return all;
  }

  std::vector<std::string> names() const {
    std::vector<std::string> found;
    for (const auto& entry : std::filesystem::directory_iterator(directory.path))
      found.push_back(entry.path().filename());
    return found;
  }

  void die_while_writing() const {
    if (const pid_t child = fork()) return void(waitpid(child, nullptr, 0));
    const Draft draft(output, array, {2});
    fill(writer_of(draft), 9);
    raise(SIGKILL);
  }

  TemporaryDirectory directory;
  const Location output = locate(GetParam(), directory.path);
  const Declared array{"x", Type::real(), {2, 2}};
};

TEST_P(Drafts, AnAbandonedOneLeavesNothing) {
  fill(writer_of(Draft(output, array, {2})), 1);
  EXPECT_THAT(names(), IsEmpty());
}

TEST_P(Drafts, ACrashKeepsTheOldFileAndLeavesOnlyWhatIsMarked) {
  write_whole(1);
  Temporary::mark_all("job");
  die_while_writing();
  EXPECT_THAT(values(), ElementsAre(0, 1, 1, 0));
  Temporary::remove_marked(directory.path, "job");
  EXPECT_THAT(names(), ElementsAre(GetParam()));
}

TEST_P(Drafts, AReplayGivesTheSameBytes) {
  write_whole(1);
  const std::string first = read_file(output.path);
  write_whole(1);
  EXPECT_EQ(read_file(output.path), first);
}

INSTANTIATE_TEST_SUITE_P(Formats, Drafts,
                         testing::Values("x.npy", "x.npz", "x.mtx", "x.h5", "x.sgy"));

}  // namespace
}  // namespace tessel::files
