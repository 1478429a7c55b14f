#include "cluster/net/frame_reader.h"

#include <utility>

#include "base/errors.h"
#include "cluster/net/connection.h"

namespace tessel::net {

std::string frame_header(std::size_t bytes) {
  TESSEL_CHECK(bytes <= kMaxFrameBytes, "a frame is too long to send");
  return {char(bytes), char(bytes >> 8), char(bytes >> 16), char(bytes >> 24)};
}

std::span<char> FrameReader::space() {
  return (frame_.empty() ? std::span<char>(header_) : std::span<char>(frame_)).subspan(have_);
}

std::optional<std::string> FrameReader::filled(std::size_t count) {
  have_ += count;
  if (!space().empty()) return std::nullopt;
  have_ = 0;
  if (!frame_.empty()) return std::exchange(frame_, {});

  std::size_t length = 0;
  for (int i = 3; i >= 0; --i) length = length << 8 | static_cast<unsigned char>(header_[i]);
  if (length > kMaxFrameBytes) throw WorldError("the other end sent a frame that is too long");
  if (length == 0) return std::string();
  frame_.resize(length);
  return std::nullopt;
}

}  // namespace tessel::net
