#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <span>
#include <string>

namespace tessel::net {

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

}  // namespace tessel::net
