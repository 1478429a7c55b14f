// What a job is, and what it reports: the words that workers and their launchers share.
#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "base/fields.h"
#include "base/job/tuning.h"

namespace tessel::job {

/// A compiled program, complete enough to run on a machine without a compiler.
struct Executable {
  std::string plan;                            // From plan::encode.
  std::map<std::string, std::string> kernels;  // A shared object for each processor level.
  TESSEL_FIELDS(plan, kernels)
};

/// Where the job was submitted, if that may not share a file system with its machines.
struct Submitter {
  std::vector<std::string> addresses;  // One of them takes output files, most likely the first.
  std::string inputs;                  // An encoded node::InputSample.
  TESSEL_FIELDS(addresses, inputs)
};

/// For the paths of a job's libraries and inputs, `files::guests_on` as the submitter found them.
using Guests = std::map<std::string, std::set<std::uint32_t>>;

/// Something that a job has read, and that must not change while the job lives.
struct Input {
  enum class Kind {
    file,
    dataset,         // Of HDF5. The rest of its file may change.
    linked_dataset,  // The same, with values in other files.
    members,         // Of an .npz archive: one array, or those of a sparse matrix.
    library,         // Of an `extern fn`, or one that such a library needs.
    listing,         // Of the directory: the pattern is `dataset`, and its matches are `chosen`.
  };
  Kind kind = Kind::file;
  std::string path;
  std::string dataset, array;  // Which dataset, as in a files::Location.
  /// The input's name, if that is how its file was found in the directory. For a library, a name
  /// that is the same on every machine.
  std::string called;
  std::uint64_t hash = 0;
  /// What the file called the array, if that is what `dataset` and `array` led to. A file's only
  /// array is taken whatever its name, and must be found again when it has company.
  std::string chosen;
  bool operator==(const Input&) const = default;
  TESSEL_FIELDS(kind, path, dataset, array, called, hash, chosen)

