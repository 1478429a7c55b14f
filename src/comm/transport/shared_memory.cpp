#include "comm/transport/shared_memory.h"

#include <fcntl.h>
#include <sched.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <utility>

#include "base/errors.h"
#include "base/file.h"
#include "base/processor.h"
#include "comm/transport/huge_pages.h"
#include "comm/transport/shared_header.h"

namespace tessel::transport {
namespace {

std::size_t limit_on(int resource) {
  rlimit limit{RLIM_INFINITY, RLIM_INFINITY};
  getrlimit(resource, &limit);
  return limit.rlim_cur;
}

/// More than the machine's memory, because freed addresses serve only buffers of the same size.
std::size_t address_space() {
  const std::size_t page = sysconf(_SC_PAGESIZE), memory = sysconf(_SC_PHYS_PAGES) * page;
#ifdef __SANITIZE_THREAD__
  const std::size_t wanted = memory / 8;  // It leaves a program few addresses.
#else
  const std::size_t wanted = 4 * memory;
#endif
  return std::min({wanted, limit_on(RLIMIT_AS) / 4, limit_on(RLIMIT_FSIZE)}) / page * page;
}

std::byte* map(int descriptor, std::size_t size) {
  std::byte* const data = map_for_huge_pages(descriptor, size);
  if (data == nullptr) throw_errno("cannot map the workers' shared memory");
  madvise(data, size, MADV_DONTDUMP);
  return data;
}

}  // namespace

SharedMemory SharedMemory::create(int workers, int busy_threads) {
  return of_size(address_space(), workers, busy_threads);
}

SharedMemory SharedMemory::create_private(int workers) {
  return of_size(address_space() / 8, workers, 0);
}

SharedMemory SharedMemory::of_size(std::size_t size, int workers, int busy_threads) {
  FileDescriptor file(memfd_create("tessel", MFD_CLOEXEC));
  const std::size_t heap_start = sizeof(SharedHeader) + workers * sizeof(Mailbox);
  if (size < heap_start) throw WorldError("`ulimit` leaves no room for the workers' shared memory");
  if (!file || ftruncate(file.get(), size) != 0)
    throw_errno("cannot make the workers' shared memory");
  auto* shared_header = reinterpret_cast<SharedHeader*>(map(file.get(), size));
  shared_header->seats = workers;
  shared_header->mapped_bytes = size;
  sched_getaffinity(0, sizeof shared_header->cores, &shared_header->cores);
  shared_header->threads_per_core = 1 + (std::max(workers, busy_threads) - 1) / usable_cores();
  shared_header->heap_end = heap_start;
  return {file.release(), shared_header->base(), size};
}

SharedMemory SharedMemory::adopt(int descriptor) {
  FileDescriptor file(descriptor);
  std::uint64_t size = 0;
  file.read_at(offsetof(SharedHeader, mapped_bytes), std::as_writable_bytes(std::span(&size, 1)));
  fcntl(descriptor, F_SETFD, FD_CLOEXEC);
  std::byte* data = map(descriptor, size);
  return {file.release(), data, size};
}

SharedMemory::SharedMemory(SharedMemory&& other) noexcept { *this = std::move(other); }

SharedMemory& SharedMemory::operator=(SharedMemory&& other) noexcept {
  std::swap(descriptor_, other.descriptor_);
  std::swap(data_, other.data_);
  std::swap(size_, other.size_);
  return *this;
}

SharedMemory::~SharedMemory() {
  if (!data_) return;
  munmap(data_, size_);
  close(descriptor_);
}

}  // namespace tessel::transport
