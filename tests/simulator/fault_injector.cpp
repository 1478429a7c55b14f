#include "simulator/fault_injector.h"

#include <fmt/format.h>

namespace tessel::simulator {

using namespace std::chrono_literals;

void FaultInjector::any_fault(bool reckless) {
  int host = pick_host();
  Node& node = *cluster_.hosts[host].node;
  switch (clock_.below(16)) {
    case 0:
      say("kills a worker", host);
      return node.crew.kill_a_worker();
    case 1:
    case 2:
      kill_node(host);
      return later([=, this] { cluster_.start_node(host); });
    case 3:
      freeze_node(host);
      return later([&node] { node.thaw(); });
    case 4:
      return cut({host}, all_but(host), false);
    case 5:
      return cut({host}, {pick_host()}, false);
    case 6:
      return partition();
    case 7:
      cluster_.note("FAULT breaks a connection");
      return cluster_.network.break_one_connection();
    case 8:
      return fill_disk(host);
    case 9:
      if (reckless || !last_spoilt_ || cluster_.referee.saving_epoch() > *last_spoilt_)
        spoil_disk(host);
      return;
    case 10:
      return kill_neighbours(host);
    case 11:
      return kill_everything();
    case 12:
      return disturb_client();
    case 13:
    case 14:
      cluster_.slow_down(host, any_resource());
      return clock_.after(clock_.up_to(30s), [=, this] { cluster_.slow_down(host, std::nullopt); });
    default:
      return clock_.one_in(2) ? cluster_.start_twin(host)
                              : cluster_.start_node(cluster_.add_host());
  }
}

void FaultInjector::lasting_fault() {
  int host = pick_host();
  switch (clock_.below(6)) {
    case 0:
      say("kills a worker", host);
      return cluster_.hosts[host].node->crew.kill_a_worker();
    case 1:
      return kill_node(host);
    case 2:
      return freeze_node(host);
    case 3:
      return cut({host}, all_but(host), true);
    case 4:
      return cut({host}, {pick_host()}, true);
    default:
      say("fills the disk", host);
      cluster_.hosts[host].drive.full = true;
  }
}

void FaultInjector::disable_a_machine() {
  const int host = pick_host();
  if (clock_.one_in(2)) {
    say("raises a firewall", host);
    cluster_.workshop.walled.insert(host);
  } else {
    say("removes the input", host);
    cluster_.workshop.unable.insert(host);
    cluster_.hosts[pick_host()].node->crew.kill_a_worker();
  }
}

void FaultInjector::slow_down() { cluster_.slow_down(pick_host(), any_resource()); }

std::vector<int> FaultInjector::pick_domain() {
  const int count = std::ssize(cluster_.hosts), third = count / 3;
  const int first = clock_.below(count - third + 1);
  const std::string rack = cluster_.hosts[first].domain;
  std::vector<int> hosts;
  for (int host = 0; host < count; ++host) {
    if (rack.empty() ? first <= host && host < first + third : cluster_.hosts[host].domain == rack)
      hosts.push_back(host);
  }
  return hosts;
}

void FaultInjector::destroy_a_domain() {
  for (int host : pick_domain()) kill_node(host);
}

void FaultInjector::take_a_domain_away() {
  const std::vector<int> hosts = pick_domain();
  const int how = clock_.below(4);
  if (how == 0) {
    std::vector<int> others{Cluster::kClientHost};
    for (int host = 0; host < std::ssize(cluster_.hosts); ++host) {
      if (std::ranges::count(hosts, host) == 0) others.push_back(host);
    }
    return cut(hosts, others, true);
  }
  for (int host : hosts) {
    how == 1 ? freeze_node(host) : kill_node(host);
    if (how == 2) cluster_.hosts[host].drive.contents = {};
  }
}

protocol::Resource FaultInjector::any_resource() { return protocol::Resource(clock_.below(3)); }

int FaultInjector::pick_host() {
  int count = static_cast<int>(cluster_.hosts.size()), host = clock_.below(count);
  for (int other = 0, wanted = clock_.one_in(3); wanted && other < count; ++other) {
    if (cluster_.hosts[other].up() && cluster_.hosts[other].node->machine.coordinates())
      host = other;
  }
  return host;
}

void FaultInjector::later(Action undo) {
  clock_.after(clock_.up_to(clock_.one_in(2) ? 1s : 14s), std::move(undo));
}

void FaultInjector::kill_node(int host) {
  bool power_cut = clock_.one_in(3);
  say(power_cut ? "cuts the power" : "kills the node", host);
  cluster_.hosts[host].node->kill(power_cut);
}

void FaultInjector::kill_neighbours(int first) {
  const int count = std::ssize(cluster_.hosts);
  for (int host = first; host < std::min(count, first + (count + 2) / 3); ++host) {
    kill_node(host);
    later([=, this] { cluster_.start_node(host); });
  }
}

void FaultInjector::freeze_node(int host) {
  say("freezes the node", host);
  cluster_.hosts[host].node->freeze();
}

void FaultInjector::cut(const std::vector<int>& side, const std::vector<int>& other_side,
                        bool lasting) {
  cluster_.note(fmt::format("FAULT cuts hosts {} from hosts {}", fmt::join(side, ","),
                            fmt::join(other_side, ",")));
  auto each_pair = [=](auto change) {
    for (int one : side) {
      for (int other : other_side) {
        if (one != other) change(one, other);
      }
    }
  };
  auto how = clock_.one_in(4) ? Network::Cut::rejects : Network::Cut::drops;
  each_pair([&](int one, int other) { cluster_.network.cut(one, other, how); });
  if (lasting) return;
  later([=, this] {
    cluster_.note("that cut is mended");
    each_pair([&](int one, int other) { cluster_.network.mend(one, other); });
  });
}

void FaultInjector::partition() {
  std::vector<int> sides[2];
  for (int host = 0; host < std::ssize(cluster_.hosts); ++host)
    sides[clock_.below(2)].push_back(host);
  if (clock_.one_in(2)) sides[0].push_back(Cluster::kClientHost);
  cut(sides[0], sides[1], false);
}

void FaultInjector::divide() {
  const std::vector<int>& holders = cluster_.holders();
  std::vector<int> sides[2] = {{holders[0]}, {holders[1]}};
  for (int host = 0; host < std::ssize(cluster_.hosts); ++host) {
    if (std::ranges::count(holders, host) == 0) sides[clock_.below(2)].push_back(host);
  }
  if (clock_.one_in(2)) sides[clock_.below(2)].push_back(Cluster::kClientHost);
  cut(sides[0], sides[1], true);
}

std::array<std::vector<int>, 2> FaultInjector::halve() {
  const std::vector<int>& holders = cluster_.holders();
  std::array<std::vector<int>, 2> halves{{{holders[0]}, {holders[1]}}};
  for (int host = 0, spares = 0; host < std::ssize(cluster_.hosts); ++host) {
    if (std::ranges::count(holders, host) == 0) halves[spares++ % 2].push_back(host);
  }
  cut(halves[0], halves[1], true);
  return halves;
}

void FaultInjector::keep_client_from(const std::vector<int>& hosts) {
  for (int host = 0; host < std::ssize(cluster_.hosts); ++host)
    cluster_.network.mend(Cluster::kClientHost, host);
  cut({Cluster::kClientHost}, hosts, true);
}

void FaultInjector::cut_workers() {
  const int host = pick_host();
  const std::vector<int> others = clock_.one_in(2) ? all_but(host) : std::vector{pick_host()};
  cluster_.note(fmt::format("FAULT cuts the workers of host {} from those of hosts {}", host,
                            fmt::join(others, ",")));
  for (int other : others) {
    if (other != host) cluster_.workshop.data_cuts.insert(std::minmax(host, other));
  }
}

std::vector<int> FaultInjector::all_but(int host) const {
  std::vector<int> others;
  if (clock_.one_in(2)) others.push_back(Cluster::kClientHost);
  for (int other = 0; other < std::ssize(cluster_.hosts); ++other) {
    if (other != host) others.push_back(other);
  }
  return others;
}

void FaultInjector::fill_disk(int host) {
  say("fills the disk", host);
  cluster_.hosts[host].drive.full = true;
  later([=, this] { cluster_.hosts[host].drive.full = false; });
}

void FaultInjector::spoil_disk(int host) {
  DiskContents& contents = cluster_.hosts[host].drive.contents;
  // It votes in an epoch that it has promised, even if that has not begun yet.
  last_spoilt_ = std::max(cluster_.referee.latest_epoch(), contents.hard_state.promised);
  if (clock_.one_in(3)) {
    say("flips bits in the copies", host);
    for (auto& [name, images] : contents.copies) images[0].intact = images[1].intact = false;
    return cluster_.hosts[pick_host()].node->crew.kill_a_worker();
  }
  kill_node(host);
  replace_disk(host, host < std::ssize(backups_) && clock_.one_in(2));
  later([=, this] { cluster_.start_node(host); });
}

void FaultInjector::replace_disk(int host, bool rolls_back) {
  say(rolls_back ? "restores an old disk" : "erases the disk", host);
  cluster_.hosts[host].node->kill(false);
  cluster_.hosts[host].drive.contents = rolls_back ? backups_[host] : DiskContents{};
  cluster_.hosts[host].drive.old = rolls_back;
}

void FaultInjector::kill_everything() {
  cluster_.note("FAULT kills everything");
  bool power_cut = clock_.one_in(2);
  cluster_.kill_nodes(power_cut);
  cluster_.client->kill(power_cut);
  later([this] { cluster_.start_client(); });
  for (int host = 0; host < std::ssize(cluster_.hosts); ++host) {
    later([=, this] { cluster_.start_node(host); });
  }
}

void FaultInjector::disturb_client() {
  if (clock_.one_in(4)) {
    cluster_.note("FAULT stops the job");
    return cluster_.client->run([client = cluster_.client] { client->watcher.stop(); });
  }
  cluster_.note("FAULT kills the client");
  cluster_.client->kill(clock_.one_in(2));
  later([this] { cluster_.start_client(); });
}

void FaultInjector::back_up() {
  backups_.clear();
  for (const Cluster::Host& host : cluster_.hosts) backups_.push_back(host.drive.contents);
}

void FaultInjector::relent() {
  cluster_.note("the faults are over");
  cluster_.network.mend_all();
  for (Cluster::Host& host : cluster_.hosts) {
    host.drive.full = false;
    host.node->thaw();
  }
  for (int host = 0; host < std::ssize(cluster_.hosts); ++host)
    cluster_.slow_down(host, std::nullopt);
}

void FaultInjector::say(const std::string& what, int host) const {
  cluster_.note(fmt::format("FAULT {} on host {}", what, host));
}

}  // namespace tessel::simulator
