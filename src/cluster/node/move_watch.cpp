#include "cluster/node/move_watch.h"

#include <sys/inotify.h>
#include <unistd.h>

#include "cluster/checkpoint/medium.h"

namespace tessel::node {
namespace {

FileDescriptor watch_for_copies(const OwnFolder& job) try {
  if (checkpoint::may_be_shared(job.path())) return {};
  const OwnFolder nodes = job.make_folder("nodes");
  const std::string path = path_to(nodes.descriptor()) + "/unopened";
  // Unlike open(2), these are no events for the other nodes. `tar` opens no empty file.
  ::mknod(path.c_str(), S_IFREG | S_IRUSR | S_IWUSR, 0);
  if (::truncate(path.c_str(), 1) != 0) return {};
  FileDescriptor events(::inotify_init1(IN_NONBLOCK | IN_CLOEXEC));
  if (::inotify_add_watch(events.get(), path.c_str(), IN_OPEN | IN_DELETE_SELF) < 0) return {};
  return events;
} catch (const std::runtime_error&) {
  return {};
}

}  // namespace

MoveWatch::MoveWatch(const OwnFolder& job) : events_(watch_for_copies(job)) {}

/// A file that lives on, by a hard link or because the directory's entries were moved one by one,
/// gives no event at all.
bool MoveWatch::rules_out_a_move() {
  inotify_event first{};
  return events_ && ::read(events_.get(), &first, sizeof first) == sizeof first &&
         (first.mask & IN_DELETE_SELF) != 0;
}

}  // namespace tessel::node
