// Simulated nodes and clients, each with the real protocol inside.
#pragma once

#include <list>
#include <ostream>

#include "cluster/protocol/machine.h"
#include "cluster/protocol/watcher.h"
#include "simulator/fake_crew.h"

namespace tessel::simulator {

class Cluster;

class Node final : public Process {
 public:
  Node(Cluster& cluster, int host, Drive& drive, const std::string& domain);

  void receive(const Peer& from, Message message) override;
  void lost(const Peer& peer) override;

  FakeDisk disk;
  FakeCrew crew;
  protocol::Machine machine;

 private:
  void tick() override;
  void use_directory();

  Cluster& cluster_;
  Drive& drive_;
  int dismissals_seen_;
  Time last_tick_ = clock_.now();
  bool has_left_word_ = false;
  std::optional<protocol::Unheard> noted_;
};

/// Its disk takes time to sync, and a power cut takes what it has not.
class Client final : public Process, public protocol::ClientDisk {
 public:
  Client(Cluster& cluster, protocol::Consent consent, std::set<std::string> replaced);

  void receive(const Peer& from, Message message) override { watcher.receive(from, message); }
  void lost(const Peer& peer) override { watcher.lost(peer); }
  void kill(bool power_cut) override;
  void remember(const protocol::Memory& memory, std::function<void(std::string)> then) override;
  protocol::Unheard notes() override;
  void list_archive(std::function<void(std::vector<CheckpointId>, std::string)> then) override;

  protocol::Watcher watcher;

 private:
  void tick() override;
  void hear(const protocol::Event& event);
  void log(const std::vector<std::string>& lines);
  std::optional<std::string> list(const std::vector<job::Input>& inputs);
  bool record_end(const protocol::Outcome& outcome);
  void end(const protocol::Outcome& outcome);

  Cluster& cluster_;
  std::size_t synced_lines_;
  int last_words_seen_;
};

struct Shape {
  protocol::JobTerms job;
  Program program;
  Time network_latency, disk_latency, iteration_time;
};

/// The hosts of one simulated job, with the real protocol on each. Nothing here starts by itself.
class Cluster {
 public:
  static constexpr int kClientHost = -1;

  struct Host {
    Drive drive;
    std::string domain;
    Node* node = nullptr;  // The last that was started.
    bool up() const { return node && node->alive(); }
  };

  /// What happens is written to `trace`, unless that is null.
  Cluster(Clock& clock, const Shape& shape, std::ostream* trace);

  /// Returns the new host's number.
  int add_host(std::string domain = {});
  void start_node(int host);
  /// A second node on the same host, with a drive of its own. It must not count as a machine.
  void start_twin(int host);
  void start_client(protocol::Consent consent = {});
  /// Kills the client, and starts another as the command that follows it would.
  void replace_client();
  /// The user gives a tunable another value.
  void ask_for_change();
  /// The hosts that hold tiles in the last epoch that was proposed, by seat.
  const std::vector<int>& holders() const { return holders_; }
  /// Whether a running job's `status` lists the living node of every host.
  bool all_are_listed() const;
  /// Makes one of a host's resources much slower, or with nothing, none of them.
  void slow_down(int host, std::optional<protocol::Resource> resource);
  void kill_nodes(bool power_cut);
  void note(const std::string& what) const;

  Clock& clock;
  const Shape& shape;
  Network network;
  Referee referee;
  Workshop workshop;
  std::deque<Host> hosts;
  Client* client = nullptr;

  Action on_finished;  // Called once, when rank 0 says that it has finished.
  std::function<void(int host)> on_dismissal;  // Likewise, when a coordinator sends its nodes away.

  // The job's directory.
  bool is_directory_shared = false;            // So the notes below are left and read.
  std::vector<protocol::LastWord> last_words;  // Each replaces the one before.
  std::vector<protocol::Outcome> dismissals;
  protocol::Unheard unheard;
  std::uint64_t listed_input = 0;
  std::vector<std::string> log;
  job::Changes changes;
  protocol::Memory memory;  // As it is synced.
  std::int64_t told_saved = 0;
  bool is_directory_full = false;
  std::optional<protocol::Outcome> recorded;  // Synced, with the log.
  std::optional<protocol::Outcome> outcome;
  std::map<protocol::Event::Kind, int> events;
  std::map<protocol::Event::Kind, protocol::Event> last;  // Of each kind.

 private:
  void observe(const Process& from, const Peer& to, const Message& message);

  std::ostream* trace_;
  std::vector<int> holders_;
  std::multimap<int, Host> twins_;
  std::list<Node> nodes_;
  std::list<Client> clients_;
  std::set<std::string> replaced_;  // Since the user last ran the command.
};

}  // namespace tessel::simulator
