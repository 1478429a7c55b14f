// Where an array's file is, and which format its name asks for.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/fields.h"

namespace tessel::files {

enum class Format {
  npy,
  npz,
  matrix_market,
  hdf5,
  netcdf_3,
  segy,
  seismic_unix,
  miniseed,
  sac,
  matlab,
  table,
  raw,
  memory
};

class HeldFile;
class Loan;

struct Location {
  std::string path;
  /// Inside an HDF5 file or an archive of dense arrays; if empty, it is the one called `name`. For
  /// SEG-Y it is a trace header, for a table a column, and for raw binary the RawLayout.
  std::string dataset;
  std::string name;  // What the program calls the input or output, if anything.
  /// The file is named after this array, so its only dataset will do, whatever its name.
  bool is_own_file = true;
  int memory = -1;             // If it is an argument of a resident job, the descriptor of those.
  std::shared_ptr<Loan> loan;  // If this machine lacks the file, and reads the submitter's.
  std::shared_ptr<HeldFile> held;  // While a worker reads it as an input. Not encoded.
  /// If only a part of the file's array is to be read, the position at which that begins.
  std::vector<std::int64_t> start;
  /// What the program calls its other inputs, if it named no dataset here. A dataset that has one
  /// of these names does not stand in for `name`. Like `loan`, this is not encoded.
  std::vector<std::string> other_inputs;
  /// A NetCDF variable's extents, if writes that are not yet in its file make its dimensions
  /// longer. Not encoded either.
  std::vector<std::int64_t> grown;
  TESSEL_FIELDS(path, dataset, name, is_own_file, start)

  /// `model.nc:vs,stored` asks for a NetCDF variable's numbers without its scale and its marks.
  static constexpr std::string_view kStored = ",stored";
  bool wants_stored() const { return dataset.ends_with(kStored); }
  /// `dataset` without that option.
  std::string named_dataset() const {
    return dataset.substr(0, dataset.size() - (wants_stored() ? kStored.size() : 0));
  }
  std::string meant_dataset() const { return named_dataset().empty() ? name : named_dataset(); }
  /// Keeps the option.
  void name_dataset(const std::string& chosen) {
    dataset.replace(0, named_dataset().size(), chosen);
  }
  void note_input(const std::string& called) {
    if (named_dataset().empty() && called != name) other_inputs.push_back(called);
  }
};

/// Paths by the name of an input or output. Each may end in `:dataset`. The key `input:m` is for
/// the input alone, where an output has the same name, and `output:m` for that.
using Bindings = std::map<std::string, std::string>;

std::optional<std::string> bound_input(const Bindings& bound, const std::string& name);
std::optional<std::string> bound_output(const Bindings& bound, const std::string& name);

/// Splits `path` or `path:dataset`. A relative path is taken from `directory`. The path ends at
/// a known ending, or else where it names a file that exists, or that `is_lent`.
Location locate(const std::string& text, const std::string& directory = "",
                const std::function<bool(const std::string& path)>& is_lent = {});

inline Location in_memory(int descriptor, const std::string& name) {
  return {.path = "the caller", .name = name, .memory = descriptor};
}

/// `location`, as where the program reads the array `name` from.
Location for_array(Location location, const std::string& name);

/// Says whether a file counts as there although it is not, because the job has written it or
/// the submitter lends it.
using IsWritten = std::function<bool(const std::string& path)>;

/// The files `name.*` in `directory` that an input could be read from.
std::vector<std::string> files_named(const std::string& name, const std::string& directory,
                                     const IsWritten& is_written = {});

/// Those that it passes over if there are any others: tables, and formats that are only read.
std::vector<std::string> lesser_files_named(const std::string& name, const std::string& directory);

/// The path bound to `name`, or else the one file `name.*` of a known format in `directory`.
/// Throws a UserError if there is none, or several.
Location find_input(const std::string& name, const std::string& directory, const Bindings& bound,
                    const IsWritten& is_written = {});

/// The path bound to `name`, or else `name.npy` in `directory`.
Location place_output(const std::string& name, const std::string& directory, const Bindings& bound);

/// By the path's ending, as for an output; signatures.h has an input's.
/// Throws a UserError, listing the known endings, for any other.
Format format_of(const Location& location);

/// The format that a name suggests for an input, also of those that are only read, and inside
/// `.gz`.
std::optional<Format> input_format_by_ending(const std::string& path);

bool has_known_ending(const std::string& path);

/// Between the cells of a table that is written there.
char separator_for(const Location& location);

/// Whether the ending is NetCDF's, and not just HDF5's.
bool is_netcdf(const Location& location);

/// Whether the format lists nonzero entries, rather than every element.
inline bool lists_entries(Format format) {
  return format == Format::npz || format == Format::matrix_market;
}

std::string to_string(const Location& location);

}  // namespace tessel::files
