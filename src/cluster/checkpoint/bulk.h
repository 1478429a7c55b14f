// Tiles travel between machines on plain sockets, because TLS would halve the speed of a save.
// A connection opens with the token of the dock that it calls, which was learnt over TLS. Like the
// workers' own messages, tiles are hidden from strangers but not from one who taps the network.
//
//   caller:            Hello
//   then, to deliver:  (WriteHeader, its checks, its bytes)...
//   or, to fetch:      (FetchRequest, answered by one byte that says whether the bytes follow)...
#pragma once

#include <array>
#include <chrono>

#include "cluster/checkpoint/copy.h"
#include "cluster/checkpoint/receive_window.h"

namespace tessel::checkpoint::bulk {

enum class Purpose : std::uint32_t { deliver, fetch };

struct Hello {
  std::array<char, 32> token{};
  Purpose purpose = Purpose::deliver;
  CopyName copy;
};

/// A socket that blocks, and is not yet connected.
FileDescriptor make_socket();

// All of these block, and throw a WorldError if the connection fails or the peer talks nonsense.

void call(const FileDescriptor& socket, const DockAddress& dock, Purpose purpose,
          const CopyName& copy);

/// Staged bytes are lent to the kernel and not copied, by way of a pipe. SIGPIPE must be ignored.
class Sender {
 public:
  explicit Sender(const FileDescriptor& socket);
  void send(const Write& write);

 private:
  void lend(std::span<const std::byte> bytes);

  const FileDescriptor& socket_;
  FileDescriptor inlet_, outlet_;
};

/// The write's bytes are in `window`, and have been checked.
Write receive_write(const FileDescriptor& socket, ReceiveWindow& window);

std::unique_ptr<CopyReader> fetch_from(const DockAddress& dock, const CopyName& copy);
/// Answers requests until the connection fails.
[[noreturn]] void serve(const FileDescriptor& socket, CopyReader& copy);

}  // namespace tessel::checkpoint::bulk
