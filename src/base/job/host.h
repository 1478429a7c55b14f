#pragma once

#include <array>
#include <atomic>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/byte_sink.h"
#include "base/ids.h"
#include "base/job/inputs.h"
#include "base/job/outputs.h"
#include "base/job/point.h"
#include "base/job/summary.h"
#include "base/job/tuning.h"

namespace tessel::files {
class Lender;
}

namespace tessel::job {

class Caller;
class Outlet;

/// The trips of a loop around an `iterate`, such as the outer loop of a nonlinear solver. The inner
/// solver's vectors are dead at the end of such a trip, so a save made there is smaller.
struct Passes {
  std::int64_t last_end = 0, last_length = 0;  // In iterations; 0 until one has ended.
};

/// A job with checkpoints never ends more iterations than this beyond its last save.
inline constexpr std::int64_t kMostUnsavedIterations = 50;

/// A piece with such a key only spares a recovery some work. A checkpoint may lack it, and reading
/// it may throw a WorldError.
inline constexpr std::uint64_t kFirstOptionalKey = std::uint64_t{1} << 61;
constexpr bool is_optional(std::uint64_t key) { return key / kFirstOptionalKey == 1; }
inline constexpr std::uint64_t kMostOptionalBytes = 1000 << 10;  // In one piece.

/// One worker's state at the end of an iteration. No image depends on which process made it, and
/// any process can resume from the images of the tiles that it owns. Tile 0's holds the scalars.
///
/// An image is a list of pieces. A piece with the same key and version as at an earlier snapshot
/// by this worker has the same bytes, so it need not be stored again.
struct Snapshot {
  struct Piece {
    /// The version of a piece that is as the restored image had it.
    static constexpr std::uint64_t kAsLoaded = ~std::uint64_t{0};

    std::uint64_t key = 0, version = 0, bytes = 0;
    /// Gives the bytes in order, in runs of any length. Valid until `end_iteration` returns.
    std::function<void(const ByteSink&)> write_to;
  };
  struct Image {
    TileId tile;
    std::vector<Piece> pieces;
  };
  std::vector<Image> images;
  Passes passes;
  /// Where a tunable could last change, unless that was before the job resumed; and how many have.
  std::optional<Place> trip_start;
  std::size_t changes_made = 0;
  /// If there is one, it is called once the pieces have been copied, and before they can make a
  /// checkpoint. It throws if they may be wrong.
  std::function<void()> confirm;
};

/// A tile's image, which has been verified. Pieces are read as streams, so that a large one can go
/// straight into its array.
struct SavedImage {
  struct Piece {
    std::uint64_t key = 0, bytes = 0;
    std::function<ByteSource()> open;

    std::vector<std::byte> read_all() const {
      std::vector<std::byte> all(bytes);
      open()(all);
      return all;
    }
  };
  TileId tile;
  std::vector<Piece> pieces;
};

/// The step of the plan that a worker is in, in memory that another process may watch.
struct Whereabouts {
  std::atomic<std::int64_t> moment;  // Counts the steps that it has begun.
  std::atomic<std::uint32_t> step;
  std::atomic<SourceSpot> spot;  // The last statement of the user's own that it has come to.
  /// For each `each`, from the outermost, the id of the thread that runs a member. It is 0 while
  /// that waits for the thread that started it.
  std::array<std::atomic<int>, 4> member_threads;

  /// The member that a team runs, if this worker leads one. Only people read it, so it may be torn.
  struct Member {
    void show(std::int64_t new_index, std::int64_t new_iteration) {
      index.store(new_index, std::memory_order_relaxed);
      iteration.store(new_iteration, std::memory_order_relaxed);
    }
    std::atomic<std::int64_t> index, iteration;
    std::atomic<SourceSpot> spot;
  };
  Member member;
  std::atomic<std::int64_t> members, finished_members;

  MembersProgress members_progress() const {
    MembersProgress progress{members, finished_members};
    if (const SourceSpot at = member.spot; at.file != 0)
      progress.running = {{member.index, member.iteration, at}};
    return progress;
  }
};

/// What a worker asks of whoever started it: the `tessel run` of a local job, or a node.
class Host {
 public:
  virtual ~Host() = default;

  /// The images of this worker's tiles, or nothing if the job starts from the beginning.
  /// They can be read until `running`.
  virtual std::optional<std::vector<SavedImage>> restore() = 0;

