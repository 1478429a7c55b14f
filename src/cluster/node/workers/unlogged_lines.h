#pragma once

#include <deque>

#include "base/job/host.h"
#include "cluster/node/workers/worker_messages.h"

namespace tessel::node {

/// What rank 0's host adds to the image of tile 0: the printed lines that are not yet in the job's
/// log, and the latest of the others, up to `protocol::kKeptLogBytes`. Their keys are the highest
/// 2^32, which the runtime leaves free.
class UnloggedLines {
 public:
  void note_line(const says::Line& line);

  /// The pieces are valid until the next call to this object.
  void add_to(job::Snapshot::Image& image, std::int64_t logged_lines);
  /// Takes its pieces out of the image again, and returns the lines, which must be printed anew.
  std::vector<says::Line> take_from(job::SavedImage& image);

 private:
  /// Lines are kept in batches, so that a long backlog is not stored again at every save.
  struct Batch {
    std::uint64_t key = 0;
    std::int64_t end = 0;   // The number after that of its last line.
    std::size_t bytes = 0;  // As `protocol::kept_bytes` counts them.
    std::vector<says::Line> lines;
    std::string encoded;  // Once it is sealed, in place of `lines`.
  };

  std::string encoded_tail_;
  std::deque<Batch> batches_;
  std::size_t bytes_ = 0;  // Of all batches.
  std::uint64_t batches_made_ = 0, version_ = 0;
};

}  // namespace tessel::node
