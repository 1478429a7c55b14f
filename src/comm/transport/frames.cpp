#include "comm/transport/frames.h"

#include <sys/socket.h>

#include <algorithm>
#include <cerrno>

#include "base/errors.h"
#include "base/hash.h"
#include "comm/transport/message_reader.h"

namespace tessel::transport {
namespace {

constexpr std::size_t kMostFramesAtOnce = 32;
constexpr std::uint64_t kLongestMessage = std::uint64_t{1} << 48;

std::uint64_t hash_of(const FrameHeader& header) {
  return hash_bytes(std::as_bytes(std::span(&header, 1)).first(offsetof(FrameHeader, own_hash)));
}

void expect_intact(bool condition, int source) {
  if (condition) return;
  throw WorldError("a message from worker " + std::to_string(source) +
                   " arrived garbled: the network has changed it on its way");
}

}  // namespace

void FrameWriter::push(Buffer message) {
  FrameHeader header{message.header()->envelope.tag, message.size(), hash_bytes(message.bytes())};
  header.own_hash = hash_of(header);
  queue_.push_back({header, std::move(message)});
}

int FrameWriter::write_to(int socket) {
  while (!queue_.empty()) {
    iovec pieces[2 * kMostFramesAtOnce];
    msghdr batch{.msg_iov = pieces};
    std::size_t skipped = written_, offered = 0;
    const auto offer = [&](void* start, std::size_t bytes) {
      const std::size_t skip = std::min(skipped, bytes);
      pieces[batch.msg_iovlen++] = {static_cast<std::byte*>(start) + skip, bytes - skip};
      skipped -= skip;
      offered += bytes - skip;
    };
    for (Frame& frame : queue_) {
      if (batch.msg_iovlen == std::size(pieces)) break;
      offer(&frame.header, sizeof frame.header);
      offer(frame.message.data(), frame.message.size());
    }
    const ssize_t taken = sendmsg(socket, &batch, MSG_NOSIGNAL);
    if (taken < 0) return errno == EAGAIN || errno == EINTR ? 0 : errno;
    written_ += taken;
    while (!queue_.empty() && written_ >= sizeof(FrameHeader) + queue_.front().header.bytes) {
      written_ -= sizeof(FrameHeader) + queue_.front().header.bytes;
      queue_.pop_front();
    }
    if (static_cast<std::size_t>(taken) < offered) break;
  }
  return 0;
}

std::span<std::byte> FrameReader::missing() const {
  return message_ ? message_.bytes().subspan(filled_) : std::span<std::byte>();
}

void FrameReader::take(std::size_t filled, std::span<const std::byte> rest, int source, Heap& heap,
                       std::vector<Buffer>& arrived) {
  const auto fills = [&](std::span<std::byte> whole) {
    const std::size_t count = std::min(whole.size() - filled_, rest.size());
    std::copy_n(rest.begin(), count, whole.begin() + filled_);
    rest = rest.subspan(count);
    filled_ += count;
    if (filled_ < whole.size()) return false;
    filled_ = 0;
    return true;
  };
  filled_ += filled;
  while (true) {
    if (!message_) {
      if (!fills(std::as_writable_bytes(std::span(&header_, 1)))) return;
      expect_intact(header_.own_hash == hash_of(header_), source);
      expect_framed(header_.bytes <= kLongestMessage, "a message");
      message_ = heap.allocate_private(header_.bytes);
      message_.header()->envelope = {header_.tag, source};
    }
    if (!fills(message_.bytes())) return;
    expect_intact(header_.hash_of_message == hash_bytes(message_.bytes()), source);
    arrived.push_back(std::move(message_));
  }
}

}  // namespace tessel::transport
