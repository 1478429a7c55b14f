// What the twins of reductions share: their input, and how a case is timed and reported.
#pragma once

#include <array>
#include <sstream>

#include "support.h"

/// Uniform in [-1, 1): output `index` (from 0) of SplitMix64 started at `seed`.
inline double input_value(uint64_t seed, uint64_t index) {
  uint64_t z = seed + (index + 1) * 0x9e3779b97f4a7c15;
  z = (z ^ (z >> 30)) * 0xbf58476d1ce4e5b9;
  z = (z ^ (z >> 27)) * 0x94d049bb133111eb;
  return ((z ^ (z >> 31)) >> 11) * 0x1p-52 - 1;
}

std::string list(const auto& first, const auto&... rest) {
  std::ostringstream out;
  out.precision(17);
  ((out << first), ..., (out << ", " << rest));
  return out.str();
}

/// Times `repeats` calls back to back, five times after a warm-up, and reports the median.
void time(const char* name, int64_t values, int64_t repeats, auto work, auto show) {
  auto result = work();
  std::array<double, 5> seconds;
  for (double& mean : seconds) {
    MPI_Barrier(MPI_COMM_WORLD);
    double start = MPI_Wtime();
    for (int64_t i = 0; i < repeats; ++i) result = work();
    mean = global_max(MPI_Wtime() - start) / repeats;
  }
  std::ranges::sort(seconds);
  if (World().rank != 0) return;
  std::printf("{\"name\": \"%s\", \"processes\": %d, \"values\": %ld, ", name, World().size,
              values);
  std::printf("\"microseconds\": %.3f, \"result\": [%s]}\n", 1e6 * seconds[2],
              show(result).c_str());
}
