// Moving boxes of an array between workers.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "base/ids.h"
#include "comm/collectives/exchange.h"
#include "data/dense/array.h"
#include "data/dense/border.h"

namespace tessel::dense {

/// Copies boxes of a distributed array to the workers that want them, with the array's border
/// applied. Halos, fetches and changes of layout are all transfers.
///
/// Both ends work out each message from the layout, so planning sends nothing, and a use is one
/// message between each pair of workers that have something to say. A plan suits any array with
/// that layout, element size and border. Every worker makes and uses each transfer.
class Transfer {
 public:
  struct Request {
    TileId tile;  // Who wants it.
    Box box;
    int target = 0;  // Which of that worker's targets it goes to.
  };

  /// `requests` has all of this worker's, and at least those of others that concern its tiles. Any
  /// two workers list a worker's requests in the same order.
  Transfer(collectives::Team& team, const Layout& layout, const Format& format,
           std::span<const Request> requests);

  /// Reads the source, which may change afterwards. Fills the parts that need no message.
  void start(const Array& source, std::span<const Patch> targets);
  /// Waits for the rest.
  void finish(std::span<const Patch> targets);

 private:
  struct Part {
    Echo echo;
    TileId source_tile;
    int target = 0;
    std::size_t offset = 0;  // In the message, where the echo's source is packed.
  };
  using Message = std::vector<Part>;

  std::vector<Part> local_;
  std::vector<Request> constant_;  // What lies beyond a constant border.
  std::vector<Message> outgoing_, incoming_;
  std::optional<collectives::Exchange> exchange_;
};

/// Copies all values to an array of the same region and element, which has any other layout.
void redistribute(collectives::Team& team, const Array& from, Array& to);

/// Copies tile 0 of a replicated array to every other worker. Does nothing to other arrays.
void replicate(collectives::Team& team, Array& array);

}  // namespace tessel::dense
