// A frame is a length of four bytes, least first, and then that many bytes.
#pragma once

#include <array>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/file.h"

namespace tessel::net {

/// A longer frame ends the connection, so send bulk data in parts.
inline constexpr std::size_t kMaxFrameBytes = 64 << 20;

/// The four bytes that go before a frame of this length.
std::string frame_header(std::size_t bytes);

/// Cuts a stream of bytes into frames. Bytes are read straight into the frame that they belong to.
class FrameReader {
 public:
  /// Where the next bytes belong. It is never empty.
  std::span<char> space();
  /// `count` bytes were put at the start of `space`. Returns the frame if it is now whole.
  /// Throws a WorldError if its length is over `kMaxFrameBytes`.
  std::optional<std::string> filled(std::size_t count);

 private:
  std::array<char, 4> header_{};
  std::string frame_;  // Empty while the header is being read.
  std::size_t have_ = 0;
};

// The rest is for a process that has no loop, and may block.

/// Two connected local sockets.
std::pair<FileDescriptor, FileDescriptor> socket_pair();

/// Copies of `descriptors` go with the frame. Throws a WorldError if the peer is gone.
void write_frame(int socket, std::string_view frame, std::span<const int> descriptors = {});

/// Nothing if the peer is gone. Descriptors that came with the frame are added to `descriptors`.
std::optional<std::string> read_frame(int socket,
                                      std::vector<FileDescriptor>* descriptors = nullptr);

/// Waits up to `milliseconds` for `read_frame` to have something to say.
bool readable(int socket, int milliseconds = 0);

}  // namespace tessel::net
