#pragma once

#include <list>

#include "cluster/net/connection.h"

namespace tessel::net {

/// How many callers who have not proved themselves one port may keep. At two descriptors each, and
/// two ports to a process, strangers hold at most a quarter of those that it may have.
std::size_t most_strangers();

/// Accepts connections, and hands over only those whose peer has proved itself. Strangers get a
/// bounded share of time and descriptors.
class Listener {
 public:
  using OnConnection = std::function<void(std::unique_ptr<Connection>)>;

  /// Listens on `host` alone. Throws a WorldError if no port of the range is free.
  Listener(Loop& loop, Security security, const std::string& host, PortRange ports,
           OnConnection on_connection);

  /// Takes callers at the same port as `first`, for a loop on another thread. The two share the
  /// bound on strangers. Neither loop runs yet.
  Listener(Loop& loop, const Listener& first, OnConnection on_connection);

  const Address& address() const { return address_; }

 private:
  void accept();
  bool accept_one();

  Loop& loop_;
  Security security_;
  OnConnection on_connection_;
  Address address_;
  FileDescriptor socket_;
  std::shared_ptr<std::size_t> listeners_ = std::make_shared<std::size_t>(1);  // At this port.
  std::list<std::unique_ptr<Connection>> unproved_;                            // The oldest first.
  Wait wait_;
};

}  // namespace tessel::net
