// Bytes over a socket that never blocks, with or without TLS. For this component's own use.
#pragma once

#include <span>
#include <string>
#include <string_view>

#include "cluster/net/connection.h"

namespace tessel::net {

/// This class passes bytes as they are. A WorldError means that the stream has ended.
class Stream {
 public:
  explicit Stream(FileDescriptor socket) : socket_(std::move(socket)) {}
  virtual ~Stream() = default;

  int socket() const { return socket_.get(); }

  /// Takes the next steps of the handshake, and says whether it is complete.
  virtual bool shake_hands() { return true; }
  /// Returns 0 if nothing has arrived.
  virtual std::size_t read(std::span<char> into);
  /// Adds to what `flush` sends.
  virtual void write(std::string_view bytes) { unsent_.append(bytes); }

  /// Whether all that was written has now gone to the kernel.
  bool flush();
  std::size_t unsent_bytes() const { return unsent_.size() - sent_; }

 private:
  FileDescriptor socket_;
  std::string unsent_;
  std::size_t sent_ = 0;
};

enum class Role { client, server };

std::unique_ptr<Stream> secure_stream(FileDescriptor socket, const Security& security, Role role);

/// Frames over `stream`. It closes unless the handshake is complete within `patience`.
std::unique_ptr<Connection> make_connection(Loop& loop, std::unique_ptr<Stream> stream,
                                            Clock::duration patience);

}  // namespace tessel::net
