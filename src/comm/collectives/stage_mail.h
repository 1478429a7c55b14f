// The messages of one stage of some routes.
//
// In the first stage, every worker of a machine has a message for every other, most of them short
// or empty. Through the endpoint each would cost half a dozen cache misses, one after another. So
// two such workers keep a pigeonhole for each direction, in which a message costs about one miss,
// and those of all the messages overlap.
#pragma once

#include <span>
#include <vector>

#include "comm/collectives/routes.h"
#include "comm/collectives/team.h"

namespace tessel::collectives {

/// This worker's, by the seat at the other end. Each is made when it is first wanted.
class Pigeonholes {
 private:
  friend class StageMail;

  struct End {
    transport::Buffer memory;  // Empty, if the sender had no room for it.
    std::uint64_t uses = 0;
  };
  std::vector<End> outgoing_, incoming_;
};

/// A worker sends all that it has to, and then receives. If each of the stage's subgroups is one
/// worker, it must send one message to each of the others, and receive one from each.
class StageMail {
 public:
  StageMail(Team& team, const RouteStage& stage, transport::Tag tag);

  /// Where to put the message, aligned to 64. It leaves at `send`.
  std::byte* begin(Rank to, std::size_t bytes);
  void send();
  transport::Buffer receive(Rank from);

 private:
  bool has_pigeonhole(Rank other) const;
  Pigeonholes::End& outgoing(Rank to);
  Pigeonholes::End& incoming(Rank from);
  void end_sending();

  transport::Endpoint& endpoint_;
  Pigeonholes& holes_;
  const Run group_;
  const transport::Tag tag_;
  const bool is_all_to_all_;
  const std::size_t room_;  // For one message in a pigeonhole.
  bool is_sending_ = true;

  // The message in hand. It is in a pigeonhole, or else here.
  Rank to_;
  std::size_t bytes_ = 0;
  transport::Buffer message_;
};

}  // namespace tessel::collectives
