#pragma once

#include <memory>
#include <vector>

#include "cluster/net/connection.h"

namespace tessel::net {

/// Serves one port on several threads, for work that waits for a disk or keeps a core busy. A
/// caller is taken by a thread that is free, and stays with it.
class Server {
 public:
  /// What is known of one caller. It is destroyed when the connection closes.
  class Session {
   public:
    virtual ~Session() = default;
    /// To throw a std::runtime_error is to hang up.
    virtual void take(Connection& connection, const std::string& frame) = 0;
  };
  using MakeSession = std::function<std::unique_ptr<Session>()>;

  /// As Listener.
  Server(const Security& security, const std::string& host, PortRange ports, int threads,
         const MakeSession& make_session);
  ~Server();

 private:
  struct Thread;
  std::vector<std::unique_ptr<Thread>> threads_;
};

}  // namespace tessel::net