  bool is_part_of_file() const {
    return kind == Kind::dataset || kind == Kind::linked_dataset || kind == Kind::members;
  }
  /// A submitter's system libraries need not be those of the job's machines.
  bool is_system_library() const {
    return kind == Kind::library && (path.starts_with("/lib") || path.starts_with("/usr/lib"));
  }
  std::string name() const {
    if (kind == Kind::library) return called;
    return kind == Kind::file ? path : path + ":" + (dataset.empty() ? array : dataset);
  }
  std::string description() const {
    if (kind == Kind::library) return "the library " + path;
    if (kind == Kind::listing) return "the list of the files " + dataset + " in " + path;
    if (kind == Kind::linked_dataset)
      return "the input " + name() + ", or a file that it links to,";
    if (!is_part_of_file() || chosen.empty()) return "the input " + path;
    return "the array `" + chosen + "` of the input " + path;
  }
};
using Inputs = std::map<std::string, Input>;  // By name.

/// One of `known` that cannot have been read by the same run as `input`.
inline const Input* contradiction(const Inputs& known, const Input& input) {
  const auto same = known.find(input.name());
  if (same != known.end()) return same->second.hash == input.hash ? nullptr : &same->second;
  if (input.called.empty() || input.kind == Input::Kind::library) return nullptr;
  for (const auto& [name, other] : known)
    if (other.called == input.called && other.kind != Input::Kind::library) return &other;
  return nullptr;
}

/// `where` is empty, or such as " on node7".
inline std::string refusal_of(const Input& changed, const std::string& where = "") {
  return "the job cannot go on, because " + changed.description() + " has changed" + where +
         " since the job read it. Put the old file back, or start afresh with another --job";
}

/// A file in the job's own folder beside an output's destination (files/stage.h).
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

struct Job {
  Executable executable;
  std::map<std::string, std::string> parameters;  // Values as the user wrote them.
  std::string input_directory, output_directory;
  std::map<std::string, std::string> bindings;  // Paths that overrule those of named files.
  int processes = 1, tiles = 1, threads = 1;
  bool profile = false;
  bool keeps_inputs = true;  // With its checkpoints, where there is room.
  bool pieces = false;       // Large HDF5 outputs may be left in pieces on the machines.
  /// For `tessel explain`: stop after one iteration, having written and printed nothing but how the
  /// arrays are stored.
  bool survey = false;
  Submitter submitter;
  std::string name;         // No other job has it.
  std::string secret;       // For the names of files that no other user may foresee.
  Inputs inputs;            // What the submitter knows that earlier runs of the job have read.
  std::uint64_t terms = 0;  // A hash of all that makes it this job, which its checkpoints hold.
  Guests guests;
  bool is_tunable = false;  // It has tunables and checkpoints.
  bool may_go_on = false;   // And its directory outlasts its end.
  /// The period of saves in its first command. A replay must split iterations alike.
  std::int64_t first_period_s = 60;
  std::uint64_t doubts = 0;  // A hash of the inputs that its user has been free to mend.
  TESSEL_FIELDS(executable, parameters, input_directory, output_directory, bindings, processes,
                tiles, threads, profile, keeps_inputs, pieces, survey, submitter, name, secret,
                inputs, terms, guests, is_tunable, may_go_on, first_period_s, doubts)
};

/// A place in the user's own sources. It is one word, so a worker can show it without a lock.
struct alignas(8) SourceSpot {
  std::uint32_t file = 0;  // Counts from 1 among those. 0 is nowhere.
  std::uint32_t offset = 0;
  TESSEL_FIELDS(file, offset)
};

/// The cost of one step of the plan.
struct StepProfile {
  std::string kind, file;
  std::vector<int> lines;
  std::vector<std::string> source;     // The text of each of those lines.
  std::vector<std::string> elsewhere;  // Lines of other files, each as "file:line".
  std::int64_t calls = 0;
  double mean_s = 0, max_s = 0, waiting_s = 0;  // Over processes; `waiting_s` is a mean.
  std::int64_t messages = 0, sent_bytes = 0;    // Of all processes.
  TESSEL_FIELDS(kind, file, lines, source, elsewhere, calls, mean_s, max_s, waiting_s, messages,
                sent_bytes)
};

/// The figures of the `finished` event, taken over all processes.
struct Summary {
  std::int64_t iterations = 0, rounds = 0;
  std::int64_t resumed_from = 0;  // Times and bytes cover only the iterations since this one.
  double setup_s = 0, solve_s = 0;
  std::int64_t sent_bytes = 0, max_received_bytes = 0, peak_memory_bytes = 0;
  std::int64_t network_bytes = 0;  // The part of those sent that went to other machines.
  double nonzero_imbalance = 1;
  double work_imbalance = 1;  // The most processor time that a worker computed for, over the mean.
  /// Of the time of a worker's sweeps, the most that went on those that met subnormal numbers.
  double subnormal_share = 0;
  /// On rank 0, from the end of one iteration to the end of the next, with any wait for a save.
  double median_iteration_s = 0, slowest_iterations_s = 0;  // The latter: the mean of 1%.
  std::vector<StepProfile> steps;                           // If a profile was asked for.
  std::vector<double> busy_s;                               // By rank, if a profile was asked for.
  std::vector<std::string> outputs;                         // The paths written.
  std::vector<Output> contents;                             // The last write of each series.
  bool reads_own_files = false, has_pieces = false;         // Only if it saves.
  std::optional<ClosingLines> closing_lines;                // Only if the job may go on.

  /// A piece is on one machine only, and the last checkpoint can make it again. A tunable job may
  /// go on from there.
  bool needs_checkpoint() const { return has_pieces || closing_lines; }
  TESSEL_FIELDS(iterations, rounds, resumed_from, setup_s, solve_s, sent_bytes, max_received_bytes,
                peak_memory_bytes, network_bytes, nonzero_imbalance, work_imbalance,
                subnormal_share, median_iteration_s, slowest_iterations_s, steps, busy_s, outputs,
                contents, reads_own_files, has_pieces, closing_lines)
};

}  // namespace tessel::job
