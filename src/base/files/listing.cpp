#include "base/files/listing.h"

#include <fmt/format.h>
#include <fnmatch.h>
#include <sys/stat.h>

#include <algorithm>
#include <filesystem>
#include <utility>

#include "base/errors.h"
#include "base/file.h"
#include "base/files/file_server.h"
#include "base/files/mounts.h"
#include "base/files/own_names.h"
#include "base/files/wildcards.h"
#include "base/hash.h"

namespace tessel::files {
namespace {

namespace fs = std::filesystem;

/// A pattern, cut at its slashes.
struct Steps {
  explicit Steps(const std::string& pattern)
      : root(pattern.starts_with('/') ? "/" : ""), wants_folders(pattern.ends_with('/')) {
    for (const fs::path& step : fs::path(pattern).relative_path())
      if (!step.empty() && step != ".") all.push_back(step);
  }

  std::string root;
  bool wants_folders;
  Names all;
};

/// The letters of a step before its first wildcard.
struct Start {
  explicit Start(const std::string& step) {
    for (std::size_t at = 0; at < step.size() && is_all; ++at) {
      is_all = step[at] != '*' && step[at] != '?' && step[at] != '[';
      if (step[at] == '\\' && at + 1 < step.size()) ++at;
      if (is_all) letters += step[at];
    }
  }

  std::string letters;
  bool is_all = true;
};

bool matches(const std::string& step, const std::string& name) {
  return matches_wildcards(step, name, FNM_PERIOD);
}

void expect_absence(int error, const fs::path& path) {
  if (error == EACCES)
    throw UserError(
        fmt::format("cannot look for files at {}: permission was denied", path.string()));
  errno = error;
  if (!is_absence(error)) throw_errno("cannot look for files at " + path.string());
}

Names entries_matching(const fs::path& folder, const std::string& step) {
  look_afresh(folder);
  if (const Start start(step); start.is_all) return {start.letters};
  Names found;
  std::error_code error;
  for (fs::directory_iterator entry(folder, error), end; !error && entry != end;
       entry.increment(error)) {
    const std::string name = entry->path().filename();
    if (matches(step, name) && !is_tessels_own(*entry, step)) found.push_back(name);
  }
  if (error) expect_absence(error.value(), folder);
  return found;
}

}  // namespace

std::string exact_pattern(const std::string& path) {
  std::string pattern;
  for (const char letter : path) {
    if (letter == '*' || letter == '?' || letter == '[' || letter == '\\') pattern += '\\';
    pattern += letter;
  }
  return pattern;
}

std::optional<std::string> only_match(const std::string& pattern) {
  Start start(pattern);
  return start.is_all ? std::optional(std::move(start.letters)) : std::nullopt;
}

std::string fixed_start(const std::string& pattern) { return Start(pattern).letters; }

Names find_matches(const std::string& directory, const std::string& pattern) {
  if (pattern.empty()) return {};
  const fs::path base = directory.empty() ? "." : directory;
  const Steps steps(pattern);
  Names found{steps.root};
  for (const std::string& step : steps.all)
    for (const std::string& folder : std::exchange(found, {}))
      for (const std::string& name : entries_matching(base / folder, step))
        found.push_back(fs::path(folder) / name);
  std::erase_if(found, [&](const std::string& name) {
    const fs::path path = base / name;
    if (link_if_present(path)) look_afresh(path);
    struct stat status {};
    if (stat(path.c_str(), &status) != 0) {
      expect_absence(errno, path);
      return true;
    }
    if (name.find('\n') != std::string::npos)
      throw UserError(fmt::format("{} has a line break in its name. Rename it", path.string()));
    return S_ISDIR(status.st_mode) ? is_unpublished_folder(path) : steps.wants_folders;
  });
  // It may have gone during the search.
  if (await_mount(base / steps.root)) return find_matches(directory, pattern);
  std::ranges::sort(found);
  return found;
}

Names united(const Names& some, const Names& others) {
  Names all;
  std::ranges::set_union(some, others, std::back_inserter(all));
  return all;
}

job::Input listing_of(const std::string& directory, const std::string& pattern,
                      const Names& names) {
  job::Input listing{.kind = job::Input::Kind::listing, .path = directory, .dataset = pattern};
  for (const std::string& name : names) listing.chosen += name + '\0';
  listing.hash = hash_text(listing.chosen);
  return listing;
}

Names names_in(const job::Input& listing) {
  Names names;
  for (std::size_t at = 0; at < listing.chosen.size(); at += names.back().size() + 1)
    names.emplace_back(&listing.chosen[at]);
  return names;
}

}  // namespace tessel::files
