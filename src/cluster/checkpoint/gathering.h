// How a holder comes by a copy of the checkpoint from which an epoch begins.
//
// If it has that copy intact, it *adopts* it: the file gets a second name, of the new epoch, and no
// byte is moved. Otherwise it *gathers* the parts, each from the first origin that has it intact,
// into a new file. Either way the new epoch's file then holds the old checkpoint, and its next
// superblock can name the same parts.
#pragma once

#include "base/errors.h"
#include "cluster/checkpoint/planner.h"

namespace tessel::checkpoint {

/// Every copy of some tile could be read, and none was intact.
struct Damaged : WorldError {
  using WorldError::WorldError;
};

/// A copy from which some tiles may be read. It is opened only if it is needed.
struct Origin {
  TileRun tiles;
  std::function<std::unique_ptr<CopyReader>()> open;
};

/// The copies of an epoch in a directory.
std::vector<Origin> origins_in(const std::filesystem::path& directory, Epoch epoch);

struct Origins {
  std::vector<Origin> nearest;  // The first is tried first.
  /// Called only if those lack some part, since it may take long.
  std::function<std::vector<Origin>()> last_resort = [] { return std::vector<Origin>(); };
};

/// Runs the reading or writing of a few megabytes, on any thread. It may throw to end the work.
using Step = std::function<void(const std::function<void()>&)>;

/// Nothing unless the checkpoint is intact in this file. Optional parts are not read.
std::optional<CopyReader::Found> find_intact(const std::filesystem::path& file,
                                             const CheckpointId& checkpoint, const Step& step);

/// Gives a copy, and its files on the other disks, a second name in the same store. False if the
/// file system cannot, or the copy is striped over other disks than these.
bool link_copy(const std::filesystem::path& file, const std::filesystem::path& name,
               std::span<const std::filesystem::path> other_disks);

/// `write` is called from several threads. `after_each_part` likewise, and it may throw. Returns
/// the planner of the new file. Throws `Damaged`, or a WorldError if a copy was out of reach.
/// Optional parts come last, as far as the new file `has_room_for` so many more bytes of them.
Planner gather(
    const CheckpointId& checkpoint, TileRun tiles, const Origins& origins,
    const std::function<void(const Write&)>& write, const std::function<void()>& after_each_part,
    const std::function<bool(std::uint64_t)>& has_room_for = [](std::uint64_t) { return true; });

}  // namespace tessel::checkpoint
