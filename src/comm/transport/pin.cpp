#include "comm/transport/pin.h"

namespace tessel::transport {

bool Pin::move_on() {
  constexpr int kMostMoves = 6;
  if (moves_ == kMostMoves) return false;
  if (moves_ == 0 && sched_getaffinity(0, sizeof home_, &home_) != 0) return false;
  cpu_set_t others;
  CPU_XOR(&others, &allowed_, &home_);
  CPU_AND(&others, &others, &allowed_);
  CPU_CLR(sched_getcpu(), &others);
  if (CPU_COUNT(&others) == 0 || sched_setaffinity(0, sizeof others, &others) != 0) return false;
  ++moves_;
  return true;
}

}  // namespace tessel::transport
