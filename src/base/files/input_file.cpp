#include "base/files/input_file.h"

#include <fcntl.h>
#include <sys/mman.h>

#include <algorithm>

#include "base/files/held_file.h"
#include "base/files/lender.h"

namespace tessel::files {

std::int64_t InputFile::size() const { return loan_ ? loan_->size() : own_.size(); }

void InputFile::read_at(std::int64_t offset, std::span<std::byte> into) const {
  if (loan_) return loan_->read_at(offset, into);
  own_.read_at(offset, into);
  if (held_) held_->note_read(offset, into);
}

void InputFile::will_read(const Runs& runs) const {
  if (loan_) loan_->will_read(runs);
}

FileDescriptor InputFile::descriptor(std::int64_t bytes) const {
  // The library may move its position, or lock it.
  if (held_) return FileDescriptor(FileDescriptor::open(path_to(own_), O_RDONLY).release(), name());
  FileDescriptor copy = loan_ ? FileDescriptor(memfd_create("input", MFD_CLOEXEC), "an input")
                              : FileDescriptor(fcntl(own_.get(), F_DUPFD_CLOEXEC, 0), own_.name());
  if (!copy) throw_errno("cannot read " + copy.name());
  if (!loan_) return copy;
  std::vector<std::byte> part;
  for (std::int64_t done = 0, end = std::min(bytes, size()); done < end; done += std::ssize(part)) {
    part.resize(std::min(end - done, Loan::kMostBytesAtOnce));
    loan_->read_at(done, part);
    copy.write_at(done, part);
  }
  return copy;
}

}  // namespace tessel::files
