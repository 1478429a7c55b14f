#include "comm/scatter/carrier.h"

#include <algorithm>

namespace tessel::scatter {
namespace {

using collectives::Exchange;

std::vector<Exchange::Peer> in_bytes(const Schedule::Messages& messages, std::size_t bytes) {
  std::vector<Exchange::Peer> peers;
  for (const auto& [rank, elements] : messages.peers) peers.push_back({rank, elements * bytes});
  return peers;
}

std::size_t elements_of_others(const Schedule::Messages& messages, Rank own) {
  std::size_t count = 0;
  for (const auto& [rank, elements] : messages.peers) count += rank == own ? 0 : elements;
  return count;
}

char* as_row(const std::byte* bytes) {
  return const_cast<char*>(reinterpret_cast<const char*>(bytes));
}

}  // namespace

Carrier::Carrier(collectives::Team& team, const Schedule& schedule, Combiner combiner)
    : endpoint_(team.endpoint()),
      schedule_(schedule),
      combiner_(std::move(combiner)),
      board_(endpoint_, schedule.board_elements * combiner_.element_bytes),
      rows_(schedule.rows),
      hop_(schedule.hops.size()) {
  for (const Schedule::Hop& hop : schedule.hops) {
    const std::size_t bytes = ends_on_board(exchanges_.size()) ? 0 : combiner_.element_bytes;
    exchanges_.emplace_back(team, in_bytes(hop.sent, bytes), in_bytes(hop.received, bytes));
  }
}

bool Carrier::ends_on_board(std::size_t hop) const {
  return schedule_.board_elements > 0 && hop + 1 == schedule_.hops.size();
}

void Carrier::open() {
  for (std::size_t hop = 0; hop < exchanges_.size(); ++hop) {
    exchanges_[hop].start();
    for (const auto& [row, peer, at] : schedule_.hops[hop].sent.ports)
      rows_[row] = as_row(exchanges_[hop].outgoing(peer).data()) + at * combiner_.element_bytes;
  }
  if (schedule_.board_elements == 0) return;
  // A reader that has room for a message has finished with this side.
  Exchange& last = exchanges_.back();
  for (std::size_t peer = 0; peer < last.sends().size(); ++peer) last.outgoing(peer);
  rows_[schedule_.board_row] = board_.turn();
}

void Carrier::send() {
  hop_ = 0;
  endpoint_.begin_errand(*this);
  endpoint_.send_together([&] {
    send_hop();
    advance();
  });
}

void Carrier::reach_network() {
  const auto& hops = schedule_.hops;
  const auto first = std::ranges::find(hops, true, &Schedule::Hop::crosses_network);
  if (first != hops.end()) reach(first - hops.begin());
}

void Carrier::send_hop() {
  heard_ = 0;
  Exchange& exchange = exchanges_[hop_];
  for (std::size_t peer = 0; peer < exchange.sends().size(); ++peer) exchange.send(peer);
  // What others read from a board counts as sent to them.
  if (ends_on_board(hop_))
    endpoint_.counters().sent_bytes +=
        elements_of_others(schedule_.hops[hop_].sent, endpoint_.rank()) * combiner_.element_bytes;
}

bool Carrier::advance() {
  const std::size_t before = hop_;
  while (hop_ < exchanges_.size()) {
    Exchange& exchange = exchanges_[hop_];
    for (; heard_ < exchange.receives().size(); ++heard_)
      if (!exchange.has_arrived(heard_)) return hop_ > before;
    forward();
  }
  return hop_ > before;
}

void Carrier::reach(std::size_t hop) {
  if (hop_ < hop) advance();
  for (; hop_ < hop; advance()) exchanges_[hop_].incoming(heard_);
}

void Carrier::forward() {
  const Schedule::Hop& hop = schedule_.hops[hop_];
  Exchange& exchange = exchanges_[hop_];
  const std::size_t bytes = combiner_.element_bytes;
  for (const auto& [row, peer, at] : hop.received.ports)
    rows_[row] = as_row(exchange.incoming(peer).data()) + at * bytes;
  if (ends_on_board(hop_))
    endpoint_.counters().received_bytes +=
        elements_of_others(hop.received, endpoint_.rank()) * bytes;
  for (std::size_t group = 0; const auto& [row, first, count] : hop.tasks) {
    char* const subject = rows_[row] + first * bytes;
    if (combiner_.real_bytes > 0) combiner_.identity(subject, count);
    run(hop.forwarding, group++, subject);
  }
  if (++hop_ < exchanges_.size()) return send_hop();
  endpoint_.end_errand(*this);
}

bool Carrier::has_arrived() {
  if (hop_ < exchanges_.size()) endpoint_.progress();
  return hop_ == exchanges_.size();
}

void Carrier::finish() { reach(exchanges_.size()); }

}  // namespace tessel::scatter
