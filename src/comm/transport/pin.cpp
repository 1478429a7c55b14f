#include "comm/transport/pin.h"

namespace tessel::transport {

Pin::Pin(const cpu_set_t& allowed) : allowed_(allowed) {
  if (sched_getaffinity(0, sizeof home_, &home_) == 0 && CPU_COUNT(&home_) == 1)
    core_ = sched_getcpu();
}

void Pin::set_loose(bool is_loose) {
  if (is_loose == is_loose_) return;
  if (is_loose && sched_getaffinity(0, sizeof home_, &home_) != 0) return;
  is_loose_ = is_loose;
  if (!CPU_EQUAL(&home_, &allowed_))
    sched_setaffinity(0, sizeof home_, is_loose ? &allowed_ : &home_);
}

void Pin::move_to(int core) {
  core_ = core;
  CPU_ZERO(&home_);
  CPU_SET(core, &home_);
  if (!is_loose_) sched_setaffinity(0, sizeof home_, &home_);
}

}  // namespace tessel::transport
