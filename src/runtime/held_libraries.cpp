#include "runtime/held_libraries.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <utility>

#include "base/file.h"
#include "base/files/fingerprint.h"

namespace tessel::runtime {

HeldLibraries::HeldLibraries(const std::map<std::string, std::string>& paths) {
  constexpr std::size_t kMostBytes = 16 << 20;
  for (const auto& [name, path] : paths) {
    const FileDescriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
    const std::size_t bytes = file ? file.size() : 0;
    if (bytes == 0 || bytes > kMostBytes) continue;
    void* const start = ::mmap(nullptr, bytes, PROT_READ, MAP_PRIVATE, file.get(), 0);
    if (start == MAP_FAILED) continue;
    ::madvise(start, bytes, MADV_WILLNEED);
    mappings_[name] = {{start, [bytes](void* all) { ::munmap(all, bytes); }}, bytes};
  }
}

std::map<std::string, std::uint64_t> HeldLibraries::hashes() const {
  std::map<std::string, std::uint64_t> hashes;
  for (const auto& [name, mapping] : mappings_) {
    // The kernel copies it, so a file that has been cut short raises no signal.
    const FileDescriptor copy(::memfd_create("tessel-library", MFD_CLOEXEC));
    if (copy &&
        std::cmp_equal(::write(copy.get(), mapping.start.get(), mapping.bytes), mapping.bytes))
      hashes[name] = files::hash_of(path_to(copy));
  }
  return hashes;
}

}  // namespace tessel::runtime
