// A copy's bytes over several disks, as in RAID 0: they take turns, a stripe each.
//
// The copy's own file has the first stripe. Beside it the links FILE.1, FILE.2 and so on lead to
// the files on the other disks, so a reader need not be told of them. If one is lost, the parts in
// it fail their checksums, and come from the partner's copy.
#pragma once

#include <algorithm>
#include <cstdint>
#include <filesystem>
#include <span>
#include <vector>

namespace tessel::checkpoint {

inline constexpr std::uint64_t kStripeBytes = 4 << 20;

/// Where some bytes of a copy begin, and how many of them lie there in a row.
struct Stripe {
  std::size_t disk = 0;
  std::uint64_t offset = 0, bytes = 0;

  static Stripe at(std::uint64_t offset, std::uint64_t bytes, std::size_t disks) {
    if (disks == 1) return {0, offset, bytes};
    const std::uint64_t number = offset / kStripeBytes, within = offset % kStripeBytes;
    return {number % disks, number / disks * kStripeBytes + within,
            std::min(bytes, kStripeBytes - within)};
  }
};

inline std::filesystem::path link_to_disk(const std::filesystem::path& file, std::size_t disk) {
  return file.string() + "." + std::to_string(disk);
}

/// Leads from the copy's own file to its file on `disk`, unless it does. Throws a WorldError.
void make_link_to_disk(const std::filesystem::path& file, std::size_t disk,
                       const std::filesystem::path& target);

/// The copy's own file, and then those that its links lead to. Throws a WorldError.
std::vector<std::filesystem::path> files_of_copy(const std::filesystem::path& file);

/// Whether the copy's file on `disk` is the one that this node has there.
bool is_own_stripe(const std::filesystem::path& file, std::size_t disk,
                   std::span<const std::filesystem::path> other_disks);

/// For a store that has been moved or copied with its `other_disks`: a link that leads to none of
/// those is turned to the one in its place, if that has the file and no other link was made for it.
/// A later call may turn it again, so a wrong order does no harm. It does what the disks allow.
void turn_links_to(std::span<const std::filesystem::path> other_disks,
                   const std::filesystem::path& store);

}  // namespace tessel::checkpoint
