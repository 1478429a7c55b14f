// Which files match a pattern with `*`, `?` and `[...]`, as in a shell. Names are relative to the
// directory unless the pattern is absolute, and come in the order of their bytes.
#pragma once

#include <filesystem>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "base/job/job.h"

namespace tessel::files {

class Lender;

using Names = std::vector<std::string>;

/// The pattern that only this path matches.
std::string exact_pattern(const std::string& path);

/// Files and folders. One that cannot be examined is an error, and never just left out.
Names find_matches(const std::string& directory, const std::string& pattern);

Names united(const Names& some, const Names& others);

/// What a job has seen, in the form in which it remembers that.
job::Input listing_of(const std::string& directory, const std::string& pattern,
                      const Names& names = {});
Names names_in(const job::Input& listing);

/// The files that a job has written. They count as there, whether or not they are published.
class WrittenNames {
 public:
  /// Patterns start from `directory`, and from `inputs` too. They may reach a file by any way. In
  /// a directory that this machine does not share, the links that count are the `submitter`'s.
  explicit WrittenNames(const std::string& directory, const std::string& inputs = "",
                        Lender* submitter = nullptr);

  /// Writes are numbered from 1. Only a file's first counts.
  void add(const std::string& path, std::int64_t number);
  /// Among the files and folders that first came with a write after < number <= last.
  Names find(const std::string& pattern, std::int64_t after = 0,
             std::int64_t last = INT64_MAX) const;

 private:
  using Entries = std::map<std::string, std::int64_t>;  // Each name's first write, or 0.
  Entries entries_in(const std::filesystem::path& folder, const std::string& step) const;
  /// The same however the file is reached. It need not exist.
  std::uint64_t identity_of(const std::string& path) const;

  Lender* submitter_;
  std::set<std::string> starts_, spellings_;
  std::vector<std::string> unshared_;         // Of the starts, each with a slash at its end.
  std::map<std::uint64_t, Entries> folders_;  // By the identity of their `.`.
  std::map<std::uint64_t, std::int64_t> first_writes_;
  mutable std::map<std::string, std::uint64_t> answers_;  // The submitter's.
};

}  // namespace tessel::files
