// What a job has read.
#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <string>

#include "base/fields.h"

namespace tessel::job {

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

}  // namespace tessel::job
