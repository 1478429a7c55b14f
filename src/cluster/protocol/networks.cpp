#include "cluster/protocol/networks.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>

namespace tessel::protocol {
namespace {

const NetworkOffer* offer_of(const NodeProfile& machine, const std::string& network) {
  const auto found = std::ranges::find(machine.networks, network, &NetworkOffer::network);
  return found == machine.networks.end() ? nullptr : &*found;
}

std::string name_of(const NetworkOffer& offer) {
  return fmt::format("{} ({:g} Gb/s)", offer.interface, offer.megabits / 1e3);
}

}  // namespace

std::string move_to_fastest_network(
    Choice& choice, const std::function<const NodeProfile&(const Peer&)>& profile_of) {
  std::vector<const NodeProfile*> holders;
  std::map<std::string, const NetworkOffer*> slowest;  // By network.
  for (int seat = 0; seat < choice.roster.holders; ++seat) {
    holders.push_back(&profile_of(choice.roster.seats.at(seat).peer));
    for (const NetworkOffer& offer : holders.back()->networks) {
      const NetworkOffer*& least = slowest[offer.network];
      if (least == nullptr || offer.megabits < least->megabits) least = &offer;
    }
  }
  std::vector<const NetworkOffer*> offers;
  offers.reserve(slowest.size());
  for (const auto& [network, offer] : slowest) offers.push_back(offer);
  std::ranges::stable_sort(offers, std::greater(), &NetworkOffer::megabits);

  std::string lack;
  for (const NetworkOffer* offer : offers) {
    const auto outsider = std::ranges::find(holders, nullptr, [&](const NodeProfile* holder) {
      return offer_of(*holder, offer->network);
    });
    if (outsider != holders.end()) {
      if (lack.empty())
        lack = fmt::format(", since {} does not reach {}", (*outsider)->name, name_of(*offer));
      continue;
    }
    for (int seat = 0; seat < choice.roster.holders; ++seat)
      choice.roster.seats.at(seat).dock = offer_of(*holders[seat], offer->network)->dock;
    for (CopySource& source : choice.sources)
      if (const NetworkOffer* own = offer_of(profile_of(source.peer), offer->network))
        source.dock = own->dock;
    return fmt::format("workers and checkpoints use {}{}", name_of(*offer), lack);
  }
  return lack.empty() ? "" : "workers and checkpoints use the default route" + lack;
}

}  // namespace tessel::protocol
