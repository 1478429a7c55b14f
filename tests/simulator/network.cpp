#include "simulator/network.h"

#include <algorithm>

#include "cluster/protocol/timing.h"

namespace tessel::simulator {

using namespace std::chrono_literals;

namespace {

int number_of(const Peer& peer) { return std::atoi(peer.c_str() + 1); }

bool is_large(const Message& message) {
  const auto* order = std::get_if<protocol::Order>(&message);
  return order ? std::holds_alternative<protocol::Adopt>(order->what)
               : std::holds_alternative<protocol::PrintedLines>(message);
}

}  // namespace

Process::Process(Clock& clock, Network& network, int host)
    : clock_(clock), network_(network), host_(host), peer_(network.enter(*this)) {}

void Process::run(Action action) {
  if (!alive_) return;
  if (frozen_) {
    put_off_.push_back(std::move(action));
  } else {
    action();
  }
}

void Process::after(Time delay, Action action) {
  clock_.after(delay, [this, action = std::move(action)]() mutable { run(std::move(action)); });
}

void Process::thaw() {
  frozen_ = false;
  for (Action& action : std::exchange(put_off_, {})) run(std::move(action));
}

void Process::kill(bool power_cut) {
  if (std::exchange(alive_, false)) network_.close_all(*this, power_cut);
}

void Process::start_ticking() {
  tick();
  after(protocol::kTickLength + clock_.up_to(5ms), [this] { start_ticking(); });
}

void Process::send(const Peer& to, Message message) {
  network_.send(*this, to, std::move(message));
}

Peer Process::usher() { return network_.usher_of(host_); }

std::vector<Peer> Process::look_up() {
  std::vector<Peer> peers = network_.directory();
  std::erase(peers, peer_);
  return peers;
}

void Process::hang_up(const Peer& peer) { network_.hang_up(*this, peer); }

Peer Network::enter(Process& process) {
  processes_.push_back(&process);
  return directory_[process.host()] = "p" + std::to_string(processes_.size() - 1);
}

Process* Network::find(const Peer& peer) const { return processes_.at(number_of(peer)); }

std::vector<Peer> Network::directory() const {
  std::vector<Peer> peers;
  for (const auto& [host, peer] : directory_) {
    // The client, which comes first, and about eight nodes.
    if (peers.empty() || clock_.below(directory_.size()) < 9) peers.push_back(peer);
  }
  return peers;
}

bool Network::connects_all(const std::set<int>& hosts) const {
  return std::ranges::none_of(cuts_, [&](const auto& cut) {
    return hosts.contains(cut.first.first) && hosts.contains(cut.first.second);
  });
}

void Network::send(Process& from, const Peer& to, Message message) {
  TESSEL_CHECK(!to.empty(), "a message has a receiver");
  tap(from, to, message);
  if (!one_way_cuts_.empty() && one_way_cuts_.contains({from.host(), find(to)->host()})) return;
  Ends ends{number_of(from.peer()), number_of(to)};
  Link& link = links_[ends];
  link.is_open = true;
  // A new connection tells each end of the other's death, as the one that was hung up did.
  if (const auto back = links_.find({ends.second, ends.first}); back != links_.end())
    back->second.is_open = true;
  link.queue.emplace_back(clock_.now(), std::move(message));
  if (std::exchange(link.pumping, true)) return;
  clock_.after(to == from.peer() ? 0us : clock_.about(latency_), [this, ends] { pump(ends); });
}

void Network::pump(Ends ends) {
  constexpr Time kPatience = 10s;
  Link& link = links_[ends];
  Process &from = *processes_[ends.first], &to = *processes_[ends.second];
  auto cut = cuts_.find(std::minmax({from.host(), to.host()}));
  bool unanswered = cut != cuts_.end() ? cut->second == Cut::drops : silent_.contains(ends.second);
  Time pause = 300ms;
  if (link.queue.empty()) {
    // It was severed meanwhile.
  } else if (unanswered ||
             (!carries_much(from.host(), to.host()) && is_large(link.queue.front().second))) {
    if (clock_.now() - link.queue.front().first > kPatience) sever(ends, false);
  } else if (cut != cuts_.end() || !to.alive()) {
    sever(ends, false);
  } else if (const Time due = link.queue.front().first + delay_of(from.host());
             due > clock_.now() && ends.first != ends.second) {
    pause = due - clock_.now();
  } else {
    Message message = std::move(link.queue.front().second);
    link.queue.pop_front();
    pause = ends.first == ends.second ? 0us : clock_.up_to(latency_ / 4);
    if (to.awake()) {
      to.receive(from.peer(), std::move(message));
    } else {
      to.run([&from, &to, message] { to.receive(from.peer(), message); });
    }
  }
  link.pumping = !link.queue.empty();
  if (link.pumping) clock_.after(pause, [this, ends] { pump(ends); });
}

void Network::sever(Ends ends, bool tell_receiver) {
  Process &from = *processes_[ends.first], &to = *processes_[ends.second];
  links_[ends].queue.clear();
  if (tell_receiver) {
    links_[{ends.second, ends.first}].queue.clear();
    to.run([&] { to.lost(from.peer()); });
  }
  from.run([&] { from.lost(to.peer()); });
}

void Network::close_all(Process& dead, bool silently) {
  int number = number_of(dead.peer());
  if (silently) silent_.insert(number);
  for (auto& [ends, link] : links_) {
    if (ends.first != number || ends.second == number) continue;
    if (!link.is_open && link.queue.empty()) continue;
    if (silently || clock_.one_in(4)) link.queue.clear();
    if (silently || !connects(dead.host(), processes_[ends.second]->host())) continue;
    clock_.after(clock_.about(latency_), [this, ends] { sever({ends.second, ends.first}, true); });
  }
}

void Network::hang_up(const Process& from, const Peer& to) {
  const Ends ends{number_of(from.peer()), number_of(to)};
  const auto close = [this, ends] {
    Link &forth = links_[ends], &back = links_[{ends.second, ends.first}];
    const bool are_awake = processes_[ends.first]->awake() && processes_[ends.second]->awake();
    if (are_awake && forth.queue.empty() && back.queue.empty())
      forth.is_open = back.is_open = false;
  };
  clock_.after(61 * latency_, close);  // The longest round trip.
}

int Network::connections_of(const Process& process) const {
  return int(std::ranges::count_if(links_, [&](const auto& one) {
    const auto& [ends, link] = one;
    return link.is_open && processes_[ends.first] == &process && processes_[ends.second]->alive();
  }));
}

void Network::break_one_connection() {
  std::vector<Ends> open;
  for (const auto& [ends, link] : links_) {
    bool live = processes_[ends.first]->alive() && processes_[ends.second]->alive();
    if (live && link.is_open && ends.first != ends.second) open.push_back(ends);
  }
  if (!open.empty()) sever(open[clock_.below(open.size())], !clock_.one_in(3));
}

}  // namespace tessel::simulator
