// TCP connections that a worker keeps from one epoch for the next.
//
// An epoch may end in the middle of a frame, so nothing is known of what a kept connection still
// carries. Each end therefore begins a new epoch with a **mark**, and drops all that it reads until
// it has found the other's:
//
//   ... any bytes of earlier epochs | HMAC(the epoch's secret, sender, receiver) | frames ...
//
// Nobody could have written that mark before the epoch had its secret, so no older message passes
// it. It also proves what a handshake would.
#pragma once

#include <cstdint>
#include <map>
#include <string>

#include "base/file.h"
#include "base/ids.h"

namespace tessel::transport {

class KeptLinks {
 public:
  struct Link {
    FileDescriptor socket;
    std::uint64_t life = 0;  // Of the other end.
    std::string last_read;   // If an epoch ended during a read, this may be a later one's mark.
  };

  KeptLinks();

  /// Tells this process from all others that have its rank or its port, before or after it.
  std::uint64_t life() const { return life_; }

  void keep(Rank other, Link link) { links_[other] = std::move(link); }
  /// Gives those that serve a worker with this rank and address, and that are not struggling: TCP
  /// may wait long to send again, where a new connection would get through at once.
  std::map<int, Link> take(Rank own, const std::string& host);

 private:
  std::uint64_t life_ = 0;
  Rank rank_{-1};
  std::string host_;
  std::map<int, Link> links_;
};

inline constexpr std::size_t kMarkBytes = 32;
std::string mark_of(const std::string& secret, Rank sender, Rank receiver);

/// Finds a mark in a stream that comes in pieces.
class MarkFinder {
 public:
  MarkFinder() = default;
  explicit MarkFinder(std::string mark) : mark_(std::move(mark)) {}

  /// Returns how many of these bytes come before the frames.
  std::size_t skip(std::string_view bytes);
  bool is_found() const { return is_found_; }

 private:
  std::string mark_, tail_;
  bool is_found_ = false;
};

}  // namespace tessel::transport
