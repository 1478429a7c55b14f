#pragma once

#include <filesystem>
#include <list>

#include "base/address.h"
#include "cluster/checkpoint/bulk.h"
#include "cluster/net/loop.h"
#include "cluster/node/copy_links.h"

namespace tessel::node {

/// Accepts the connections of checkpoint/bulk.h. It serves fetches from the store by itself, a
/// thread each, and hands deliveries on. A caller gets nothing but a descriptor until it has shown
/// the token.
class BulkServer {
 public:
  using OnDelivery = std::function<void(const checkpoint::CopyName&, FileDescriptor, KeepLink)>;

  BulkServer(net::Loop& loop, const std::string& host, net::PortRange ports,
             std::filesystem::path store, OnDelivery on_delivery);

  const checkpoint::BulkAddress& contact() const { return contact_; }

 private:
  struct Caller {
    FileDescriptor socket;
    checkpoint::bulk::Hello hello;
    std::size_t heard = 0;
    net::Wait wait;
  };

  void accept();
  void await_hello(FileDescriptor socket);
  void hear(std::list<Caller>::iterator caller);
  void admit(const checkpoint::bulk::Hello& hello, FileDescriptor socket);

  net::Loop& loop_;
  std::filesystem::path store_;
  OnDelivery on_delivery_;
  FileDescriptor socket_;
  checkpoint::BulkAddress contact_;
  std::list<Caller> callers_;  // The oldest first.
  net::Wait wait_;
};

}  // namespace tessel::node
