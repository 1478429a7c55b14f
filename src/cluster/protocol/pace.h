// What a worker measures of its iterations and saves, for the pacer.
//
//   snapshot                                    news that it is saved
//      |-- staging --|------------- save --------------|
//                    |-- iterations beside --|-- held --|-- iterations alone --
#pragma once

#include <cstdint>
#include <optional>

#include "base/fields.h"

namespace tessel::protocol {

/// As a machine measured it, between its last two snapshots. 0 is for what is not known.
struct Pace {
  double iteration_s = 0;  // Without waits for saves.
  double save_s = 0;       // Of the save before this one.
  double held_s = 0;       // The part of that in which the workers stood.
  double staging_s = 0;
  double alone_s = 0, beside_s = 0;  // An iteration without a save under way, and with one.
  /// A save at the end of an outer loop's pass may be much smaller. See job::Passes.
  std::int64_t into_pass = 0, pass_length = 0;  // In iterations, at the snapshot.
  double share_at_pass_end = 0;                 // Of the bytes of a save elsewhere.
  TESSEL_FIELDS(iteration_s, save_s, held_s, staging_s, alone_s, beside_s, into_pass, pass_length,
                share_at_pass_end)

  /// Takes the worse of each.
  void merge(const Pace& other);
};

/// Works out one worker's `Pace`. Times are in seconds, on any clock that the caller keeps to.
class PaceMeter {
 public:
  struct Snapshot {
    std::int64_t iteration = 0, into_pass = 0, pass_length = 0;
    std::uint64_t bytes = 0;
    double began_s = 0;
    bool has_extras = false;  // It takes longer than saves usually do.
  };

  void begin_iteration(double now_s) { iteration_began_s_ = now_s; }
  void end_iteration(double now_s);
  /// Gives what has been measured since the last call, whose snapshot has been saved.
  Pace end_staging(const Snapshot& snapshot, double now_s);
  /// The news came at `news_s`. It may be noted late, and more than once.
  void note_saved(std::int64_t iteration, double news_s);

 private:
  struct Iterations {
    void add(double seconds) {
      total_s += seconds;
      ++count;
    }
    double mean_s() const { return count > 0 ? total_s / count : 0; }
    double total_s = 0;
    std::int64_t count = 0;
  };
  struct Save {
    std::int64_t iteration = 0;
    bool is_typical = true;
    double began_s = 0, computed_s = 0;
  };

  double iteration_began_s_ = 0;
  Iterations all_, alone_, beside_;
  bool is_set_up_ = false;
  std::optional<Save> under_way_;
  Pace pace_;
  double bytes_at_pass_end_ = 0, bytes_elsewhere_ = 0;  // Of the last checkpoint of each kind.
};

}  // namespace tessel::protocol
