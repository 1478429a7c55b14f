// What a job has written.
#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "base/fields.h"

namespace tessel::job {

/// A file in the job's own folder beside an output's destination (files/publishing/stage.h).
struct StagedFile {
  std::string path;         // The destination, as the program first spelt it.
  std::string stage, name;  // Of that folder, and of the file in it.
  std::int64_t bytes = 0;
  TESSEL_FIELDS(path, stage, name, bytes)
};

/// One write: of a whole file, or of one dataset in it. A replay repeats all but its file's name.
struct Output {
  StagedFile file;
  std::string dataset;    // From the root. Empty unless the file is HDF5.
  std::string shown;      // What messages call it.
  std::string placement;  // As from `files::start_hdf5`.
  /// A staged copy of the HDF5 file, to add to. Only for an input that the submitter does not have.
  std::string base;
  std::uint64_t hash = 0;      // See `files::hash_now`. It is 0 if nobody will need it.
  std::int64_t iteration = 0;  // How many were complete when it was written.
  std::int64_t number = 0;     // Among all the job's writes, from 1.
  /// The number of the first in its series. That is a run of writes to one file, or to one dataset
  /// with one shape and type, of which each makes the ones before it needless.
  std::int64_t series = 0;
  std::int64_t revision = 0;  // How often the job had written this file or dataset before.
  /// `files::lasting_stamp` of the input that it replaces, when a job without checkpoints read
  /// that. It is 0 if that is not known.
  std::uint64_t input_stamp = 0;
  bool is_in_pieces = false;
  bool shares_pieces = false;  // All of them were written in the submitter's directory.
  bool is_kept = false;        // The job may read it back, so the user gets a copy.
  bool waits = false;          // For the job to finish, since that reads what it replaces.
  TESSEL_FIELDS(file, dataset, shown, placement, base, hash, iteration, number, series, revision,
                input_stamp, is_in_pieces, shares_pieces, is_kept, waits)
};

/// The last write of each file and dataset, in the order of their paths.
inline std::vector<Output> last_writes(const std::vector<Output>& writes) {
  std::map<std::pair<std::string, std::string>, const Output*> latest;
  for (const Output& write : writes) {
    const Output*& known = latest[{write.file.path, write.dataset}];
    if (!known || known->number < write.number) known = &write;
  }
  std::vector<Output> last;
  for (const auto& [place, write] : latest) last.push_back(*write);
  return last;
}

}  // namespace tessel::job
