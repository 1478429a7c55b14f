// How a job's outputs reach the submitter's directories. Only rank 0 uses this.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/fields.h"

namespace tessel::job {

/// What one write left in a file.
struct Version {
  std::string name;  // Of a hidden link to it, beside the file. Empty if none is kept.
  std::uint64_t hash = 0;
  TESSEL_FIELDS(name, hash)
};

/// A version that no recovery can need any more.
struct OldVersion {
  std::string path, name;
  TESSEL_FIELDS(path, name)
};

/// All that is needed to replace a file for a job, in whichever process has that file's directory.
struct Write {
  std::string path;
  bool merges = false;  // It keeps the rest of the file, as in HDF5.
  bool may_be_read = false, is_input = false;
  std::uint64_t input_hash = 0;  // Of the whole file, if the job has read it so.
  Version previous, next;        // The job's last write to it, if any, and this one.
  std::int64_t number = 0;       // Among the job's writes to this file, from 1.
  std::uint64_t outline = 0;     // Stands for the name and the shape of its dataset.
  std::vector<OldVersion> obsolete;
  /// It makes `next` out of `previous`, and leaves the file itself alone. See Base::is_ahead.
  bool is_only_a_version = false;
  TESSEL_FIELDS(path, merges, may_be_read, is_input, input_hash, previous, next, number, outline,
                obsolete, is_only_a_version)
};

/// What a write that merges builds on.
struct Base {
  std::string path;  // Empty for nothing.
  /// It has both what others added, which must be kept, and what lost iterations wrote, which the
  /// job must not read yet. So the write is made once more, to a version that has neither.
  bool is_ahead = false;
  /// If lost iterations have made this write already, its outline and those of their later ones.
  std::vector<std::uint64_t> lost_outlines;
};

/// Any of these throws a WorldError if later workers have taken over, or if it needs the submitter
/// and that stays out of reach.
class Outlet {
 public:
  virtual ~Outlet() = default;

  /// Comes before each write. If `path` here is the submitter's own file, this shuts earlier
  /// workers out of its directory, and returns the fence that lets these publish (files/fences.h).
  /// Otherwise the file must be delivered.
  virtual std::optional<std::string> claim(const std::string& path) = 0;
  /// Whether any of those answers came without the submitter's own word.
  virtual bool has_trusted_a_sign() const = 0;

  /// Copies a version that the submitter keeps, or the file itself if that has no name.
  virtual void fetch(const std::string& path, const Version& version, const std::string& into) = 0;
  /// Copies what a write that merges is to build on, if there is anything.
  [[nodiscard]] virtual Base fetch_base(const Write& write, const std::string& into) = 0;
  /// Returns once the submitter has synced it. False if the file there has changed since
  /// `fetch_base`, so that the write must be made again.
  virtual bool deliver(const Write& write, const std::string& from) = 0;
};

}  // namespace tessel::job
