#include "cluster/node/bulk_server.h"

#include <fcntl.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include <thread>

#include "base/errors.h"
#include "base/sockets.h"
#include "cluster/net/listener.h"

namespace tessel::node {

BulkServer::BulkServer(net::Loop& loop, const std::string& host, net::PortRange ports,
                       std::filesystem::path store, OnDelivery on_delivery)
    : loop_(loop),
      store_(std::move(store)),
      on_delivery_(std::move(on_delivery)),
      socket_(net::listen_on(host, ports)),
      contact_{net::Address{host, net::port_of(socket_)}.text(), checkpoint::bulk::make_token()},
      wait_(loop.while_readable(socket_.get(), [this] { accept(); })) {
  // The kernel holds a caller back until it speaks, so a colleague's Hello is there on accepting.
  const int seconds = 30;
  ::setsockopt(socket_.get(), IPPROTO_TCP, TCP_DEFER_ACCEPT, &seconds, sizeof seconds);
}

void BulkServer::accept() {
  FileDescriptor socket(::accept4(socket_.get(), nullptr, nullptr, SOCK_CLOEXEC));
  const bool crowded = socket ? callers_.size() >= net::most_strangers() : errno == EMFILE;
  if (crowded && !callers_.empty()) callers_.pop_front();
  if (socket) await_hello(std::move(socket));
}

void BulkServer::await_hello(FileDescriptor socket) {
  auto caller = callers_.insert(callers_.end(), {std::move(socket)});
  try {
    caller->wait = loop_.while_readable(caller->socket.get(), [this, caller] { hear(caller); });
  } catch (const WorldError&) {
    callers_.erase(caller);  // Out of descriptors. A colleague's epoch is repeated.
    return;
  }
  hear(caller);
}

void BulkServer::hear(std::list<Caller>::iterator caller) {
  auto rest = std::as_writable_bytes(std::span(&caller->hello, 1)).subspan(caller->heard);
  ssize_t got = ::recv(caller->socket.get(), rest.data(), rest.size(), MSG_DONTWAIT);
  if (got < 0 && (errno == EAGAIN || errno == EINTR)) return;
  if (got > 0 && (caller->heard += got) < sizeof caller->hello) return;

  caller->wait.reset();
  if (got > 0 && checkpoint::bulk::welcome(caller->socket, caller->hello, contact_.token))
    admit(caller->hello, std::move(caller->socket));
  callers_.erase(caller);
}

void BulkServer::admit(const checkpoint::bulk::Hello& hello, FileDescriptor socket) {
  net::tune(socket);
  ::fcntl(socket.get(), F_SETFL, 0);  // The loop has made it non-blocking.
  if (hello.purpose == checkpoint::bulk::Purpose::deliver)
    return on_delivery_(hello.copy, std::move(socket),
                        std::bind_front(&BulkServer::await_hello, this));
  std::thread([socket = std::move(socket), hello, file = store_ / hello.copy.file_name()] {
    try {
      const auto copy = checkpoint::read_copy(file);
      if (hello.purpose == checkpoint::bulk::Purpose::fetch_frozen)
        checkpoint::bulk::serve_frozen(socket, *copy);
      else
        checkpoint::bulk::serve(socket, *copy);
    } catch (const WorldError&) {
      // The worker has what it came for, or will say that it has not.
    }
  }).detach();
}

}  // namespace tessel::node
