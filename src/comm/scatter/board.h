// Where a machine's workers want the same roots, a fetch ends on a board in their shared memory.
//
//   messages:  holder --packs for each reader--> message --reader scatters--> leaves
//   a board:   holder --writes each root once--> board   --reader gathers---> leaves, in their
//   order
//
// A holder is whoever would have sent the last hop: a root's owner, or the aggregator that it came
// to. That hop's messages are then empty, and say only that the holder's section is ready.
// See journal/one-copy-for-a-machine.md.
#pragma once

#include <optional>

#include "comm/transport/endpoint.h"

namespace tessel::scatter {

/// In elements.
struct BoardSection {
  std::size_t first = 0, of_all = 0;
};

/// Takes how many elements this holder would put into messages, and into its section. Gives that
/// section's place if a board pays on this machine. Collective, but waits only for this machine.
std::optional<BoardSection> agree_on_board(transport::Endpoint& endpoint, std::size_t in_messages,
                                           std::size_t in_section, std::size_t element_bytes);

/// It has two sides that take turns, since a holder may be one use ahead of a reader.
class Board {
 public:
  /// `bytes` are those of a side, and 0 on a machine that has no board. Collective.
  Board(transport::Endpoint& endpoint, std::size_t bytes);

  /// Gives the side for the next use.
  char* turn();

 private:
  std::size_t side_bytes_;
  transport::Buffer memory_;
  bool is_turned_ = false;
};

}  // namespace tessel::scatter
