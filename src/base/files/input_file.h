#pragma once

#include <memory>

#include "base/file.h"

namespace tessel::files {

class HeldFile;
class Loan;
struct Runs;

/// What every format reads from: a file of this machine's, or one that the submitter lends.
class InputFile {
 public:
  InputFile(FileDescriptor own) : own_(std::move(own)) {}  // NOLINT(*-explicit-*)
  InputFile(FileDescriptor copy, std::shared_ptr<HeldFile> held)
      : own_(std::move(copy)), held_(std::move(held)) {}
  explicit InputFile(std::shared_ptr<Loan> loan)
      : own_(-1, "an input of the submitter's"), loan_(std::move(loan)) {}

  Loan* loan() const { return loan_.get(); }
  HeldFile* held() const { return held_.get(); }
  /// Empty if it is borrowed. Its position may be shared.
  const FileDescriptor& own() const { return own_; }
  const std::string& name() const { return own_.name(); }
  std::int64_t size() const;
  void read_at(std::int64_t offset, std::span<std::byte> into) const;
  /// As in Loan.
  void will_read(const Runs& runs) const;

  /// For a library that takes nothing else. A borrowed file is copied into memory, up to `bytes`.
  FileDescriptor descriptor(std::int64_t bytes) const;

 private:
  FileDescriptor own_;
  std::shared_ptr<Loan> loan_;
  std::shared_ptr<HeldFile> held_;
};

}  // namespace tessel::files
