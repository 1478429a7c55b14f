// The connections that carry one epoch's copies. Threads block on them, so the epoch's end breaks
// those that are in use. The others serve the next epoch (checkpoint/bulk.h).
#pragma once

#include <functional>
#include <list>
#include <mutex>

#include "base/file.h"

namespace tessel::node {

/// Takes a connection that is idle when its epoch ends.
using KeepLink = std::function<void(FileDescriptor)>;

class CopyLinks {
 public:
  class Link {
   public:
    Link(FileDescriptor socket, KeepLink keep)
        : socket_(std::move(socket)), keep_(std::move(keep)) {}
    /// Only within `use`.
    const FileDescriptor& socket() const { return socket_; }

   private:
    friend CopyLinks;
    FileDescriptor socket_;
    KeepLink keep_;
    bool is_idle_ = false;
  };

  CopyLinks();

  /// The link counts as in use until its first `use` has ended.
  Link& add(FileDescriptor socket, KeepLink keep);
  /// For the loop's thread.
  void close();

  // These are for the link's thread, and throw a WorldError once the epoch has ended.

  /// `work` must leave the stream between two messages, unless it throws.
  void use(Link& link, const std::function<void()>& work);
  /// Within `use`, puts another socket in its place.
  void replace(Link& link, FileDescriptor socket);
  /// Until it has bytes to read, or is broken.
  void await_bytes(Link& link);

 private:
  /// Returns its descriptor.
  int set_idle(Link& link, bool is_idle);
  void expect_open() const;

  std::mutex mutex_;
  std::list<Link> links_;
  bool is_closed_ = false;
  FileDescriptor bell_;  // Readable once they are closed.
};

}  // namespace tessel::node
