#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/job/job.h"

namespace tessel::job {

/// One worker's state at the end of an iteration. No image depends on which process made it, and
/// any process can resume from the images of the tiles that it owns. Tile 0's holds the scalars.
///
/// An image is a list of pieces. A piece with the same key and version as at an earlier snapshot
/// by this worker has the same bytes, so it need not be stored again.
struct Snapshot {
  struct Piece {
    std::uint64_t key = 0, version = 0, bytes = 0;
    std::function<void(std::span<std::byte>)> copy_to;  // Valid until `end_iteration` returns.
    /// If set, it gives the same bytes where they lie, run by run, which is faster for many.
    std::function<void(const std::function<void(std::span<const std::byte>)>&)> for_each_run;
  };
  struct Image {
    int tile = 0;
    std::vector<Piece> pieces;
  };
  std::vector<Image> images;
};

/// A tile's image, read back and verified.
struct SavedImage {
  struct Piece {
    std::uint64_t key = 0;
    std::span<const std::byte> bytes;
  };
  int tile = 0;
  std::vector<Piece> pieces;
};

/// What a worker asks of whoever started it: the `tessel run` of a local job, or a node.
class Host {
 public:
  virtual ~Host() = default;

  /// The images of this worker's tiles, or nothing if the job starts from the beginning.
  /// Their bytes stay valid until `running`.
  virtual std::optional<std::vector<SavedImage>> restore() = 0;

  /// Rank 0 reports each input file's content hash as it is read. A resumed job is refused, by a
  /// UserError, if the file was different before.
  virtual void read_input(const std::string& path, std::uint64_t hash) = 0;

  /// Rank 0 reports each file of the job's own that the restored state may read. Such files are
  /// kept only for the latest checkpoint, so a host that may go back further can refuse this one.
  virtual void depends_on(const std::string& /*path*/) {}

  /// Whether the job is ever saved. If not, inputs need not be hashed.
  virtual bool saves() const = 0;

  /// The worker is about to run its first step, with `iteration` iterations complete.
  virtual void running(std::int64_t iteration) = 0;

  /// Every worker calls this after each iteration, counted from 1. The host may take a snapshot,
  /// and blocks for as long as going on would pass the limit of unsaved iterations. While it
  /// blocks it calls `progress` now and then, so that this worker's messages still arrive.
  virtual void end_iteration(std::int64_t iteration, const std::function<Snapshot()>& snapshot,
                             const std::function<void()>& progress) = 0;

  /// Rank 0 reports each printed line. Numbers start at 0, and a replay repeats them.
  virtual void print(std::int64_t number, const std::string& line) = 0;

  /// Rank 0 reports each output file as soon as it is whole.
  virtual void wrote(const std::string& /*path*/) {}

  /// Rank 0 calls this once every worker has finished and every output is whole.
  virtual void finished(const Summary& summary) = 0;
};

}  // namespace tessel::job
