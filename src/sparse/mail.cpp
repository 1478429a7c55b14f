#include "sparse/mail.h"

#include <cstring>

namespace tessel::sparse {

Mail::Mail(collectives::Team& team, const Link& link, std::size_t element_bytes, Toward toward)
    : element_bytes_(element_bytes) {
  const auto in_bytes = [&](const std::vector<Link::Peer>& peers) {
    std::vector<collectives::Exchange::Peer> sized;
    for (const Link::Peer& peer : peers) sized.push_back({peer.rank, peer.count * element_bytes});
    return sized;
  };
  const int used = link.layout->is_replicated() ? 0 : link.has_relays ? Link::kLegs : 1;
  for (int i = 0; i < used; ++i) {
    auto sends = in_bytes(link.peers[i].holding), receives = in_bytes(link.peers[i].owning);
    if (toward == Toward::owners) sends.swap(receives);
    legs_[i].outgoing.resize(sends.size());
    legs_[i].incoming.resize(receives.size());
    legs_[i].exchange.emplace(team, std::move(sends), std::move(receives));
  }
}

void Mail::start(Link::Leg which) {
  Leg& leg = legs_[which];
  if (leg.exchange) leg.exchange->start();
  for (std::size_t i = 0; i < leg.outgoing.size(); ++i)
    leg.outgoing[i] = reinterpret_cast<char*>(leg.exchange->outgoing(i).data());
}

void Mail::clear_outgoing(Link::Leg which) {
  Leg& leg = legs_[which];
  for (std::size_t i = 0; i < leg.outgoing.size(); ++i)
    std::memset(leg.outgoing[i], 0, leg.exchange->sends()[i].bytes);
}

void Mail::send(Link::Leg which) {
  Leg& leg = legs_[which];
  for (std::size_t i = 0; i < leg.outgoing.size(); ++i) leg.exchange->send(i);
}

void Mail::wait(Link::Leg which) {
  Leg& leg = legs_[which];
  for (std::size_t j = 0; j < leg.incoming.size(); ++j)
    leg.incoming[j] = reinterpret_cast<const char*>(leg.exchange->incoming(j).data());
}

}  // namespace tessel::sparse
