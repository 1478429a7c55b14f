#include "cluster/protocol/replicator.h"

#include <algorithm>

#include "cluster/protocol/orders.h"
#include "cluster/protocol/timing.h"

namespace tessel::protocol {

using checkpoint::Configuration;

Replicator::Replicator(Messenger& messenger, const JobTerms& job, const Choice& choice)
    : messenger_(messenger), roster_(choice.roster), record_(choice.record) {
  const auto holders = std::span(choice.voters).first(roster_.holders);
  for (const Voter& holder : holders) holders_.push_back(holder.store);
  for (const Configuration& voters : record_.configurations) {
    current_holders_in_.push_back(std::ranges::count_if(
        holders, [&](const Voter& one) { return one.current && voters.contains(one.store); }));
  }
  pass_down(messenger_, roster_, kRootSeat, {record_.epoch, Adopt{roster_, record_, job}});
  for (int seat = roster_.holders; seat < roster_.size(); ++seat) {
    const Peer& peer = roster_.seats.at(seat).peer;
    messenger_.send(peer, Order{record_.epoch, Adopt{roster_.excerpt_for(seat), record_, job}});
    if (job.saves) spares_[peer] = {choice.voters[seat], record_.version()};
  }
}

/// A node with an old disk may have forgotten a promise to a later epoch, so until the adoption is
/// chosen it does not count towards a majority. Those that count may then be too few, as they are
/// when a client has broken a tie, and in that case all who promised must accept.
bool Replicator::has_quorum(const std::function<bool(const Spare&)>& has_accepted) const {
  const bool adopting = record_.revision == 0;
  for (std::size_t i = 0; i < record_.configurations.size(); ++i) {
    const Configuration& voters = record_.configurations[i];
    std::size_t counted = adopting ? current_holders_in_[i] : holders_.size();
    if (2 * counted > voters.size()) continue;
    bool all = true;
    for (const auto& [peer, spare] : spares_) {
      if (!voters.contains(spare.store)) continue;
      all &= has_accepted(spare);
      counted += has_accepted(spare) && (spare.current || !adopting);
    }
    if (2 * counted <= voters.size() && !all) return false;
  }
  return true;
}

bool Replicator::is_chosen(const RecordVersion& version) const {
  return has_quorum([&](const Spare& spare) { return spare.accepted >= version; });
}

void Replicator::commit(job::Point point) {
  record_.advance(CheckpointId::at(record_.epoch, point));
  if (!is_chosen(record_.version())) update_spares();
}

void Replicator::hear_spare(const Peer& peer, const RecordVersion& accepted) {
  const auto spare = spares_.find(peer);
  if (spare == spares_.end()) return;
  spare->second.accepted = accepted;
  if (holders_.size() <= spares_.size()) update(peer, spare->second);
}

bool Replicator::lose_spare(const Peer& peer) {
  const auto spare = spares_.find(peer);
  if (spare == spares_.end()) return true;
  spare->second.lost = has_losses_ = true;
  return has_quorum([](const Spare& one) { return !one.lost; });
}

void Replicator::tick() {
  if (record_.revision > 0) reconfigure();
  if (++ticks_ % ticks::heartbeat == 0) update_spares();
}

/// Lost spares are voted out in two steps, or else they would count against every later majority.
void Replicator::reconfigure() {
  if (reconfiguring_) {
    if (holders_accepted_ < *reconfiguring_ || !is_chosen(*reconfiguring_)) return;
    reconfiguring_.reset();
    record_.settle();
  } else if (std::exchange(has_losses_, false)) {
    std::vector<StoreId> voters = holders_;
    for (const auto& [peer, spare] : spares_) {
      if (!spare.lost) voters.push_back(spare.store);
    }
    record_.configurations.emplace_back(std::move(voters));
    ++record_.revision;
    reconfiguring_ = record_.version();
  } else {
    return;
  }
  pass_down(messenger_, roster_, kRootSeat, {record_.epoch, Accept{record_, has_saved_}});
  update_spares();
}

void Replicator::update_spares() {
  for (auto& [peer, spare] : spares_) update(peer, spare);
}

/// A spare is sent one version at a time, so a slow one skips some and never has a backlog.
void Replicator::update(const Peer& peer, Spare& spare) {
  if (spare.lost || spare.accepted != spare.sent || spare.sent == record_.version()) return;
  spare.sent = record_.version();
  messenger_.send(peer, Order{record_.epoch, Accept{record_, has_saved_}});
}

}  // namespace tessel::protocol
