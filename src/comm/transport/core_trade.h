#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "comm/transport/core_match.h"
#include "comm/transport/pin.h"
#include "comm/transport/shared_header.h"

namespace tessel::transport {

/// One worker's part in trading cores. Each keeps a Timesheet. The first seat reads them all now
/// and then, and writes there where a CoreMatch wants each to be. No worker waits for another, and
/// a stale reading changes only the timing. See journal/trading-cores.md.
class CoreTrade {
 public:
  CoreTrade(SharedHeader& machine, int seat, Pin& pin);

  /// `waited_s` is all that this worker has waited so far.
  void end_iteration(std::int64_t iteration, double waited_s);

 private:
  struct Reading {
    std::int64_t iteration = 0;
    double busy_s = 0;
  };

  bool begin_matching();
  void deal(std::int64_t iteration);

  SharedHeader& machine_;
  Timesheet& own_;
  Pin& pin_;
  const bool deals_;
  const Clock::time_point start_ = Clock::now();
  double waited_s_ = 0;

  Clock::time_point next_deal_;
  std::optional<CoreMatch> match_;
  std::vector<int> cores_;  // On which the seats began.
  std::vector<Reading> readings_;
};

}  // namespace tessel::transport
