#pragma once

#include <list>
#include <map>

#include "cluster/net/background.h"
#include "cluster/net/listener.h"
#include "cluster/node/job_directory.h"
#include "cluster/protocol/world.h"

namespace tessel::node {

inline bool is_loopback(const std::string& address) { return address.starts_with("127."); }

/// A process keeps its address for life, and just after a reboot its machine may have none but
/// loopback. This waits for another, and throws a WorldError if none comes. It returns false if it
/// `is_called_off` first.
bool await_network(std::chrono::seconds patience, const std::function<bool()>& is_called_off);

/// Carries the protocol's messages over the job's authenticated connections, made as needed.
///
/// A peer is named "HOST:PORT/NONCE". A connection's first frame names both of its ends, so that
/// a process which has taken over the port of a dead one is not taken for it. It also says
/// how often the job has been restarted, and ends that differ in that exchange nothing else.
class Mesh final : public protocol::Messenger {
 public:
  struct Handlers {
    std::function<void(const protocol::Peer& from, protocol::Message)> on_message;
    /// Messages to or from the peer may have been lost.
    std::function<void(const protocol::Peer&)> on_lost;
    /// A peer knows that the job has been restarted so often, which is more than this end knew.
    std::function<void(int restarts)> on_restart = [](int) {};
  };

  enum class Role { node, other };

  /// With an empty `host` it does not listen, so it hears only from those whom it has called.
  Mesh(net::Loop& loop, const JobDirectory& directory, const std::string& host,
       net::PortRange ports, Handlers handlers, const std::string& nonce = unique_suffix(),
       Role role = Role::other);

  static protocol::Peer peer(const net::Address& address, const std::string& nonce) {
    return address.text() + "/" + nonce;
  }
  const protocol::Peer& self() const { return self_; }

  void send(const protocol::Peer& to, protocol::Message message) override;
  /// Answers from the last look, so that a slow shared file system never holds up the loop.
  std::vector<protocol::Peer> look_up() override;
  protocol::Peer usher() override { return usher_ == self_ ? "" : usher_; }
  void withdraw_as_usher() const;

  /// Each end sends an empty frame as its last, and keeps what follows for the next connection.
  void hang_up(const protocol::Peer& peer) override;

  /// As far as the directory showed when this was made.
  bool is_of_a_large_job() const { return was_large_; }
  /// Whether all that was sent has left this process.
  bool flushed() const;

 private:
  using Links = std::list<std::unique_ptr<net::Connection>>;

  /// All that is known of one peer. There are two links if both ends called at once.
  struct Line {
    Links links;  // The first sends.
    /// The frames that wait for this end's own call to go through, until it has.
    std::optional<std::vector<std::string>> waiting;
    bool has_spoken = false;
    unsigned questions = 0;  // For the coordinator, since the peer last spoke.
    /// Which ends have sent their last frames. Later ones are `waiting`.
    enum class Parted : std::uint8_t { neither, this_end, both } parted = Parted::neither;
  };

  void accept(std::unique_ptr<net::Connection> connection);
  void greeted(Links::iterator stranger, const std::string& greeting);
  void dial(const protocol::Peer& peer);
  void send_waiting(Line& line);
  void listen_to(net::Connection& connection, const protocol::Peer& peer);
  void hear_farewell(const protocol::Peer& peer);
  void part_from(protocol::Peer peer);
  void back_off(const protocol::Peer& peer);
  void lose(protocol::Peer peer);
  void later(net::Callback callback);

  net::Loop& loop_;
  const JobDirectory& directory_;
  Handlers handlers_;
  net::Security security_;
  std::optional<net::Listener> listener_;
  protocol::Peer self_;
  Links ungreeted_;
  std::map<protocol::Peer, Line> lines_;
  std::map<protocol::Peer, net::Clock::duration> patience_;  // With those who were called in vain.
  std::shared_ptr<bool> alive_ = std::make_shared<bool>();
  bool was_large_ = false;
  std::string place_of_usher_;
  protocol::Peer usher_;
  std::vector<protocol::Peer> addresses_;
  bool looking_ = false;
  std::uint64_t looks_ = 0;
  net::BackgroundThread looker_;
};

}  // namespace tessel::node
