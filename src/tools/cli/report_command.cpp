// `tessel report`. A job that has not finished is shown by the arrays of its last checkpoint.
#include <fmt/core.h>
#include <sys/stat.h>

#include <cstdlib>

#include "base/files/publishing/temporary.h"
#include "cluster/launch/ledger.h"
#include "tools/cli/program.h"
#include "tools/report/page.h"

namespace tessel::cli {
namespace {

class TemporaryFolder {
 public:
  TemporaryFolder() : path_(std::filesystem::temp_directory_path() / "tessel-report-XXXXXX") {
    if (!::mkdtemp(path_.data())) throw_errno("cannot make " + path_);
  }
  TemporaryFolder(const TemporaryFolder&) = delete;
  ~TemporaryFolder() {
    std::error_code ignored;
    std::filesystem::remove_all(path_, ignored);
  }

  const std::string& path() const { return path_; }

 private:
  std::string path_;
};

report::SavedArrays saved_arrays(const std::string& directory) {
  const launch::RunState run = launch::Ledger::find(directory).state().value_or(launch::RunState{});
  if (!run.has_saved() || run.state == launch::JobState::finished) return {};
  const auto left_out = [](const std::string& why) {
    return report::SavedArrays{"They are not shown: " + why};
  };
  try {
    const TemporaryFolder folder;
    const launch::Outcome outcome =
        export_variables({.directory = directory, .output = folder.path(), .is_for_report = true});
    if (outcome.status != ExitStatus::done) return left_out(outcome.message);
    return report::sample_export(folder.path(), outcome.summary.iterations);
  } catch (const std::runtime_error& error) {
    return left_out(error.what());
  }
}

}  // namespace

ExitStatus write_report(const ReportOptions& options) {
  const std::string path =
      full_path(options.page.empty() ? options.directory + "/report.html" : options.page);
  const std::string page = report::page_of(options.directory, saved_arrays(options.directory));
  files::Temporary file(path);
  // In the job's directory it is as private as the files that it shows.
  if (options.page.empty()) ::fchmod(file.file().get(), S_IRUSR | S_IWUSR);
  file.file().write(page);
  file.publish();
  fmt::print("{}\n", path);
  return ExitStatus::done;
}

}  // namespace tessel::cli
