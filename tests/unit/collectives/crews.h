#pragma once

#include <vector>

#include "support/workers.h"

namespace tessel::testing {

/// Primes, powers of two, many tiles each, and routes of one, two and three stages.
inline std::vector<Crew> assorted_crews() {
  return {{1, 1},       {1, 37},     {2, 2},       {3, 1000},  {7, 7},
          {8, 8},       {9, 21},     {2, 5, 2},    {7, 13, 3}, {7, 64, 3, true},
          {11, 11, 11}, {12, 12, 2}, {23, 29, 10}, {67, 67},   {20, 20, 9, true}};
}

}  // namespace tessel::testing
