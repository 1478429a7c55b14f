#pragma once

#include <vector>

#include "comm/collectives/exchange.h"
#include "comm/scatter/board.h"
#include "comm/scatter/schedule.h"

namespace tessel::scatter {

/// Runs a schedule's hops, for a Fetch or a Reduce, and knows where each of its rows now lies.
/// Each use goes: `open`, `send`, `finish`. Those are collective. Between the last two, what
/// comes for others is passed on whenever this worker waits for anything.
class Carrier final : transport::Errand {
 public:
  Carrier(collectives::Team& team, const Schedule& schedule, Combiner combiner);
  Carrier(const Carrier&) = delete;
  ~Carrier() { endpoint_.end_errand(*this); }

  /// Gives up what came in the last use, and finds room for what will be sent.
  void open();
  /// Returns once something is on the network, as Endpoint::send_together does.
  void send();
  /// Passes on what has come for others, and says whether `finish` would return at once.
  bool has_arrived();
  void finish();

  void set_row(RowId row, char* start) { rows_[row] = start; }
  void run(const Moves& moves, std::size_t group, const char* subject = nullptr) const {
    schedule_.seal.note_read();
    moves.run(group, combiner_, rows_.data(), const_cast<char*>(subject));
  }

 private:
  bool advance() override;
  void reach_network() override;
  bool ends_on_board(std::size_t hop) const;
  void send_hop();
  /// Waits for the hops before this one, and sends it.
  void reach(std::size_t hop);
  /// Takes what came in the hop under way, and sends the next.
  void forward();

  transport::Endpoint& endpoint_;
  const Schedule& schedule_;
  Combiner combiner_;
  std::vector<collectives::Exchange> exchanges_;  // By hop.
  Board board_;
  std::vector<char*> rows_;
  std::size_t hop_;        // The one under way, or their number.
  std::size_t heard_ = 0;  // So many of its first messages are known to have come.
};

}  // namespace tessel::scatter
