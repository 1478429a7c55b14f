#include "cluster/protocol/networks.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <utility>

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

std::string NetworkChoice::apply(Choice& choice, const Profiles& profile_of) {
  for (const auto& [number, seat] : choice.roster.seats) users_.erase(seat.peer);
  if (std::exchange(is_doubted_, false) && users_.empty()) failed_.insert(in_use_);
  users_.clear();
  in_use_.clear();
  const std::string news = choose(choice, profile_of);
  return news.empty() || std::exchange(last_news_, news) == news ? "" : news;
}

std::string NetworkChoice::choose(Choice& choice, const Profiles& profile_of) {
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
    if (failed_.contains(offer->network)) {
      if (lack.empty())
        lack = fmt::format(", since data did not get through on {}", name_of(*offer));
      continue;
    }
    const auto outsider = std::ranges::find(holders, nullptr, [&](const NodeProfile* holder) {
      return offer_of(*holder, offer->network);
    });
    if (outsider != holders.end()) {
      if (lack.empty())
        lack = fmt::format(", since {} does not reach {}", (*outsider)->name, name_of(*offer));
      continue;
    }
    for (int seat = 0; seat < choice.roster.holders; ++seat)
      choice.roster.seats.at(seat).server = offer_of(*holders[seat], offer->network)->server;
    in_use_ = offer->network;
    for (const NodeProfile* holder : holders) users_.insert(holder->peer);
    for (CopySource& source : choice.sources)
      if (const NetworkOffer* own = offer_of(profile_of(source.peer), offer->network))
        source.server = own->server;
    return fmt::format("workers and checkpoints use {}{}", name_of(*offer), lack);
  }
  return lack.empty() ? "" : "workers and checkpoints use the default route" + lack;
}

}  // namespace tessel::protocol
