#pragma once

#include <filesystem>
#include <span>

#include "cluster/checkpoint/manifest.h"

namespace tessel::checkpoint {

/// Frees those stretches of a copy. It does what the disk allows, and throws nothing.
void punch_holes(const std::filesystem::path& file,
                 std::span<const std::filesystem::path> other_disks, const Gaps& gaps);

/// Makes room in a full store, during an epoch that has begun. Of the earlier epochs' copies it
/// leaves only the bytes of `needed`: the checkpoint that this epoch began from, until that has
/// been saved again, and then none (iteration 0).
///
/// What goes is the other generation in each file, and the files of failed attempts. They are of
/// use only to `--accept-older`, so they stay as long as there is room. Optional parts go too. A
/// file that this epoch has adopted is left alone. It does what the disk allows, and throws
/// nothing.
void reclaim(const std::filesystem::path& store, std::span<const std::filesystem::path> other_disks,
             Epoch epoch, const CheckpointId& needed);

}  // namespace tessel::checkpoint
