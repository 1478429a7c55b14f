// `tessel clean`. See cluster/node/litter.h for what counts as dead.
#include <fmt/format.h>
#include <unistd.h>

#include <iostream>
#include <map>
#include <set>

#include "base/show_bytes.h"
#include "cluster/launch/launchers.h"
#include "cluster/node/litter.h"
#include "tools/cli/program.h"

namespace tessel::cli {
namespace {

namespace fs = std::filesystem;
using node::FoundStore;
using Job = FoundStore::Job;

/// The same on every machine.
std::string name_of(const FoundStore& store) { return store.path.filename(); }

std::vector<FoundStore> stores_in(const std::vector<std::string>& scratches) {
  std::vector<FoundStore> all;
  for (const std::string& scratch : scratches) {
    if (!fs::is_directory(scratch)) throw UserError("there is no folder " + scratch);
    const std::vector<FoundStore> stores = node::find_stores(full_path(scratch));
    if (stores.empty()) fmt::print("no checkpoints of yours are in {}\n", scratch);
    all.insert(all.end(), stores.begin(), stores.end());
  }
  return all;
}

/// One spelling for a directory that may no longer exist.
fs::path usual_path(const fs::path& directory) {
  std::error_code error;
  const fs::path real = fs::weakly_canonical(fs::absolute(directory), error);
  return (error ? fs::absolute(directory) : real) / "";
}

/// The job that `word` names, by its name or by where its directory was. Nothing if this machine
/// has none of its checkpoints, which is usual when all machines get the same command.
std::optional<std::string> job_named(const std::string& word,
                                     const std::vector<FoundStore>& stores) {
  std::set<std::string> names;
  bool is_reused = false;
  for (const FoundStore& store : stores) {
    const bool was_there = !word.empty() && !store.job_directory.empty() &&
                           usual_path(store.job_directory) == usual_path(word);
    if (store.job == Job::missing && (was_there || name_of(store) == word))
      names.insert(name_of(store));
    is_reused |= store.job == Job::missing && was_there && store.is_path_reused;
  }
  if (names.size() > 1 || is_reused)
    throw UserError(fmt::format("several jobs have been in {}. Name those to remove: {}", word,
                                fmt::join(names, " ")));
  return names.empty() ? std::nullopt : std::optional(*names.begin());
}

std::string state_of(const FoundStore& store) {
  const std::string directory = store.job_directory;
  const std::string place = directory.empty() ? "" : " (" + directory + ")";
  switch (store.job) {
    case Job::running:
      return "its job is running" + place;
    case Job::finished:
      return "its job has finished" + place;
    case Job::exists:
      return "its job can be resumed" + place;
    case Job::missing:
      break;
  }
  if (directory.empty()) return "this machine has never seen its job's directory";
  return "its job is no longer in " + directory;
}

bool user_gives_up(const FoundStore& store, std::uintmax_t bytes) {
  fmt::print("{}, {}: {}. If the job still exists, it needs these checkpoints. Remove them? [y/N] ",
             name_of(store), show_bytes(bytes), state_of(store));
  std::fflush(stdout);
  std::string answer;
  std::getline(std::cin, answer);
  return answer == "y" || answer == "Y" || answer == "yes";
}

/// The missing jobs that the user has given up, on the command line or when asked.
std::set<std::string> jobs_given_up(const CleanOptions& options,
                                    const std::vector<FoundStore>& stores) {
  std::set<std::string> names;
  for (const std::string& word : options.jobs) {
    if (const auto name = job_named(word, stores))
      names.insert(*name);
    else
      fmt::print("{} names no job that has checkpoints here and has lost its directory\n", word);
  }
  if (!options.jobs.empty() || options.dry_run || !::isatty(STDIN_FILENO) ||
      !::isatty(STDOUT_FILENO))
    return names;
  std::map<std::string, std::uintmax_t> unasked;
  for (const FoundStore& store : stores)
    if (store.job == Job::missing) unasked[name_of(store)] += store.bytes;
  for (const FoundStore& store : stores) {
    if (store.job != Job::missing) continue;
    const auto job = unasked.extract(name_of(store));
    if (job && user_gives_up(store, job.mapped())) names.insert(job.key());
  }
  return names;
}

void show_how_to_remove(const std::set<std::string>& jobs, std::uintmax_t bytes,
                        const CleanOptions& options) {
  std::vector<std::string> words{"tessel", "clean"};
  words.insert(words.end(), jobs.begin(), jobs.end());
  for (const std::string& scratch : options.scratch)
    words.insert(words.end(), {"--scratch", scratch});
  fmt::print(
      "A job that was moved can still resume. If these are gone for good, this frees {}:\n  {}\n",
      show_bytes(bytes), launch::shell_line(words));
}

}  // namespace

ExitStatus clean_scratch(const CleanOptions& options) {
  const std::vector<FoundStore> stores =
      stores_in(options.scratch.empty() ? std::vector{default_scratch()} : options.scratch);
  const std::set<std::string> given_up = jobs_given_up(options, stores);
  std::set<std::string> in_doubt;
  std::uintmax_t bytes_in_doubt = 0;
  for (const FoundStore& store : stores) {
    const bool is_missing = store.job == Job::missing;
    const char* deed = "kept";
    if (store.job == Job::finished || (is_missing && given_up.contains(name_of(store)))) {
      if (options.dry_run)
        deed = "would remove";
      else if (node::remove_store(store))
        deed = "removed";
    } else if (is_missing) {
      in_doubt.insert(name_of(store));
      bytes_in_doubt += store.bytes;
    }
    fmt::print("{} {}, {}: {}\n", deed, store.path.string(), show_bytes(store.bytes),
               state_of(store));
  }
  if (!in_doubt.empty()) show_how_to_remove(in_doubt, bytes_in_doubt, options);
  return ExitStatus::done;
}

}  // namespace tessel::cli
