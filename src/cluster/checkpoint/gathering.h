// How a holder comes by a copy of the checkpoint from which an epoch begins.
//
// If it has that copy intact, it *adopts* it: the file gets a second name, of the new epoch, and no
// byte is moved. Otherwise it *gathers* the parts, each from the first origin that has it intact,
// into a new file. Either way the new epoch's file then holds the old checkpoint, and its next
// superblock can name the same parts.
#pragma once

#include <deque>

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

/// Optional parts that a gathered copy lists, but has not been given yet. Until then they count as
/// damaged, which does the copy no harm. So no save waits for them.
struct Owed {
  Parcel parcel;
  std::uint64_t offset = 0;
  std::atomic<bool> is_settled = false;
};
using Backlog = std::deque<Owed>;

struct Gathered {
  Planner planner;  // Of the new file.
  std::shared_ptr<Backlog> backlog = std::make_shared<Backlog>();
};

/// `write` is called from several threads. `after_each_part` likewise, and it may throw. Throws
/// `Damaged`, or a WorldError if a copy was out of reach. Optional parts are only listed, as far as
/// the new file `has_room_for` so many more bytes of them.
Gathered gather(
    const CheckpointId& checkpoint, TileRun tiles, const Origins& origins,
    const std::function<void(const Write&)>& write, const std::function<void()>& after_each_part,
    const std::function<bool(std::uint64_t)>& has_room_for = [](std::uint64_t) { return true; });

/// Is given the bytes of what was owed. It may throw to end the work.
using Settle = std::function<void(const Owed&, std::span<const std::byte>)>;

/// Returns the work of fetching all of a backlog that the origins have. The origins are opened now,
/// since the next save takes their names and superblocks.
std::function<void()> fetch_later(std::shared_ptr<Backlog> backlog, const CheckpointId& checkpoint,
                                  const std::vector<Origin>& origins, Settle settle);

/// A worker's view of its machine's copy, which may still be owed optional parts. It reads those
/// straight from the origins, so each worker has a stream of its own, and no disk write comes
/// between. One thread at a time may read optional parts.
class OwedCopyReader final : public CopyReader {
 public:
  OwedCopyReader(std::unique_ptr<CopyReader> copy, const CheckpointId& checkpoint,
                 const std::vector<Origin>& origins);
  ~OwedCopyReader() override;

  bool read(std::uint64_t offset, std::span<std::byte> into) override {
    return copy_->read(offset, into);
  }
  bool read_part(const Part& part, std::span<std::byte> into) override;
  /// From now on it reads only the copy.
  void drop_origins();

 private:
  class Elsewhere;
  std::unique_ptr<CopyReader> copy_;
  std::unique_ptr<Elsewhere> elsewhere_;
  bool has_lacked_a_part_ = false;  // So it probably lacks the next too.
};

}  // namespace tessel::checkpoint
