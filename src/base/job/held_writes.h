#pragma once

#include "base/fields.h"
#include "base/job/point.h"

namespace tessel::job {

/// How many of the job's writes an interim save holds. Their iterations cannot tell that.
struct HeldWrites {
  Point point;
  std::int64_t count = 0;
  TESSEL_FIELDS(point, count)
};

}  // namespace tessel::job
