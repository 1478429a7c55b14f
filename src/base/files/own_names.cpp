#include "base/files/own_names.h"

#include <fmt/core.h>
#include <fnmatch.h>
#include <unistd.h>

#include <algorithm>
#include <utility>

namespace tessel::files {
namespace {

namespace fs = std::filesystem;

// The rest of a job's directory. cluster/launch/ledger.h says what each is.
constexpr const char* kMoreOfAJobs[] = {
    "job.json",       "job.facts",    "job.frontier",      "job.id",           "job.moves",
    "job.variables",  "lock",         "log.edited-*",      "printed.earlier",  "program.sources",
    "inputs.doubted", "inputs.last",  "inputs.lengthened", "published.before", "published.name",
    "restart.ended",  "outputs.kept", "results.earlier",   "scratch",          "batch-values",
    "report.html",    "*.partial"};

bool matches(const std::string& pattern, const std::string& name) {
  return fnmatch(pattern.c_str(), name.c_str(), FNM_PERIOD) == 0;
}

bool has(const fs::path& folder, const char* name) {
  std::error_code ignored;
  return fs::exists(folder / name, ignored);
}

bool is_job_directory(const fs::path& folder) { return has(folder, "job.facts"); }

bool holds_only(const fs::path& folder, auto is_allowed) {
  std::error_code error;
  const fs::directory_iterator end;
  fs::directory_iterator inner(folder, error);
  while (inner != end && is_allowed(*inner)) inner.increment(error);
  return inner == end && !error;
}

bool holds_only_tessels_own(const fs::path& folder) {
  return holds_only(folder, [](const auto& entry) { return is_tessels_own(entry, ""); });
}

/// A job's directory with nothing else in it, or a folder of those.
bool is_only_for_jobs(const fs::directory_entry& entry) {
  if (is_job_directory(entry)) return holds_only_tessels_own(entry);
  std::error_code ignored;
  return !entry.is_symlink(ignored) && entry.is_directory(ignored) &&
         !fs::is_empty(entry, ignored) && holds_only(entry, is_only_for_jobs);
}

}  // namespace

bool is_tessels_own(const fs::directory_entry& entry, const std::string& step) {
  static const std::string kKey = fmt::format("{0}{0}{0}{0}{0}{0}{0}{0}", "[0-9a-f]");
  static const std::pair<const char*, std::string> kMarked[] = {
      {"tessel-job", "tessel-job-" + kKey},
      {"unpublished", "unpublished-" + kKey},
      {"replaced", "*.replaced-" + kKey + "*"},
      {"pieces", "*.[hH]*5.pieces"}};
  const std::string name = entry.path().filename();
  const auto is_name = [&](const std::string& pattern) { return matches(pattern, name); };
  for (const auto& [mark, pattern] : kMarked)
    if (is_name(pattern)) return step.find(mark) == std::string::npos;
  if (is_name(".tessel-*") || is_name(".*.turn") || is_name(".*partial-*")) return true;
  if (std::ranges::any_of(kJobsFiles, is_name) || std::ranges::any_of(kMoreOfAJobs, is_name))
    if (is_job_directory(entry.path().parent_path())) return true;
  std::error_code ignored;
  if (!entry.is_directory(ignored)) return false;
  return is_unpublished_folder(entry) || is_only_for_jobs(entry);
}

bool is_unpublished_folder(const fs::path& folder) {
  return has(folder, kUnpublishedFolder) && holds_only_tessels_own(folder);
}

void note_published_in(fs::path folder) {
  while (unlink((folder / kUnpublishedFolder).c_str()) == 0) folder /= "..";
}

void remove_if_unused(const fs::path& folder) {
  const auto is_mark = [](const auto& entry) {
    return entry.path().filename() == kUnpublishedFolder;
  };
  if (!has(folder, kUnpublishedFolder) || !holds_only(folder, is_mark)) return;
  std::error_code error;
  const fs::path real = fs::canonical(folder, error);
  if (!error && unlink((real / kUnpublishedFolder).c_str()) == 0 && rmdir(real.c_str()) == 0)
    remove_if_unused(real.parent_path());
}

}  // namespace tessel::files
