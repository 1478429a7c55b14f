#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <unordered_map>
#include <vector>

#include "comm/transport/heap.h"
#include "comm/transport/ucx.h"

namespace tessel::transport {

/// Messages between machines. Each is taken in as soon as it is seen, whether or not it is
/// expected.
class Network {
 public:
  Network(Heap& heap, int rank, const Options& options);
  ~Network();

  std::string address() const;
  void set_addresses(std::function<std::string(int)> address_of) { address_of_ = address_of; }

  /// The message's envelope must be filled in.
  void send(int to, Buffer message);
  /// Appends whole messages to `arrived`, each sender's in order. Returns whether anything moved.
  bool progress(std::vector<Buffer>& arrived);
  bool is_sending() const { return !sending_.empty(); }

  /// Throws if `rank` is known to be dead and nothing more will come from it.
  void expect_alive(int rank) const;
  /// Only a connection reports a death, so this makes one.
  void watch(int rank) { connection_to(rank); }
  std::int64_t connections() const { return connections_.size(); }

  /// A descriptor that will be readable when there is work, or -1 if there is work already.
  int arm();

 private:
  struct Connection {
    ucp_ep_h endpoint = nullptr;
    ucs_status_t status = UCS_OK;
  };
  struct Transfer {
    int peer;
    Buffer message;
    void* request;  // Null once it is complete.
  };

  Connection& connection_to(int rank);
  static bool is_complete(Transfer& transfer);
  void start_receives();
  void finish_receives(std::vector<Buffer>& arrived);

  Heap& heap_;
  int rank_;
  ucp_tag_t fence_;
  std::function<std::string(int)> address_of_;
  std::unordered_map<int, Connection> connections_;
  std::vector<Transfer> sending_, receiving_;
  std::function<void(int)> on_connecting_;
  Ucx ucx_;  // Last, so that it is gone before the memory that it may still write.
};

}  // namespace tessel::transport
