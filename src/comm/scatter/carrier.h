#pragma once

#include <vector>

#include "comm/collectives/exchange.h"
#include "comm/scatter/schedule.h"

namespace tessel::scatter {

/// Runs a schedule's hops, for a Fetch or a Reduce, and knows where each of its rows now lies.
/// Each use goes: `open`, `send`, `finish`. Those are collective.
class Carrier {
 public:
  Carrier(collectives::Team& team, const Schedule& schedule, Combiner combiner);

  /// Gives up what came in the last use, and finds room for what will be sent.
  void open();
  /// Returns once something is on the network, if anything will be, so that work can overlap it.
  void send();
  /// Passes on what has come for others, and says whether `finish` would return at once.
  bool has_arrived();
  void finish();

  void set_row(RowId row, char* start) { rows_[row] = start; }
  void run(const Moves& moves, std::size_t group, const char* subject = nullptr) const {
    moves.run(group, combiner_, rows_.data(), const_cast<char*>(subject));
  }

 private:
  void send_hop();
  /// Waits for the hop under way, and sends the next.
  void advance();

  const Schedule& schedule_;
  Combiner combiner_;
  std::vector<collectives::Exchange> exchanges_;  // By hop.
  std::vector<char*> rows_;
  std::size_t hop_;  // The one under way, or their number.
};

}  // namespace tessel::scatter
