// A frame is a length of four bytes, least first, and then that many bytes. A long one travels in
// parts of that form; all but the last have kMaxPartBytes, and the top bit of their length set.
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

/// So a length makes the reader set aside no more than this, before the bytes come.
inline constexpr std::size_t kMaxPartBytes = 64 << 20;

/// Adds the frame, as it travels, to `stream`.
void append_frame(std::string& stream, std::string_view frame);

/// Cuts a stream of bytes into frames. Bytes are read straight into the frame that they belong to.
class FrameReader {
 public:
  /// Where the next bytes belong. It is never empty.
  std::span<char> space();
  /// `count` bytes were put at the start of `space`. Returns the frame if it is now whole.
  /// Throws a WorldError if a part is longer than `kMaxPartBytes`.
  std::optional<std::string> filled(std::size_t count);

 private:
  std::array<char, 4> header_{};
  std::string frame_;
  std::size_t missing_ = header_.size();  // Of the header, or of the part at the frame's end.
  bool is_in_part_ = false, is_last_part_ = false;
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
