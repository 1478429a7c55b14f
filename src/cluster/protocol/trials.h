// A machine that is always last, although its gauges show nothing.
//
// It may have slow memory, or only heavy tiles, and nothing but a trial tells which: the tiles go
// to a spare. If that is last too, they are known to be heavy, and are never tried again.
#pragma once

#include <map>
#include <optional>

#include "cluster/protocol/roster.h"

namespace tessel::protocol {

class Trials {
 public:
  /// Of one holder, over the last `seconds`.
  struct Reading {
    std::string machine;
    TileRun tiles;
    double lag = 0;        // The share of the time in which the others waited for it.
    double explained = 0;  // The share that its gauges have been charged for, with arrears.
    double seconds = 0;
    std::int64_t iteration = 0;
  };
  struct Finding {
    double due_s = 0;  // What it has cost while it was last without a break, and has not paid.
    std::optional<std::string> acquitted;  // The machine that had these tiles before.
  };

  Finding observe(const Reading& reading);
  void note_paid(TileRun tiles) { shares_[tiles].run.due_s = 0; }
  /// These tiles' machine is being swapped out.
  void note_swap(TileRun tiles);

 private:
  /// A time in which one machine was last throughout.
  struct Run {
    std::string machine;
    std::int64_t first_iteration = 0;
    double seconds = 0, due_s = 0;
  };
  struct Share {
    double calm_s = 0, last_s = 0;  // In which these tiles were not last, and were, before `run`.
    Run run;
    std::optional<std::string> on_trial;
    bool is_heavy = false;
  };

  std::map<TileRun, Share> shares_;
};

}  // namespace tessel::protocol
