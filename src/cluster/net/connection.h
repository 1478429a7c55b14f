// Connections that carry the frames of frames.h.
#pragma once

#include <cstddef>
#include <memory>
#include <string>

#include "base/address.h"
#include "base/file.h"
#include "cluster/net/keys.h"
#include "cluster/net/loop.h"

namespace asio::ssl {
class context;
}

namespace tessel::net {

/// TLS 1.3 with a pre-shared key (RFC 8446, `psk_dhe_ke`), which is derived from the job's. Each
/// end proves that it has the key, without the signatures and parsing of certificates: those were
/// most of a coordinator's work at a start. Copies are cheap, and loops on different threads may
/// share one.
class Security {
 public:
  explicit Security(const Credentials& credentials);
  asio::ssl::context& context() const { return *context_; }

 private:
  std::shared_ptr<asio::ssl::context> context_;
};

/// Callbacks come only from the loop, never from inside a call to the connection, and never after
/// it is destroyed. Any of them may destroy it. Destroying it drops what is still queued.
class Connection {
 public:
  struct Handlers {
    std::function<void(std::string frame)> on_frame;
    /// Once, after the last frame, also if the connection never came about.
    std::function<void(const std::string& why)> on_close;
    /// The peer has proved itself. Frames may be sent before that; they wait.
    Callback on_open;
    /// All that was queued has gone to the kernel.
    Callback on_drained;
    /// About once a second, while the bytes of one frame keep coming.
    Callback on_long_frame;
  };

  virtual ~Connection() = default;

  /// Call this before returning to the loop.
  virtual void handle(Handlers handlers) = 0;

  /// Queues a frame. It never blocks or throws, and does nothing once the connection has closed.
  /// If an earlier frame is still being written, this one leaves only while the loop runs.
  virtual void send(const std::string& frame) = 0;
  virtual std::size_t queued_bytes() const = 0;
};

inline constexpr std::chrono::seconds kUsualPatience{10};
inline constexpr char kNoAnswer[] = "no answer in time";

/// Starts to connect. If the peer has not proved itself within `patience`, the connection closes
/// with `kNoAnswer`.
std::unique_ptr<Connection> connect(Loop& loop, const Security& security, const Address& address,
                                    Clock::duration patience = kUsualPatience);

/// The other end of that, over a socket that has been accepted. May throw a WorldError.
std::unique_ptr<Connection> answer(Loop& loop, const Security& security, FileDescriptor socket,
                                   Clock::duration patience);

/// Frames without TLS, over one end of a socket pair that is shared with a child process.
std::unique_ptr<Connection> adopt(Loop& loop, FileDescriptor socket);

}  // namespace tessel::net
