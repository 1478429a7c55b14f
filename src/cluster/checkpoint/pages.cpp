#include "cluster/checkpoint/pages.h"

#include <sys/mman.h>

#include <algorithm>
#include <utility>

#include "base/errors.h"
#include "cluster/checkpoint/manifest.h"

namespace tessel::checkpoint {
namespace {

constexpr int kAdviseCollapse = 25;  // MADV_COLLAPSE, since Linux 6.1.

std::span<std::byte> map_aligned(std::size_t wanted, int flags, int file, std::uint64_t offset) {
  constexpr std::size_t kHuge = Pages::kHugeBytes;
  std::size_t bytes = round_up(std::max<std::size_t>(wanted, 1), kHuge);
  void* room = ::mmap(nullptr, bytes + kHuge, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (room == MAP_FAILED) throw_errno("cannot map memory for a checkpoint");
  auto address = reinterpret_cast<std::uintptr_t>(room);
  std::size_t slack = round_up(address, kHuge) - address;
  std::byte* start = static_cast<std::byte*>(room) + slack;
  if (::mmap(start, bytes, PROT_READ | PROT_WRITE, flags | MAP_FIXED, file, offset) == MAP_FAILED) {
    ::munmap(room, bytes + kHuge);
    throw_errno("cannot map memory for a checkpoint");
  }
  if (slack > 0) ::munmap(room, slack);
  ::munmap(start + bytes, kHuge - slack);
  return {start, bytes};
}

}  // namespace

Pages::Pages(std::size_t bytes) : bytes_(map_aligned(bytes, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0)) {
  if (bytes >= kMaxPartBytes) ::madvise(bytes_.data(), bytes_.size(), MADV_HUGEPAGE);
}

Pages::Pages(int file, std::uint64_t offset, std::size_t bytes)
    : bytes_(map_aligned(bytes, MAP_SHARED, file, offset)) {}

Pages& Pages::operator=(Pages&& other) noexcept {
  std::swap(bytes_, other.bytes_);
  return *this;
}

Pages::~Pages() {
  if (!bytes_.empty()) ::munmap(bytes_.data(), bytes_.size());
}

void Pages::make_huge() {
  // The kernel collapses only stretches that have a page already.
  for (std::size_t at = 0; at < bytes_.size(); at += kHugeBytes) {
    [[maybe_unused]] std::byte touched = *static_cast<volatile std::byte*>(&bytes_[at]);
  }
  ::madvise(bytes_.data(), bytes_.size(), kAdviseCollapse);
}

}  // namespace tessel::checkpoint
