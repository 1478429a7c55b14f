// Where a run has written, and where its `glob` looks. The two must never meet: the next run would
// take this one's results for inputs, and nothing on the disk tells them apart.
// See journal/glob-lists-only-inputs.md.
#pragma once

#include <map>
#include <set>

#include "base/files/listing.h"

namespace tessel::files {

class Lender;

class Footprint {
 public:
  /// In a directory that this machine does not share, the links that count are the `submitter`'s.
  Footprint(const std::string& input_directory, const std::string& output_directory,
            Lender* submitter = nullptr);

  /// Throws a UserError if a pattern would find the file, or a new folder on the way to it.
  void expect_unsought(const std::string& path) const;
  /// Writes are numbered from 1.
  void add_write(const std::string& path, std::int64_t number);
  /// The first write to that file or into that folder, from either directory, or 0.
  std::int64_t first_write(const std::string& name) const;

  /// For a pattern with wildcards, and its matches. Throws a UserError if it could find an earlier
  /// write, or if it has found no other name and the writes in the output directory seem to be
  /// meant.
  void add_look(const std::string& pattern, const Names& found);
  /// That folder was there before the run, so a write into it adds no match.
  void add_users_folder(const std::string& path);

 private:
  /// A pattern from the root, whose first steps are free of links.
  struct Place {
    std::string whole;
    std::string as_written;
    auto operator<=>(const Place&) const = default;
  };
  struct Write {
    std::int64_t number = 0;
    std::string path;
  };

  /// These spell a path alike however it was reached. Only the first follows a link at its end.
  std::string real_folder(const std::filesystem::path& path) const;
  std::string real_name(const std::filesystem::path& path) const;
  std::set<std::string> names_of_file(const std::filesystem::path& path) const;

  Place place_of(const std::filesystem::path& start, const std::string& pattern) const;
  bool finds(const Place& place, const std::string& name) const;
  const Write* find_write(const Place& place, const std::set<std::int64_t>& but_for = {}) const;

  std::filesystem::path input_directory_, output_directory_;
  Lender* submitter_;
  Names unshared_;  // Of those two, each with a slash at its end.
  mutable std::map<std::string, std::string> real_folders_;   // Of the submitter's, by path.
  mutable std::map<std::uint64_t, std::string> first_paths_;  // And by `Lender::identity_of`.

  std::map<std::string, Write> writes_;                         // By `names_of_file`.
  std::map<std::string, std::int64_t> folders_;                 // The first write into each.
  std::map<std::string, Names> looks_;                          // The last matches of each pattern.
  std::map<std::string, std::set<Place>, std::less<>> places_;  // By `fixed_start`.
  std::set<std::string> users_own_;                             // Folders, and all matches.
};

}  // namespace tessel::files
