#pragma once

#include <functional>
#include <vector>

#include "cluster/protocol/world.h"

namespace tessel::protocol {

/// A client's memory, and the one queue of all that rests on it: news for the user, votes, and the
/// answer to the end. Changes that come during one sync share the next. If the memory cannot be
/// written, the queue waits, and the write is tried again each second.
class Diary {
 public:
  using Action = std::function<void()>;

  Diary(ClientDisk& client_disk, Memory memory)
      : client_disk_(client_disk), latest_(memory), synced_(memory) {}

  /// A change is written with the next call of `once_synced` or `tick`.
  Memory& latest() { return latest_; }
  const Memory& latest() const { return latest_; }
  const Memory& synced() const { return synced_; }
  /// Why the last write failed, if it did.
  const std::string& trouble() const { return trouble_; }

  /// Does it after all earlier actions, once the memory is synced as it is now. That may be at
  /// once.
  void once_synced(Action action);
  /// The same, but it begins no write if one has begun since the last tick. A job may save hundreds
  /// of times a second, and each write takes a core from its workers if they share the machine.
  void once_synced_within_a_tick(Action action);
  void tick();

 private:
  void write();
  void release(const std::vector<Action>& actions);

  ClientDisk& client_disk_;
  Memory latest_, synced_;
  std::vector<Action> waiting_;  // For the next write.
  bool busy_ = false, has_just_written_ = false;
  std::string trouble_;
  int until_retry_ = 0;
};

}  // namespace tessel::protocol
