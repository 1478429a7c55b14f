#include "base/files/fingerprint.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>

#include <ctime>

#include "base/errors.h"
#include "base/files/hdf5.h"
#include "base/hash.h"

namespace tessel::files {

Stamp stamp_of(const std::string& path) {
  constexpr int kCoarsestTimeSeconds = 2;
  // By a descriptor, because only opening a file makes NFS ask its server.
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK));
  struct stat status;
  if (!file || fstat(file.get(), &status) < 0 || !S_ISREG(status.st_mode)) return {};
  const std::int64_t facts[] = {status.st_size, status.st_mtim.tv_sec, status.st_mtim.tv_nsec,
                                status.st_ctim.tv_sec, status.st_ctim.tv_nsec};
  return {.written = hash_bytes(std::as_bytes(std::span(facts).first(3))),
          .changed = hash_bytes(std::as_bytes(std::span(facts))),
          .is_settled = std::time(nullptr) > status.st_ctim.tv_sec + kCoarsestTimeSeconds};
}

std::uint64_t hash_share(const std::string& path, Share share) {
  constexpr std::int64_t kChunkBytes = 256 << 10;
  const auto file = FileDescriptor::open(path, O_RDONLY);
  const std::int64_t size = file.size(), chunks = size / kChunkBytes + 1;
  std::uint64_t sum = 0;
  Bytes chunk;
  for (std::int64_t i = share.begin(chunks); i < share.end(chunks); ++i) {
    chunk.resize(std::min(kChunkBytes, size - i * kChunkBytes));
    file.read_at(i * kChunkBytes, chunk);
    sum += hash_bytes(chunk, i);
  }
  return sum;
}

std::uint64_t hash_share(const job::Input& input, const std::string& path, Share share) try {
  if (input.kind != job::Input::Kind::linked_dataset) return hash_share(path, share);
  return hash_hdf5_values({path, input.dataset, input.array}, share);
} catch (const Malformed& problem) {
  throw UserError(fmt::format("cannot read {}: {}", input.path, problem.what()));
}

std::vector<std::string> linked_files(const Location& location) try {
  if (format_of(location) != Format::hdf5) return {};
  return files_linked_by(location);
} catch (const Malformed&) {
  return {};  // Whoever reads it will say what is wrong.
}

bool has_changed(const job::Input& input) {
  const Stamp stamp = stamp_of(input.path);
  if (stamp.changed == 0 || stamp.changed == input.stamp) return false;
  return hash_share(input, input.path) != input.hash;
}

}  // namespace tessel::files
