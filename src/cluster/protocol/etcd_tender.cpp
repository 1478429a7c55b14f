#include "cluster/protocol/etcd_tender.h"

#include <algorithm>

#include "cluster/protocol/timing.h"

namespace tessel::protocol {

int EtcdTender::members_wanted(int machines) { return machines < 3 ? 0 : machines < 16 ? 3 : 5; }

void EtcdTender::tick(const std::map<Peer, EtcdSeat>& seats, Epoch epoch) {
  auto state_of = [&](const Peer& peer) {
    auto seat = seats.find(peer);
    bool ours = seat != seats.end() && seat->second.generation == cluster_.generation;
    return ours ? seat->second.state : EtcdSeat::State::none;
  };
  cluster_.urls.clear();
  for (const auto& [peer, seat] : seats) {
    if (state_of(peer) == EtcdSeat::State::voting) cluster_.urls.push_back(seat.url);
  }

  if (!joiner_.empty()) {
    EtcdSeat::State state = state_of(joiner_);
    int patience = state == EtcdSeat::State::joining ? ticks::etcd_change : ticks::recent;
    if (state != EtcdSeat::State::voting) {
      if (++waited_ < patience) return;
      rest_ = ticks::second << std::min(failures_[joiner_]++, 8);
      cluster_.urls.clear();
      found_anew(epoch);
    }
    joiner_.clear();
  }
  if (rest_ > 0) {
    --rest_;
  } else if (std::ssize(cluster_.urls) < members_wanted(static_cast<int>(seats.size()))) {
    if (cluster_.urls.empty()) found_anew(epoch);
    order_member(seats);
  }
}

void EtcdTender::found_anew(Epoch epoch) {
  cluster_.generation = {std::max(epoch.number, cluster_.generation.number + 1), epoch.tag};
}

void EtcdTender::order_member(const std::map<Peer, EtcdSeat>& seats) {
  // The founder leads etcd. If that is not the coordinator, one loss never needs two elections.
  auto reluctance = [&](const auto& entry) {
    const auto& [peer, seat] = entry;
    bool has_one = seat.state == EtcdSeat::State::voting && seat.generation == cluster_.generation;
    auto failed = failures_.find(peer);
    return std::tuple(has_one, failed == failures_.end() ? 0 : failed->second, peer == self_);
  };
  joiner_ = std::ranges::min_element(seats, {}, reluctance)->first;
  waited_ = 0;
  post_.send(joiner_, HostEtcd{cluster_});
}

}  // namespace tessel::protocol
