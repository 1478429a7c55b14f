#pragma once

#include <cstdint>
#include <limits>
#include <vector>

#include "base/job/job.h"
#include "cluster/launch/receipts.h"
#include "cluster/node/job_folder.h"

namespace tessel::launch {

/// The runs of iterations whose outputs this copy of the job's directory did not see arrive.
///
/// An earlier keeper may have confirmed them, but its disk may since have been put back to an
/// earlier day, outputs and all. So each keeper notes the run from the last save that the directory
/// knows to where it finds the job. Other outputs are not read again, and the user may move them.
///
/// The directory may also have lived on, on a file server, while the disk with the outputs did not.
/// So if the submitter has died or changed, or a receipt lags, the earlier outputs are in doubt,
/// but for those on a server and those that a receipt beside them covers.
class BlindSpots {
 public:
  BlindSpots(node::JobFolder folder, Receipts& receipts);

  /// It is written with the next call.
  void doubt_own_disks_before(std::int64_t iteration);
  /// The run is endless until `end_at`, also for the next keeper.
  void begin_at(std::int64_t iteration);
  /// This keeper sees all that is written from that iteration on.
  void end_at(std::int64_t iteration);
  /// All that was written before this save has arrived, unless it is in a blind spot.
  void note_save(std::int64_t iteration);
  /// Marks the outputs in them as unconfirmed.
  void mark(job::Summary& summary) const;

 private:
  static constexpr std::int64_t kEndless = std::numeric_limits<std::int64_t>::max();
  void write() const;

  node::JobFolder folder_;
  Receipts& receipts_;
  std::int64_t own_disks_doubted_before_ = 0;
  std::vector<Iterations> runs_;
  bool has_begun_ = false;  // The last run is this keeper's.
};

}  // namespace tessel::launch
