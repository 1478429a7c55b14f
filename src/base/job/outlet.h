// How the files that a job writes reach the submitter's directories.
// All but `join_stream` is for rank 0.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>

#include "base/fields.h"
#include "base/job/outputs.h"

namespace tessel::job {

/// Who may read a file, besides its owner.
struct Readers {
  std::uint32_t mode = 0, group = 0;
  TESSEL_FIELDS(mode, group)
};

/// One worker's way into a file that is being made in the submitter's stage. Each byte is written
/// once, by any worker. Nothing is tried again: after a std::runtime_error the file is lost.
class OutputStream {
 public:
  virtual ~OutputStream() = default;
  virtual void write_at(std::int64_t offset, std::span<const std::byte> bytes) = 0;
  /// Returns once the submitter has all that was written.
  virtual void flush() = 0;
  /// For the worker that opened it, when all have flushed. Returns once the file is synced, with
  /// its hash as in Output.
  virtual std::uint64_t finish() = 0;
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
  /// These do the same for a file of `write.file.bytes` that no machine has.
  virtual std::unique_ptr<OutputStream> open_stream(const Output& write) = 0;
  virtual std::unique_ptr<OutputStream> join_stream(const StagedFile& file) = 0;
  virtual void discard(const StagedFile& file, const std::string& obsolete) = 0;
  /// Copies one back, if the submitter has it.
  virtual void fetch(const StagedFile& file, const std::string& into) = 0;
  /// Of the submitter's file at that path, if there is one.
  virtual std::optional<Readers> readers_of(const std::string& path) = 0;
};

}  // namespace tessel::job
