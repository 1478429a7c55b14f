#include "comm/transport/pin.h"

namespace tessel::transport {

void Pin::set_loose(bool is_loose) {
  if (is_loose == is_loose_) return;
  if (is_loose && sched_getaffinity(0, sizeof home_, &home_) != 0) return;
  is_loose_ = is_loose;
  if (!CPU_EQUAL(&home_, &allowed_))
    sched_setaffinity(0, sizeof home_, is_loose ? &allowed_ : &home_);
}

}  // namespace tessel::transport
