// The one record of what the program has written to, and read from, each real file and dataset. A
// job, each member of an `each` and the interpreter keep such a table. A member's lies over its
// job's.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <set>

#include "base/files/intake.h"
#include "base/files/location.h"
#include "base/files/paths.h"

namespace tessel::files {

class Lender;

/// An HDF5 dataset's path from the root, however it was spelt.
std::string full_name(const std::string& dataset);
/// That of the dataset which a write replaces, or "" if it replaces the whole file.
std::string part_written(const Location& output);

/// The HDF5 library follows an external link by itself, and cannot be sent to a stage.
[[noreturn]] void refuse_link_to_written(const Location& input, const std::string& written);

class WriteTable {
 public:
  struct Write {
    std::int64_t number = 0;
    Shape pending;  // Of a dataset that is not in the user's file yet.
    TESSEL_FIELDS(number, pending)
  };
  using Datasets = std::map<std::string, Write>;  // The last write of each `part_written`.
  struct File {
    Datasets written;
    std::map<std::string, Intakes> read;  // By `Intake::dataset`.
    std::set<std::string> segy_options;   // Of all the program's readings. Only `file` sets this.
    TESSEL_FIELDS(written, read, segy_options)

    /// This one's writes keep their order, and get negative numbers.
    File under(File later) const;
  };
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
  void add(const std::string& path, const std::string& part, Write write);
  /// Returns whether the table has changed.
  bool add(const std::string& path, const Intake& intake);
  bool is_input(const std::string& path) const;  // The program has read the user's values there.
  /// Those of a file or dataset that somebody has removed.
  void forget_intakes_if_gone(const Location& output);
  /// Only those of its dataset that found other rows or fields than this one.
  void forget_intakes_unlike(const std::string& path, const Intake& fresh);
  void clear() { files_.clear(); }

  /// For laying one table over another.
  File file(const std::string& path) const;
  void set(const std::string& path, File file);

  /// The readings that a write there must respect. None if the program read only its own values.
  Intakes intakes_for(const Location& output) const;
  /// For `Location::grown`: what the pending writes after the one number, up to the other, make of
  /// it.
  Shape grown_shape(const Location& location, std::int64_t after = INT64_MIN,
                    std::int64_t last = INT64_MAX) const;
  /// Whether one of those writes has changed what a reading there finds.
  bool has_changed(const Location& location, std::int64_t after, std::int64_t last) const;
  Location with_loan(Location location) const;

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
  std::vector<std::string> names_for(const Location& location,
                                     std::vector<std::string> names) const;
  std::string dataset_found_at(const Location& location) const;

  Lender* lender_;
  EntryOf entry_of_;
  std::map<std::string, File> files_;   // By entry.
  std::set<std::string> segy_options_;  // Of all readings.
};

}  // namespace tessel::files
