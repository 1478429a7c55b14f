#include "comm/scatter/board.h"

#include <vector>

#include "base/rounding.h"
#include "base/thresholds.h"

namespace tessel::scatter {
namespace {

struct Need {
  std::size_t in_messages = 0, in_section = 0;
};

/// A reader takes whole cache lines from a board, of which it may want one element. So the lines
/// must have several readers, and must stay in a cache between them.
bool pays(transport::Endpoint& endpoint, Need all, std::size_t element_bytes) {
  constexpr std::size_t kMostBytes = 32 << 20;
  const auto least_readers = threshold<std::size_t>(4, 0);
  const std::size_t bytes = all.in_section * element_bytes;
  return bytes > 0 && bytes <= kMostBytes && all.in_messages >= least_readers * all.in_section &&
         endpoint.can_share(2 * bytes);
}

template <class Value>
void send_value(transport::Endpoint& endpoint, Rank to, transport::Tag tag, const Value& value) {
  endpoint.send(to, tag, std::as_bytes(std::span(&value, 1)));
}

template <class Value>
Value receive_value(transport::Endpoint& endpoint, Rank from, transport::Tag tag) {
  return endpoint.receive(from, tag, sizeof(Value)).as<Value>()[0];
}

}  // namespace

std::optional<BoardSection> agree_on_board(transport::Endpoint& endpoint, std::size_t in_messages,
                                           std::size_t in_section, std::size_t element_bytes) {
  const transport::Tag tag = endpoint.new_tag();
  const Rank leader(endpoint.rank() - endpoint.seat());
  send_value(endpoint, leader, tag, Need{in_messages, in_section});
  if (endpoint.rank() == leader) {
    Need all;
    std::vector<std::size_t> firsts;
    for (int seat = 0; seat < endpoint.seats(); ++seat) {
      const auto need = receive_value<Need>(endpoint, leader + seat, tag);
      firsts.push_back(all.in_section);
      all = {all.in_messages + need.in_messages, all.in_section + need.in_section};
    }
    const std::size_t elements = pays(endpoint, all, element_bytes) ? all.in_section : 0;
    for (int seat = 0; seat < endpoint.seats(); ++seat)
      send_value(endpoint, leader + seat, tag, BoardSection{firsts[seat], elements});
  }
  const auto section = receive_value<BoardSection>(endpoint, leader, tag);
  return section.of_all > 0 ? std::optional(section) : std::nullopt;
}

Board::Board(transport::Endpoint& endpoint, std::size_t bytes)
    : side_bytes_(round_up(bytes, std::size_t{64})),
      memory_(endpoint.allocate_for_machine(2 * side_bytes_)) {}

char* Board::turn() {
  is_turned_ = !is_turned_;
  return reinterpret_cast<char*>(memory_.data()) + (is_turned_ ? side_bytes_ : 0);
}

}  // namespace tessel::scatter
