#include "base/process.h"

#include <gtest/gtest.h>

#include <csignal>

#include "base/errors.h"

namespace tessel {
namespace {

TEST(Process, PassesInputAndEnvironmentAndCapturesBothOutputs) {
  const CommandResult result = run_command({.words = {"sh", "-c", "cat; echo $WORD >&2; exit 3"},
                                            .environment = {{"WORD", "two"}},
                                            .input = "one "});
  EXPECT_EQ(result.output, "one two\n");
  EXPECT_EQ(result.end.describe(), "exited with status 3");
}

TEST(Process, NamesTheSignalThatKilledIt) {
  Process process({.words = {"sleep", "100"}});
  EXPECT_FALSE(process.poll());
  process.signal(SIGTERM);
  EXPECT_EQ(process.wait().describe(), "was killed by SIGTERM");
}

TEST(Process, AMissingProgramIsAnError) {
#ifdef __SANITIZE_THREAD__
  GTEST_SKIP() << "the sanitizer turns vfork into fork, so the child cannot report back";
#endif
  EXPECT_THROW(run_command({.words = {"no-such-program-anywhere"}}), WorldError);
}

}  // namespace
}  // namespace tessel
