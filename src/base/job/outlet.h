// How the files that a job writes reach the submitter's directories. Only rank 0 uses this.
#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "base/fields.h"
#include "base/job/job.h"

namespace tessel::job {

/// Who may read a file, besides its owner.
struct Readers {
  std::uint32_t mode = 0, group = 0;
  TESSEL_FIELDS(mode, group)
};

/// Any of these throws a WorldError if the job has ended, or if it needs the submitter and that
/// stays out of reach.
class Outlet {
 public:
  virtual ~Outlet() = default;

  /// Comes before each write. Whether the file's stage on this machine is the submitter's own.
  /// If not, the file must be delivered.
  virtual bool shares_stage(const StagedFile& file) = 0;

  /// Puts a copy of `from` in the submitter's stage, and returns once that is synced. The file
  /// there that is called `obsolete`, if any, is then removed.
  virtual void deliver(const StagedFile& file, const std::string& from,
                       const std::string& obsolete) = 0;
  /// Copies one back, if the submitter has it.
  virtual void fetch(const StagedFile& file, const std::string& into) = 0;
  /// Of the submitter's file at that path, if there is one.
  virtual std::optional<Readers> readers_of(const std::string& path) = 0;
};

}  // namespace tessel::job
