#include <csignal>
#include <cstdlib>
#include <fstream>
#include <string>

#include "base/files/mounts.h"
#include "base/process.h"
#include "tools/cli/command_line.h"
#include "tools/cli/hand_over.h"

int main(int count, char** words) {
  // If it stayed ignored, no child's status could be learnt.
  std::signal(SIGCHLD, SIG_DFL);
  if (count > 1 && words[1] == std::string_view("node")) tessel::exit_when_told_to_leave();
  tessel::cli::hand_over_to_jobs_build(count, words);
  tessel::files::remember_mounts();

  // A caller that ignores SIGCHLD, as servers do, can learn the exit status only from a file.
  const char* const asked = std::getenv("TESSEL_STATUS_FILE");
  const std::string status_file = asked ? asked : "";
  ::unsetenv("TESSEL_STATUS_FILE");

  const int status = static_cast<int>(tessel::cli::run(count, words));
  if (!status_file.empty()) std::ofstream(status_file) << status;
  return status;
}
