// Runs several trips of a loop on each block while it is in cache (temporal blocking).
//
// That is possible where a sweep only stores at its own index, cannot fail, and nothing else in the
// loop needs its arrays, as when each cell keeps a running statistic or follows its own equation. A
// trip is then **put off** by copying the frame. Whatever needs the arrays makes the sweep catch
// up, as in replay.h. See journal/kept-states.md.
#pragma once

#include <deque>
#include <vector>

#include "runtime/stages.h"

namespace tessel::runtime {

class PutOffTrips {
 public:
  PutOffTrips(Worker& worker, const plan::Sweep& sweep, Stages& stages);

  /// Whether trips on the open binding can be put off, and would gain. All workers answer alike.
  bool suit(const Binding& binding, std::span<Instance* const> arrays) const;
  /// Puts this trip off, and runs them all if they are now enough.
  void add(const Binding& binding);
  /// Runs those that are waiting.
  void catch_up();
  bool are_waiting() const { return waiting_ > 0; }

 private:
  void run();

  struct Kernel {
    kernel::BlockKernel run;
    std::optional<plan::Slot> when;  // Of its stage.
  };

  Worker& worker_;
  const plan::Sweep& sweep_;
  Stages& stages_;
  std::vector<Kernel> kernels_;
  const Binding* binding_ = nullptr;
  std::vector<Buffer> frames_;  // The oldest first.
  std::size_t waiting_ = 0, enough_ = 2;
  /// The trips since it last had to catch up, and those between that and the time before.
  std::size_t undisturbed_ = 0, period_ = 0;
  std::deque<Memo> memos_;  // By thread, then trip.
};

}  // namespace tessel::runtime
