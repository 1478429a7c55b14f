#include "cluster/checkpoint/shared_mapping.h"

#include <sys/mman.h>

#include <algorithm>
#include <utility>

#include "base/errors.h"
#include "base/large_memory.h"
#include "base/rounding.h"

namespace tessel::checkpoint {

SharedMapping::SharedMapping(int file, std::uint64_t offset, std::size_t bytes) try {
  bytes = round_up(std::max<std::size_t>(bytes, 1), kHugePageBytes);
  bytes_ = {reinterpret_cast<std::byte*>(map_huge_pages(bytes, file, offset)), bytes};
} catch (const std::bad_alloc&) {
  throw WorldError("cannot map memory for a checkpoint");
}

SharedMapping& SharedMapping::operator=(SharedMapping&& other) noexcept {
  std::swap(bytes_, other.bytes_);
  return *this;
}

SharedMapping::~SharedMapping() {
  if (!bytes_.empty()) ::munmap(bytes_.data(), bytes_.size());
}

void SharedMapping::make_huge() {
  constexpr int kAdviseCollapse = 25;  // MADV_COLLAPSE, since Linux 6.1.
  // The kernel collapses only stretches that have a page already.
  for (std::size_t at = 0; at < bytes_.size(); at += kHugePageBytes) {
    [[maybe_unused]] std::byte touched = *static_cast<volatile std::byte*>(&bytes_[at]);
  }
  ::madvise(bytes_.data(), bytes_.size(), kAdviseCollapse);
}

}  // namespace tessel::checkpoint
