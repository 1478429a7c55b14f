#include "cluster/net/server.h"

#include <list>
#include <thread>

#include "cluster/net/listener.h"

namespace tessel::net {

struct Server::Thread {
  struct Caller {
    std::unique_ptr<Connection> connection;
    std::unique_ptr<Session> session;
  };

  void accept(Caller accepted) {
    const auto caller = callers.insert(callers.end(), std::move(accepted));
    const auto take = [this, caller](const std::string& frame) {
      try {
        caller->session->take(*caller->connection, frame);
      } catch (const std::runtime_error&) {
        callers.erase(caller);
      }
    };
    caller->connection->handle(
        {.on_frame = take, .on_close = [this, caller](auto&) { callers.erase(caller); }});
  }

  Loop loop;
  std::unique_ptr<Listener> listener;
  std::list<Caller> callers;
  std::jthread thread;
};

Server::Server(const Security& security, const std::string& host, PortRange ports, int threads,
               const MakeSession& make_session) {
  for (int i = 0; i < threads; ++i) {
    Thread& one = *threads_.emplace_back(std::make_unique<Thread>());
    const auto accept = [&one, make_session](std::unique_ptr<Connection> connection) {
      one.accept({std::move(connection), make_session()});
    };
    one.listener = i == 0 ? std::make_unique<Listener>(one.loop, security, host, ports, accept)
                          : std::make_unique<Listener>(one.loop, *threads_[0]->listener, accept);
  }
  for (const auto& one : threads_) {
    one->thread = std::jthread([&loop = one->loop](const std::stop_token& token) {
      const std::stop_callback stop(token, [&] { loop.post([&] { loop.stop(); }); });
      loop.run();
    });
  }
}

Server::~Server() = default;

}  // namespace tessel::net
