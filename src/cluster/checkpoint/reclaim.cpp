#include "cluster/checkpoint/reclaim.h"

#include <fcntl.h>

#include "cluster/checkpoint/folders.h"
#include "cluster/checkpoint/store.h"
#include "cluster/checkpoint/stripes.h"

namespace tessel::checkpoint {
namespace {

/// Punches holes in a copy, wherever `kept` has nothing that it needs.
void trim(const std::filesystem::path& file, std::span<const std::filesystem::path> other_disks,
          const CheckpointId& kept) try {
  std::optional<CopyReader::Found> found = read_copy(file)->find(kept);
  if (!found) return;
  std::erase_if(found->manifest.parts, std::mem_fn(&Part::is_optional));
  Gaps gaps = gaps_around(found->manifest, found->superblock);
  const std::uint64_t other_page = (1 - found->slot) * kPageBytes;
  gaps[other_page] = other_page + kPageBytes;
  punch_holes(file, other_disks, gaps);
} catch (const WorldError&) {
}

}  // namespace

void punch_holes(const std::filesystem::path& file,
                 std::span<const std::filesystem::path> other_disks, const Gaps& gaps) try {
  if (gaps.empty() || !status_if_present(file)) return;
  // The links of a store that has been copied may lead to the original's stripes, so this follows
  // none.
  const std::size_t disks = files_of_copy(file).size();
  std::vector<FileDescriptor> stripes(disks);
  std::uint64_t copy_end = 0;
  for (std::size_t disk = 0; disk < disks; ++disk) {
    if (!is_own_stripe(file, disk, other_disks)) continue;
    stripes[disk] = open_to_write(disk == 0 ? file : other_disks[disk - 1] / file.filename());
    copy_end = std::max(copy_end, disks * round_up(stripes[disk].size(), kStripeBytes));
  }
  for (auto [start, end] : gaps) {
    end = std::min(end, copy_end);
    for (std::uint64_t at = start; at < end;) {
      const Stripe stripe = Stripe::at(at, end - at, disks);
      ::fallocate(stripes[stripe.disk].get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE,
                  stripe.offset, stripe.bytes);
      at += stripe.bytes;
    }
  }
  // Some file systems hand freed blocks out again only after a sync.
  for (const FileDescriptor& stripe : stripes) {
    if (stripe) stripe.sync();
  }
} catch (const WorldError&) {
}

void reclaim(const std::filesystem::path& store, std::span<const std::filesystem::path> other_disks,
             Epoch epoch, const CheckpointId& needed) try {
  if (needed.is_start()) {
    prune(store, other_disks, {}, epoch);
  } else {
    for (const CopyName& name : copies_in(store)) {
      const std::filesystem::path file = store / name.file_name();
      if (name.epoch != needed.epoch) {
        if (name.epoch < epoch) remove_copy(file, other_disks);
      } else if (!is_same_file(file, store / CopyName{epoch, name.tiles}.file_name())) {
        trim(file, other_disks, needed);
      }
    }
  }
  sync_directory(store);
} catch (const WorldError&) {
  // The write that lacked room fails again, and says so.
}

}  // namespace tessel::checkpoint
