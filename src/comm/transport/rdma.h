#pragma once

#include <unordered_map>
#include <vector>

#include "base/ids.h"
#include "comm/transport/heap.h"
#include "comm/transport/network.h"
#include "comm/transport/options.h"
#include "comm/transport/ucx.h"

namespace tessel::transport {

/// UCX's tagged messages, over InfiniBand or RoCE. The fabric is trusted: a tag keeps out the
/// messages of other jobs and epochs, but UCX acts on some packets before it looks at a tag.
class RdmaNetwork final : public Network {
 public:
  RdmaNetwork(Heap& heap, Rank rank, const Options& options);
  ~RdmaNetwork() override;

  std::string address() const override;
  void send(Rank to, Buffer message) override;
  bool progress(std::vector<Buffer>& arrived) override;
  bool is_sending() const override { return !sending_.empty(); }
  void expect_alive(Rank rank) override;
  std::int64_t connections() const override { return connections_.size(); }
  int arm() override;

 private:
  struct Connection {
    ucp_ep_h endpoint = nullptr;
    ucs_status_t status = UCS_OK;
  };
  struct Transfer {
    Rank peer;
    Buffer message;
    void* request;  // Null once it is complete.
  };

  Connection& connection_to(Rank rank);
  static bool is_complete(Transfer& transfer);
  void start_receives();
  void finish_receives(std::vector<Buffer>& arrived);

  Heap& heap_;
  Rank rank_;
  ucp_tag_t fence_;
  std::unordered_map<int, Connection> connections_;
  std::vector<Transfer> sending_, receiving_;
  Ucx ucx_;  // Last, so that it is gone before the memory that it may still write.
};

}  // namespace tessel::transport
