#include "base/files/held_file.h"

#include <fcntl.h>
#include <sys/stat.h>

#include "base/files/audience.h"
#include "base/files/file_server.h"
#include "base/files/fingerprint.h"
#include "base/own_folder.h"

namespace tessel::files {

std::optional<InputFile> HeldFile::open() try {
  if (!file_) {
    if (!stamp_) look_afresh(path_);
    struct stat status {};
    if (stat(path_.c_str(), &status) < 0 || !S_ISREG(status.st_mode)) return std::nullopt;
    FileDescriptor file = open_fresh_input(path_, O_RDONLY | O_NONBLOCK);
    if (!file || fstat(file.get(), &status) < 0 || !S_ISREG(status.st_mode)) return std::nullopt;
    file_ = std::move(file);
  }
  FileDescriptor copy(fcntl(file_.get(), F_DUPFD_CLOEXEC, 0), path_);
  if (!copy) return std::nullopt;
  return InputFile(std::move(copy), shared_from_this());
} catch (const Untrusted&) {
  return std::nullopt;
}

void HeldFile::note_read(std::int64_t offset, std::span<const std::byte> bytes) {
  if (hashed_ != Hashed::bytes || !file_) return;
  if (!bytes_) bytes_ = file_.size();
  hash_.add({*bytes_, kHashedChunkBytes, hashed_chunks_in(*bytes_)}, offset, bytes);
}

}  // namespace tessel::files
