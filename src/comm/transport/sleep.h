// Sleeping until either a neighbour or the network has something.
//
// A futex cannot be waited for together with a descriptor, and an eventfd for each worker would
// put every worker's descriptor in every process. So a sleeper sits in ppoll, and is sent SIGURG,
// which does nothing to a stranger that has taken over a dead worker's process id.
#pragma once

#include <chrono>

#include "comm/transport/shared_header.h"

namespace tessel::transport {

/// Lets a worker sleep between tests of a condition.
///
/// Wakers pay for no fence, so one may overlook a worker that has only just said it is asleep.
/// The first sleep after saying so is therefore short, and the test after it sees what they stored.
class Sleeper {
 public:
  Sleeper(SharedHeader& shared_header, int seat);
  Sleeper(const Sleeper&) = delete;
  ~Sleeper();

  /// Also ends when `descriptor`, unless it is negative, is readable; and sometimes for no reason.
  void sleep(int descriptor, std::chrono::milliseconds limit);

 private:
  SharedHeader& shared_header_;
  int seat_;
};

/// Call these after making a condition true.
void wake(SharedHeader& shared_header, int seat);
void wake_all(SharedHeader& shared_header);

}  // namespace tessel::transport
