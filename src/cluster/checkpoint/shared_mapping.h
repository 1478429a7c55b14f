#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

namespace tessel::checkpoint {

/// Part of a memory file, mapped so that it can lie on huge pages. A disk takes a huge page in one
/// request, where small pages need one request a megabyte: see journal/checkpoint-speed.md.
class SharedMapping {
 public:
  SharedMapping() = default;
  /// `offset` is a whole number of huge pages. Throws a WorldError.
  SharedMapping(int file, std::uint64_t offset, std::size_t bytes);
  SharedMapping(SharedMapping&& other) noexcept { *this = std::move(other); }
  SharedMapping& operator=(SharedMapping&& other) noexcept;
  ~SharedMapping();

  /// Asks the kernel for huge pages even if it does not give them to memory files by itself.
  void make_huge();

  /// It may be longer than was asked for.
  std::span<std::byte> bytes() const { return bytes_; }

 private:
  std::span<std::byte> bytes_;
};

}  // namespace tessel::checkpoint
