#include "comm/transport/kept_links.h"

#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/random.h>
#include <sys/socket.h>

#include <array>
#include <utility>

#include "base/errors.h"
#include "base/hmac.h"

namespace tessel::transport {
namespace {

bool is_at_ease(const FileDescriptor& socket) {
  constexpr int kEstablished = 1;
  tcp_info info{};
  socklen_t size = sizeof info;
  return getsockopt(socket.get(), IPPROTO_TCP, TCP_INFO, &info, &size) == 0 &&
         info.tcpi_state == kEstablished && info.tcpi_backoff == 0 && info.tcpi_notsent_bytes == 0;
}

/// The other end hears of that at once, and not behind whatever is still queued.
void reset(FileDescriptor& socket) {
  const linger at_once{.l_onoff = 1, .l_linger = 0};
  setsockopt(socket.get(), SOL_SOCKET, SO_LINGER, &at_once, sizeof at_once);
  socket.close();
}

}  // namespace

KeptLinks::KeptLinks() {
  if (getentropy(&life_, sizeof life_) != 0) throw_errno("cannot get random numbers");
}

std::map<int, KeptLinks::Link> KeptLinks::take(Rank own, const std::string& host) {
  const bool is_as_before = own == rank_ && host == host_;
  rank_ = own;
  host_ = host;
  for (auto& [other, link] : links_)
    if (!is_as_before || !is_at_ease(link.socket)) reset(link.socket);
  std::erase_if(links_, [](const auto& entry) { return !entry.second.socket; });
  return std::exchange(links_, {});
}

std::string mark_of(const std::string& secret, Rank sender, Rank receiver) {
  const std::array<std::int64_t, 2> ends{sender, receiver};
  const auto mark = hmac(secret, std::as_bytes(std::span(ends)));
  static_assert(sizeof mark == kMarkBytes);
  return {mark.begin(), mark.end()};
}

std::size_t MarkFinder::skip(std::string_view bytes) {
  const std::size_t earlier = tail_.size();
  tail_ += bytes;
  if (const std::size_t at = tail_.find(mark_); at != std::string::npos) {
    is_found_ = true;
    return at + mark_.size() - earlier;
  }
  if (tail_.size() >= mark_.size()) tail_.erase(0, tail_.size() - mark_.size() + 1);
  return bytes.size();
}

}  // namespace tessel::transport
