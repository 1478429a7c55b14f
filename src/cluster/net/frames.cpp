#include "cluster/net/frames.h"

#include <poll.h>
#include <sys/socket.h>
#include <unistd.h>

#include <cstring>

#include "base/errors.h"

namespace tessel::net {
namespace {

constexpr std::size_t kMostDescriptors = 250;  // The kernel passes no more at once.
constexpr std::size_t kUnfinishedPart = std::size_t{1} << 31 | kMaxPartBytes;

struct Message {
  explicit Message(std::span<char> bytes) : part{bytes.data(), bytes.size()} {}

  iovec part;
  msghdr header{.msg_iov = &part, .msg_iovlen = 1};
  alignas(cmsghdr) char control[CMSG_SPACE(kMostDescriptors * sizeof(int))] = {};
};

bool wait_for(int socket, short event, int milliseconds) {
  pollfd wanted{.fd = socket, .events = event};
  return ::poll(&wanted, 1, milliseconds) > 0;
}

/// A loop that watches a socket makes it non-blocking, so these calls do their own waiting.
ssize_t blocking(int socket, short event, auto call) {
  while (true) {
    const ssize_t count = call();
    if (count >= 0 || (errno != EINTR && errno != EAGAIN)) return count;
    wait_for(socket, event, -1);
  }
}

void attach(Message& message, std::span<const int> descriptors) {
  TESSEL_CHECK(descriptors.size() <= kMostDescriptors, "too many descriptors for one frame");
  message.header.msg_control = message.control;
  message.header.msg_controllen = CMSG_SPACE(descriptors.size_bytes());
  cmsghdr* rights = CMSG_FIRSTHDR(&message.header);
  *rights = {CMSG_LEN(descriptors.size_bytes()), SOL_SOCKET, SCM_RIGHTS};
  std::memcpy(CMSG_DATA(rights), descriptors.data(), descriptors.size_bytes());
}

void detach(Message& message, std::vector<FileDescriptor>& descriptors) {
  const cmsghdr* rights = CMSG_FIRSTHDR(&message.header);
  if (!rights) return;
  std::vector<int> numbers((rights->cmsg_len - CMSG_LEN(0)) / sizeof(int));
  std::memcpy(numbers.data(), CMSG_DATA(rights), numbers.size() * sizeof(int));
  for (const int number : numbers) descriptors.emplace_back(number);
}

}  // namespace

void append_frame(std::string& stream, std::string_view frame) {
  for (bool goes_on = true; goes_on;) {
    goes_on = frame.size() > kMaxPartBytes;
    const std::size_t bytes = std::min(frame.size(), kMaxPartBytes);
    const std::size_t header = goes_on ? kUnfinishedPart : bytes;
    stream.append({char(header), char(header >> 8), char(header >> 16), char(header >> 24)});
    stream.append(frame.substr(0, bytes));
    frame.remove_prefix(bytes);
  }
}

std::span<char> FrameReader::space() {
  return (is_in_part_ ? std::span<char>(frame_) : std::span<char>(header_)).last(missing_);
}

std::optional<std::string> FrameReader::filled(std::size_t count) {
  if ((missing_ -= count) > 0) return std::nullopt;
  if (!std::exchange(is_in_part_, true)) {
    std::size_t header = 0;
    for (int i = 3; i >= 0; --i) header = header << 8 | static_cast<unsigned char>(header_[i]);
    is_last_part_ = header != kUnfinishedPart;
    missing_ = is_last_part_ ? header : kMaxPartBytes;
    if (missing_ > kMaxPartBytes) throw WorldError("the other end sent a frame that is too long");
    frame_.resize(frame_.size() + missing_);
    if (missing_ > 0) return std::nullopt;
  }
  is_in_part_ = false;
  missing_ = header_.size();
  if (!is_last_part_) return std::nullopt;
  return std::exchange(frame_, {});
}

std::pair<FileDescriptor, FileDescriptor> socket_pair() {
  int ends[2];
  if (::socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends) != 0) {
    throw_errno("cannot make a pair of sockets");
  }
  return {FileDescriptor(ends[0]), FileDescriptor(ends[1])};
}

void write_frame(int socket, std::string_view frame, std::span<const int> descriptors) {
  std::string bytes;
  append_frame(bytes, frame);
  for (std::span<char> rest = bytes; !rest.empty();) {
    Message message(rest);
    if (!descriptors.empty()) attach(message, std::exchange(descriptors, {}));
    const ssize_t count =
        blocking(socket, POLLOUT, [&] { return ::sendmsg(socket, &message.header, MSG_NOSIGNAL); });
    if (count < 0) throw_errno("cannot send to another process of this machine");
    rest = rest.subspan(count);
  }
}

std::optional<std::string> read_frame(int socket, std::vector<FileDescriptor>* descriptors) {
  for (FrameReader reader;;) {
    Message message(reader.space());
    if (descriptors) {
      message.header.msg_control = message.control;
      message.header.msg_controllen = sizeof message.control;
    }
    const ssize_t count = blocking(
        socket, POLLIN, [&] { return ::recvmsg(socket, &message.header, MSG_CMSG_CLOEXEC); });
    if (count <= 0) return std::nullopt;
    if (descriptors) detach(message, *descriptors);
    if (auto frame = reader.filled(count)) return frame;
  }
}

bool readable(int socket, int milliseconds) { return wait_for(socket, POLLIN, milliseconds); }

}  // namespace tessel::net