  /// On starting, rank 0 asks for the inputs that were reported before. It reports those and the
  /// checkpoint's, and then each other one before the job reads it. A checkpoint would not do:
  /// lines are printed from inputs that no checkpoint knows.
  virtual void read_input(const Input& /*input*/) {}
  virtual void read_inputs(const Inputs& inputs) {
    for (const auto& [name, input] : inputs) read_input(input);
  }
  virtual Inputs known_inputs() { return {}; }
  /// Whether a later command could attach to the job, and would compare those inputs with its own.
  virtual bool lists_inputs() const { return saves(); }

  /// Rank 0 reports a file of the job's own that is no longer as the restored state had it. A host
  /// that may go back further can then reject this checkpoint.
  virtual void lacks(const std::string& /*path*/) {}
  virtual bool may_go_back() const { return false; }

  /// Rank 0 reports each write once its file is whole, and on resuming all that the checkpoint
  /// lists. A run on one machine that cannot resume publishes it before this returns, if it is due.
  virtual void wrote(const std::vector<Output>& writes) = 0;

  /// A worker calls this before it makes hidden files there, so that they go if it is killed.
  virtual void drafts_in(const std::string& /*folder*/) {}

  /// A local run has none, since its directories are the submitter's.
  virtual Outlet* outlet() { return nullptr; }
  /// Nor is there one of these if all the machines are on the submitter's host.
  virtual files::Lender* lender() { return nullptr; }

  /// Only a resident job has one.
  virtual Caller* caller() { return nullptr; }

  /// Null if nobody watches.
  virtual Whereabouts* whereabouts() { return nullptr; }

  /// This worker's machine, for messages.
  virtual std::string machine() const { return "this machine"; }

  /// Whether the job is ever saved.
  virtual bool saves() const = 0;
  /// Also true of a job that only keeps restart points. That checks its own inputs on resuming.
  virtual bool takes_snapshots() const { return saves(); }

  /// With a profile, rank 0 gives its own figures now and then, in case the job does not finish.
  virtual void profiled(const Summary& /*so_far*/) {}

  /// The same on every worker. Each worker reports each when it comes to it, also in a replay.
  virtual std::span<const Change> changes() const { return {}; }
  virtual void applied(std::size_t /*change*/, std::int64_t /*iteration*/) {}
  /// Whenever it changes.
  virtual void note_trip(const LastTrip& /*trip*/) {}
  /// Every worker gives those that its checkpoint holds. It returns only if `changes` has them.
  virtual void expect_changes(const Changes& /*made*/, const std::function<void()>& /*progress*/) {}

  /// The worker is about to run its first step, with `iteration` iterations complete.
  virtual void running(std::int64_t iteration) = 0;

  /// Every worker calls this after each iteration, counted from 1. The host may take a snapshot,
  /// and blocks for as long as going on would pass the limit of unsaved
  /// iterations. While it blocks it calls `progress` now and then, so that this worker's messages
  /// still arrive.
  virtual void end_iteration(std::int64_t iteration, const std::function<Snapshot()>& snapshot,
                             const std::function<void()>& progress) = 0;

  /// Every worker calls this at the same step between the ends of two iterations, to have the job
  /// saved there. The host may block until the save before is complete.
  virtual void save_interim(Point /*point*/, const std::function<Snapshot()>& /*snapshot*/,
                            const std::function<void()>& /*progress*/) {}
  /// Where it could now make a shortcut (checkpoint/shortcut.h). It is the same on all workers.
  virtual std::optional<Point> next_shortcut(std::int64_t /*iteration*/) const { return {}; }
  /// Whether a save has waited too long for the end of an iteration. Only rank 0's answer counts.
  virtual bool is_save_overdue() const { return false; }

  /// The last save that this worker has heard of, if the job waits for its saves.
  virtual std::optional<Point> last_saved() const { return std::nullopt; }
  /// How many members of an `each` may have begun without being saved as finished.
  virtual std::int64_t most_members_at_risk() const { return kMostUnsavedIterations; }

  /// Rank 0 reports each printed line. Numbers start at 0, and a replay repeats them.
  virtual void print(std::int64_t number, const std::string& line) = 0;

  /// Every worker calls this for each line. If it then meets an error or crashes, rank 0 may be far
  /// behind, and the job must not end before that line is out.
  virtual void passed_line(std::int64_t /*number*/) {}

  /// Rank 0 calls this once every worker has finished and every write is reported.
  virtual void finished(const Summary& summary) = 0;
};

}  // namespace tessel::job
