// Processes that can freeze or die, and a network that can be cut, in place of node/mesh.h.
#pragma once

#include <deque>
#include <set>

#include "cluster/protocol/world.h"
#include "simulator/clock.h"

namespace tessel::simulator {

using protocol::Message;
using protocol::Peer;

class Network;

/// One life of a node or a client, on one host.
class Process : public protocol::Messenger {
 public:
  Process(Clock& clock, Network& network, int host);

  const Peer& peer() const { return peer_; }
  int host() const { return host_; }
  bool alive() const { return alive_; }
  bool awake() const { return alive_ && !frozen_; }

  /// The action is put off while the process is frozen, and dropped if it is dead.
  void run(Action action);
  void after(Time delay, Action action);
  void freeze() { frozen_ = true; }
  void thaw();
  /// After a power cut, its peers are not told that its connections have gone.
  virtual void kill(bool power_cut);

  void send(const Peer& to, Message message) override;
  std::vector<Peer> look_up() override;
  Peer usher() override;
  void hang_up(const Peer& peer) override;

  virtual void receive(const Peer& from, Message message) = 0;
  virtual void lost(const Peer& peer) = 0;

 protected:
  void start_ticking();
  virtual void tick() = 0;

  Clock& clock_;
  Network& network_;

 private:
  int host_;
  Peer peer_;
  bool alive_ = true, frozen_ = false;
  std::deque<Action> put_off_;
};

/// Behaves like TCP: messages arrive in order, wait behind a cut, and are lost only when their
/// connection breaks, of which the sender is told.
class Network {
 public:
  enum class Cut { drops, rejects };

  Network(Clock& clock, Time latency) : clock_(clock), latency_(latency) {}

  Peer enter(Process& process);
  Process* find(const Peer& peer) const;
  /// Some of the last processes to have started on each host, as from a job's directory.
  std::vector<Peer> directory() const;

  void send(Process& from, const Peer& to, Message message);
  void close_all(Process& dead, bool silently);
  /// Once what is under way has arrived, neither end would hear of the other's death.
  void hang_up(const Process& from, const Peer& to);
  void break_one_connection();
  int connections_of(const Process& process) const;

  void cut(int host, int other, Cut how) { cuts_[std::minmax(host, other)] = how; }
  void mend(int host, int other) { cuts_.erase(std::minmax(host, other)); }
  /// Added to all that the host sends to others.
  void set_delay(int host, Time delay) { delays_[host] = delay; }
  Time delay_of(int host) const { return delays_.contains(host) ? delays_.at(host) : Time(); }
  /// As with a wrong MTU: copies, printed lines and the job do not reach the host from another.
  void lose_large_packets(int host) { choked_.insert(host); }
  bool carries_much(int from, int to) const { return from == to || !choked_.contains(to); }
  /// From now on, nothing that one host sends reaches the other. The way back works.
  void deafen(int from, int to) { one_way_cuts_.emplace(from, to); }
  void mend_all() { cuts_.clear(); }
  bool connects(int host, int other) const { return !cuts_.contains(std::minmax(host, other)); }

  bool connects_all(const std::set<int>& hosts) const;

  /// If it is over 1, every so-manieth host's last process is the usher of the next hosts.
  int hosts_an_usher = 1;
  Peer usher_of(int host) const {
    const auto found = directory_.find(host - host % hosts_an_usher);
    return found == directory_.end() || found->first == host ? Peer() : found->second;
  }

  /// Sees each message as it is sent.
  std::function<void(const Process&, const Peer&, const Message&)> tap;

 private:
  using Ends = std::pair<int, int>;  // Numbers of processes.
  struct Link {
    std::deque<std::pair<Time, Message>> queue;  // With the time at which each was sent.
    bool pumping = false;
    bool is_open = false;
  };

  void pump(Ends ends);
  void sever(Ends ends, bool tell_receiver);

  Clock& clock_;
  Time latency_;
  std::vector<Process*> processes_;
  std::set<int> silent_, choked_;
  std::map<int, Time> delays_;
  std::map<int, Peer> directory_;
  std::map<Ends, Link> links_;
  std::map<std::pair<int, int>, Cut> cuts_;
  std::set<std::pair<int, int>> one_way_cuts_;
};

}  // namespace tessel::simulator
