// Tiles travel between machines on plain sockets, because TLS would halve the speed of a save.
// A server's token, which was learnt over TLS, has two halves: the caller says the first, and the
// server answers with the second. So neither talks to a stranger, even one who has taken a dead
// node's port. Like the workers' own messages, tiles are not hidden from one who taps the network.
// Every header is under a checksum, as the tiles are.
//
//   caller:            Hello
//   server:              Password
//   then, to deliver:  (ParcelHeader, the encoded Parcel, its bytes)...
//   or, to fetch:      (FetchRequest, answered by a FetchAnswer and perhaps the bytes)...
//                      To fetch from a frozen copy, a FreezeRequest comes first.
//
// A connection for deliveries that is idle when its epoch ends begins again with a Hello. If a
// parcel was still on its way, that is no Hello, so the server hangs up and the caller dials anew.
#pragma once

#include <array>
#include <chrono>

#include "base/errors.h"
#include "cluster/checkpoint/frozen_copy.h"
#include "cluster/checkpoint/gathering.h"
#include "cluster/checkpoint/receive_window.h"

namespace tessel::checkpoint::bulk {

enum class Purpose : std::uint32_t { deliver, fetch, fetch_frozen };

using Password = std::array<char, 32>;

struct Hello {
  Password password{};
  Purpose purpose = Purpose::deliver;
  CopyName copy;
  std::uint32_t unused = 0;
  std::uint64_t own_hash = 0;
};

std::string make_token();
/// If the caller knows the server's token, answers him and returns true. It does not block.
bool welcome(const FileDescriptor& socket, const Hello& hello, const std::string& token);

/// A socket that blocks, and is not yet connected.
FileDescriptor make_socket();

// All of these block, and throw a WorldError if the connection fails or the peer talks nonsense.

/// The server has taken no connection.
struct Unreachable : WorldError {
  using WorldError::WorldError;
};

void call(const FileDescriptor& socket, const BulkAddress& server, Purpose purpose,
          const CopyName& copy);

/// The same on a connection that an earlier epoch has left. False if that has been closed.
bool call_again(const FileDescriptor& socket, const BulkAddress& server, const CopyName& copy);

/// For how long bytes that are sent stay as they are.
enum class Lifetime { call, until_saved };

/// Bytes that last are lent to the kernel and not copied, by way of a pipe. SIGPIPE must be
/// ignored.
class Sender {
 public:
  explicit Sender(const FileDescriptor& socket);
  void send(const Parcel& parcel, std::span<const std::byte> bytes, Lifetime lifetime);

 private:
  void lend(std::span<const std::byte> bytes);

  const FileDescriptor& socket_;
  FileDescriptor inlet_, outlet_;
};

struct Delivery {
  Parcel parcel;
  std::span<const std::byte> bytes;
  std::shared_ptr<const void> owner;  // Of `bytes`.
};
/// The bytes are in `window`, and have been checked.
Delivery receive(const FileDescriptor& socket, ReceiveWindow& window);

std::unique_ptr<CopyReader> fetch_from(const BulkAddress& server, const CopyName& copy);
inline Origin origin_at(const BulkAddress& server, const CopyName& copy) {
  return {copy.tiles, [=] { return fetch_from(server, copy); }};
}
/// Answers requests until the connection fails.
[[noreturn]] void serve(const FileDescriptor& socket, CopyReader& copy);

/// The same for one checkpoint, which the server first freezes (frozen_copy.h). That takes about as
/// long as a save, and the caller may then be as slow as it likes.
std::unique_ptr<CopyReader> fetch_frozen(const BulkAddress& server, const CopyName& copy,
                                         const CheckpointId& checkpoint, OptionalParts optional);
void serve_frozen(const FileDescriptor& socket, CopyReader& copy);

}  // namespace tessel::checkpoint::bulk
