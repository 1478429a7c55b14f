#include "cluster/node/mesh.h"

#include <algorithm>
#include <bit>
#include <random>
#include <thread>

namespace tessel::node {
namespace {

constexpr std::size_t kAddressesPerLook = 8, kMostBetweenQuestions = 64;

/// If each node of a large job kept calling others at random, the calls would grow with the square
/// of their number. So it calls the client and the coordinator, and one stranger whenever the
/// number of its looks has doubled, in case both of those are gone.
std::vector<protocol::Peer> peers_to_call(const JobDirectory& directory, std::uint64_t looks,
                                          bool is_large) {
  constexpr std::uint64_t kFirstStranger = 4, kMostBetweenStrangers = 32;
  if (!is_large) return directory.addresses(kAddressesPerLook);
  std::vector<protocol::Peer> peers = directory.leading_addresses();
  // The client would only name the coordinator, and a handshake with each node takes it as long.
  if (looks == 0 && peers.size() > 1) peers.erase(peers.begin());
  if (looks >= kFirstStranger &&
      (std::has_single_bit(looks) || looks % kMostBetweenStrangers == 0)) {
    for (protocol::Peer& peer : directory.addresses(1))
      if (std::ranges::count(peers, peer) == 0) peers.push_back(std::move(peer));
  }
  return peers;
}

}  // namespace

bool await_network(std::chrono::seconds patience, const std::function<bool()>& is_called_off) {
  for (const auto end = net::Clock::now() + patience; is_loopback(net::own_host(""));) {
    if (is_called_off()) return false;
    if (net::Clock::now() > end) {
      throw WorldError(
          "this machine has no network, and the job's other addresses are on one. Try again once "
          "it is up, or add --interface lo if the whole job is to run here");
    }
    std::this_thread::sleep_for(std::chrono::milliseconds(200));
  }
  return true;
}

Mesh::Mesh(net::Loop& loop, const JobDirectory& directory, const std::string& host,
           net::PortRange ports, Handlers handlers, const std::string& nonce, Role role)
    : loop_(loop),
      directory_(directory),
      handlers_(std::move(handlers)),
      security_(directory.security()),
      looker_(loop) {
  if (!host.empty()) {
    listener_.emplace(loop, security_, host, ports, [this](auto made) { accept(std::move(made)); });
  }
  self_ = listener_ ? peer(listener_->address(), nonce) : "/" + nonce;
  if (role == Role::node) place_of_usher_ = directory.place_of_usher(self_);
  if (!place_of_usher_.empty()) usher_ = directory.usher_in(place_of_usher_, self_);
  was_large_ =
      !place_of_usher_.empty() || directory.has_more_addresses_than(JobDirectory::kLargeJob);
  if (usher().empty()) addresses_ = peers_to_call(directory, 0, was_large_);
}

void Mesh::withdraw_as_usher() const {
  if (usher_ == self_) directory_.withdraw(place_of_usher_, self_);
}

void Mesh::send(const protocol::Peer& to, protocol::Message message) {
  if (to == self_) {
    return later([this, message = std::move(message)]() mutable {
      handlers_.on_message(self_, std::move(message));
    });
  }
  if (!lines_.contains(to)) dial(to);
  const auto found = lines_.find(to);
  if (found == lines_.end()) return later([this, to] { lose(to); });
  Line& line = found->second;
  // Otherwise a busy peer would fall further behind for every second that it is behind.
  if (was_large_ && protocol::is<protocol::FindCoordinator>(message) &&
      !std::has_single_bit(++line.questions) && line.questions % kMostBetweenQuestions != 0)
    return;
  std::string frame = protocol::encode(message);
  if (!line.waiting) return line.links.front()->send(frame);
  // A seeker asks twice a second, and a busy peer would have to answer each of those in the end.
  const bool is_repeated = std::holds_alternative<protocol::FindCoordinator>(message) &&
                           std::ranges::count(*line.waiting, frame) > 0;
  if (!is_repeated) line.waiting->push_back(std::move(frame));
}

void Mesh::send_waiting(Line& line) {
  for (const std::string& frame : *line.waiting) line.links.front()->send(frame);
  line.waiting.reset();
  line.parted = Line::Parted::neither;
}

void Mesh::hang_up(const protocol::Peer& peer) {
  const auto found = lines_.find(peer);
  if (found == lines_.end() || found->second.waiting || found->second.links.size() > 1) return;
  Line& line = found->second;
  if (!line.has_spoken) return;  // A call of the peer's may be crossing this end's.
  line.links.front()->send("");
  line.waiting.emplace();
  line.parted = Line::Parted::this_end;
}

void Mesh::hear_farewell(const protocol::Peer& peer) {
  Line& line = lines_.at(peer);
  if (line.parted == Line::Parted::this_end) return part_from(peer);
  line.has_spoken = true;
  hang_up(peer);
  if (line.parted == Line::Parted::neither) return lose(peer);
  line.parted = Line::Parted::both;
  line.has_spoken = false;  // So its next call is no sign of a loss.
}

void Mesh::part_from(protocol::Peer peer) {
  std::vector<std::string> waiting = std::move(*lines_.extract(peer).mapped().waiting);
  if (waiting.empty()) return;
  dial(peer);
  if (!lines_.contains(peer)) return lose(peer);
  lines_[peer].waiting = std::move(waiting);
}

std::vector<protocol::Peer> Mesh::look_up() {
  if (!std::exchange(looking_, true)) {
    looker_.run([this, looks = ++looks_]() -> net::Callback {
      const bool is_large =
          !place_of_usher_.empty() || directory_.has_more_addresses_than(JobDirectory::kLargeJob);
      return [this, found = peers_to_call(directory_, looks, is_large)] {
        addresses_ = found;
        looking_ = false;
      };
    });
  }
  std::erase(addresses_, self_);
  return addresses_;
}

bool Mesh::flushed() const {
  return std::ranges::all_of(lines_, [](auto& entry) {
    const Line& line = entry.second;
    return (!line.waiting || line.waiting->empty()) && line.links.front()->queued_bytes() == 0;
  });
}

void Mesh::dial(const protocol::Peer& peer) {
  std::string address = peer.substr(0, peer.find('/'));
  if (address.empty()) return;
  try {
    const auto patience = patience_.find(peer);
    auto connection =
        net::connect(loop_, security_, net::Address::parse(address),
                     patience == patience_.end() ? net::kUsualPatience : patience->second);
    connection->send(self_ + "\n" + peer + "\n" + std::to_string(directory_.restarts()));
    listen_to(*connection, peer);
    lines_[peer].links.push_back(std::move(connection));
    lines_[peer].waiting.emplace();
  } catch (const std::runtime_error&) {
    // A garbled address, or no descriptor to spare: either way the peer is out of reach.
  }
}

void Mesh::accept(std::unique_ptr<net::Connection> connection) {
  auto stranger = ungreeted_.insert(ungreeted_.end(), std::move(connection));
  (*stranger)->handle({.on_frame = [=, this](std::string frame) { greeted(stranger, frame); },
                       .on_close = [=, this](const std::string&) { ungreeted_.erase(stranger); }});
}

void Mesh::greeted(Links::iterator stranger, const std::string& greeting) {
  std::unique_ptr<net::Connection> connection = std::move(*stranger);
  ungreeted_.erase(stranger);
  protocol::Peer peer = greeting.substr(0, greeting.find('\n'));
  const std::string ends = peer + "\n" + self_ + "\n";
  if (!greeting.starts_with(ends) || peer == self_) return;
  const int restarts = std::atoi(greeting.c_str() + ends.size());
  if (restarts > directory_.restarts()) return handlers_.on_restart(restarts);
  if (restarts < directory_.restarts()) {
    if (!lines_.contains(peer)) dial(peer);  // The greeting tells it.
    return;
  }
  // A peer calls again only if it has lost a connection, and perhaps messages with it.
  if (lines_.contains(peer) && lines_[peer].has_spoken) lose(peer);
  listen_to(*connection, peer);
  Line& line = lines_[peer];
  line.has_spoken = true;
  // A call that was made during a cut may hang on for seconds, and then fail. Nothing has gone out
  // on it, so the peer's takes its place.
  if (line.waiting) line.links.clear();
  line.links.push_back(std::move(connection));
  if (line.waiting) send_waiting(line);
}

void Mesh::listen_to(net::Connection& connection, const protocol::Peer& peer) {
  connection.handle({.on_frame =
                         [this, peer](std::string frame) {
                           if (frame.empty()) return hear_farewell(peer);
                           std::optional<protocol::Message> message = protocol::decode(frame);
                           if (!message) return lose(peer);
                           lines_.at(peer).has_spoken = true;
                           lines_.at(peer).questions = 0;
                           handlers_.on_message(protocol::Peer(peer), std::move(*message));
                         },
                     .on_close =
                         [this, peer](const std::string& why) {
                           if (lines_.at(peer).parted == Line::Parted::both) return part_from(peer);
                           if (why == net::kNoAnswer)
                             back_off(peer);
                           else
                             patience_.erase(peer);
                           lose(peer);
                         },
                     .on_open = [this, peer] { send_waiting(lines_.at(peer)); },
                     .on_long_frame =
                         [this, peer] {
                           send(peer, protocol::Underway{});
                           handlers_.on_message(protocol::Peer(peer), protocol::Underway{});
                         }});
}

/// A caller that gives up goes to the back of the peer's queue, and if that is longer than
/// everyone's patience, nobody gets in. So each call in vain about doubles it, by a random factor
/// that spreads the callers out. The kernel still gives up a host that is out of reach after 10 s.
void Mesh::back_off(const protocol::Peer& peer) {
  constexpr std::chrono::seconds kMostPatience{60};
  auto& patience = patience_.try_emplace(peer, net::kUsualPatience).first->second;
  const int percent = 150 + static_cast<int>(std::random_device()() % 100);
  patience = std::min<net::Clock::duration>(patience * percent / 100, kMostPatience);
}

void Mesh::lose(protocol::Peer peer) {
  lines_.erase(peer);
  handlers_.on_lost(peer);
}

void Mesh::later(net::Callback callback) {
  loop_.post([alive = std::weak_ptr(alive_), callback = std::move(callback)] {
    if (!alive.expired()) callback();
  });
}

}  // namespace tessel::node
