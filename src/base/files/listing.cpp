#include "base/files/listing.h"

#include <fmt/format.h>
#include <fnmatch.h>
#include <sys/stat.h>

#include <algorithm>
#include <filesystem>
#include <set>

#include "base/errors.h"
#include "base/file.h"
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
  return fnmatch(step.c_str(), name.c_str(), FNM_PERIOD) == 0;
}

void expect_absence(int error, const fs::path& path) {
  if (error == EACCES)
    throw UserError(
        fmt::format("cannot look for files at {}: permission was denied", path.string()));
  errno = error;
  if (!is_absence(error)) throw_errno("cannot look for files at " + path.string());
}

Names entries_matching(const fs::path& folder, const std::string& step) {
  if (const Start start(step); start.is_all) return {start.letters};
  Names found;
  std::error_code error;
  for (fs::directory_iterator entry(folder, error), end; !error && entry != end;
       entry.increment(error)) {
    const std::string name = entry->path().filename();
    if (matches(step, name) && !name.starts_with(".tessel-")) found.push_back(name);
  }
  if (error) expect_absence(error.value(), folder);
  return found;
}

fs::path normal(const std::string& path) {
  return fs::absolute(path.empty() ? "." : path).lexically_normal();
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
    struct stat status {};
    if (stat(path.c_str(), &status) != 0) {
      expect_absence(errno, path);
      return true;
    }
    if (name.find('\n') != std::string::npos)
      throw UserError(fmt::format("{} has a line break in its name. Rename it", path.string()));
    return steps.wants_folders && !S_ISDIR(status.st_mode);
  });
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

WrittenNames::WrittenNames(const std::string& directory) : directory_(directory) {}

void WrittenNames::add(const std::string& path, std::int64_t number) {
  const fs::path whole = normal(path);
  numbers_.emplace(whole, number);
  numbers_.emplace(whole.lexically_relative(normal(directory_)), number);
}

Names WrittenNames::find(const std::string& pattern, std::int64_t after, std::int64_t last) const {
  const Steps steps(pattern);
  if (steps.all.empty()) return {};
  fs::path known = steps.root;
  for (const std::string& step : steps.all) {
    const Start start(step);
    known /= start.letters;
    if (!start.is_all) break;
  }
  std::set<std::string> found;
  for (auto file = numbers_.lower_bound(known);
       file != numbers_.end() && file->first.starts_with(known.native()); ++file) {
    if (file->second <= after || file->second > last) continue;
    Steps own(file->first);
    if (own.root != steps.root || own.all.size() < steps.all.size() + steps.wants_folders) continue;
    own.all.resize(steps.all.size());
    if (std::ranges::equal(steps.all, own.all, matches))
      found.insert(fmt::format("{}{}", own.root, fmt::join(own.all, "/")));
  }
  return {found.begin(), found.end()};
}

}  // namespace tessel::files
