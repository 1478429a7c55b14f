#include "tools/cli/hand_over.h"

#include <unistd.h>

#include <cstdio>
#include <nlohmann/json.hpp>
#include <span>

#include "base/kept_build.h"
#include "base/own_folder.h"
#include "base/process.h"
#include "base/version.h"

namespace tessel::cli {
namespace {

using Words = std::span<const std::string>;

std::string value_of(const std::string& option, Words words) {
  for (std::size_t i = 0; i < words.size(); ++i) {
    if (words[i] == option && i + 1 < words.size()) return words[i + 1];
    if (words[i].starts_with(option + "=")) return words[i].substr(option.size() + 1);
  }
  return "";
}

/// Whatever is wrong with it, the command itself will say.
std::string own_file(const std::string& directory, const char* name) try {
  const auto file = directory.empty() ? std::nullopt : open_own_file(directory + name, O_RDONLY);
  return file ? file->read_to_end() : "";
} catch (const std::runtime_error&) {
  return "";
}

/// Every format has `version` and `checkpoints` in job.json, and keys/version.
nlohmann::json job_in(const std::string& directory) {
  return nlohmann::json::parse(own_file(directory, "/job.json"), nullptr, false);
}

std::string version_needed(const std::string& command, Words words) try {
  if (command == "node") return own_file(value_of("--join", words), "/keys/version");
  if (command == "run") {
    // The directory of a job that has nothing to go on from may be used for any other.
    const std::string directory = value_of("--job", words);
    const nlohmann::json job = job_in(directory);
    if (!job.is_object()) return "";
    // A build of format 1 would remove its restart point for a mistyped command.
    const bool has_point =
        job.value("format", 0) > 1 && !(own_file(directory, "/restart.point/point").empty() &&
                                        own_file(directory, "/restart.point/last").empty());
    return has_point || job.value("checkpoints", false) ? job.value("version", "") : "";
  }
  if (command == "status" || command == "stop" || command == "export" || command == "report")
    for (const std::string& word : words)
      if (const nlohmann::json job = job_in(word); job.is_object()) return job.value("version", "");
  return "";
} catch (const nlohmann::json::exception&) {
  return "";
}

}  // namespace

std::optional<bool> has_checkpoints(const std::string& directory) {
  const nlohmann::json job = job_in(directory);
  if (!job.contains("checkpoints")) return std::nullopt;
  return job["checkpoints"] == true;
}

std::optional<std::string> jobs_build(const std::string& command,
                                      const std::vector<std::string>& words) {
  const std::string needed = version_needed(command, words);
  if (needed.empty() || needed == version()) return std::nullopt;
  const std::optional<std::string> kept = kept_command(needed);
  return kept == command_of_this_build() ? std::nullopt : kept;
}

void hand_over_to_jobs_build(int count, char** words) {
  if (count < 3) return;
  const std::vector<std::string> rest(words + 2, words + count);
  // An older build lacks that option, so this one picks the fields from its answer.
  if (words[1] == std::string_view("status") && !value_of("--field", rest).empty()) return;
  std::optional<std::string> command = jobs_build(words[1], rest);
  if (!command) return;

  if (words[1] == std::string_view("run")) {
    std::fprintf(stderr, "tessel: the job stays with Tessel %s, which began it\n",
                 version_needed(words[1], rest).c_str());
  }
  std::vector<char*> theirs(words, words + count + 1), environment;
  theirs[0] = command->data();
  for (char** entry = environ; *entry; ++entry)
    if (!std::string_view(*entry).starts_with(kLauncherVariable + std::string("=")))
      environment.push_back(*entry);
  environment.push_back(nullptr);
  ::execve(theirs[0], theirs.data(), environment.data());
  std::perror(("tessel: cannot run " + *command).c_str());
}

}  // namespace tessel::cli
