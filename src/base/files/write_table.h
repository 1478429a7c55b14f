// The one answer to "has the program written what this path names?". A job, each member of an
// `each` and the interpreter keep such a table. A member's lies over its job's.
#pragma once

#include <cstdint>
#include <functional>
#include <map>

#include "base/files/location.h"
#include "base/files/paths.h"

namespace tessel::files {

class Lender;

/// An HDF5 dataset's path from the root, however it was spelt.
std::string full_name(const std::string& dataset);
/// That of the dataset which a write replaces, or "" if it replaces the whole file.
std::string part_written(const Location& output);

class WriteTable {
 public:
  using Datasets = std::map<std::string, std::int64_t>;  // The last write of each `part_written`.
  using EntryOf = std::function<std::string(const std::string& path)>;

  /// What a reading would find if every write were in place.
  struct Meant {
    enum class Kind {
      input,    // Nothing that the program wrote.
      named,    // That file or dataset, by any of its names.
      lone,     // A dataset of another name, which is its file's only one.
      missing,  // The file has other datasets, but not that.
    };
    Kind kind = Kind::input;
    Location location;
    std::int64_t write = 0;
  };

  /// `lender`, if there is one, answers for the files that this machine lacks.
  explicit WriteTable(Lender* lender = nullptr, EntryOf entry = entry_of)
      : lender_(lender), entry_of_(std::move(entry)) {}

  /// Writes are numbered from 1.
  void add(const std::string& path, const std::string& part, std::int64_t number);
  void clear() { files_.clear(); }

  /// Null if the file has not been written to.
  const Datasets* find(const std::string& path) const;
  /// The last write to that file, or to that dataset by any of its names, or 0.
  std::int64_t last_write_to(const Location& location) const;
  /// The arguments are one path, from the output directory and from the input directory.
  Meant meant_by(const Location& as_output, const Location& as_input) const;
  /// Throws a UserError if it is `missing`.
  void expect_found(const Meant& meant) const;

 private:
  std::optional<Meant> find_named(Location location) const;
  bool is_there(const std::string& path) const;
  std::vector<std::string> aliases(const Location& location, std::vector<std::string> names) const;
  std::string dataset_found_at(const Location& location) const;

  Lender* lender_;
  EntryOf entry_of_;
  std::map<std::string, Datasets> files_;  // By entry.
};

}  // namespace tessel::files
