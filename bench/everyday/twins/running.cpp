// OpenMP twins of programs/running.
#include <algorithm>
#include <array>
#include <cmath>

#include "threads.h"

namespace {

Numbers running_moments() {
  const long n = param("n", 200000), steps = param("steps", 3000);
  const Field<double> mean(n), squares(n);
  for (long step = 0; step < steps; ++step) {
    const double share = 1.0 / double(step + 1);
#pragma omp parallel for simd
    for (long c = 0; c < n; ++c) {
      const double x = noise(step * n + c), gap = x - mean[c];
      mean[c] += gap * share;
      squares[c] += gap * (x - mean[c]);
    }
  }
  return {checksum_of(n, [&](long c) { return mean[c]; }),
          checksum_of(n, [&](long c) { return squares[c] / double(steps); })};
}

Numbers running_histograms() {
  const long n = param("n", 200000), steps = param("steps", 1000);
  const Field<long> counts(n * 64);
  for (long step = 0; step < steps; ++step) {
#pragma omp parallel for
    for (long c = 0; c < n; ++c)
      ++counts[c * 64 + std::clamp(long(noise(step * n + c) * 64), 0L, 63L)];
  }
  return {checksum_of(n, [&](long c) { return double(counts[c * 64 + 5]); }),
          checksum_of(n, [&](long c) { return double(counts[c * 64 + 63]); })};
}

Numbers running_peaks() {
  const long n = param("n", 200000), steps = param("steps", 2000);
  struct Best {
    std::array<double, 8> values;  // The largest first.
    std::array<long, 8> places;
  };
  const Field<Best> best(n, [](long) {
    Best none{};
    none.values.fill(-INFINITY);
    none.places.fill(-1);
    return none;
  });
  for (long step = 0; step < steps; ++step) {
#pragma omp parallel for
    for (long c = 0; c < n; ++c) {
      auto& [values, places] = best[c];
      const double x = noise(step * n + c);
      if (x <= values[7]) continue;
      int at = 7;
      for (; at > 0 && x > values[at - 1]; --at) {
        values[at] = values[at - 1];
        places[at] = places[at - 1];
      }
      values[at] = x;
      places[at] = step;
    }
  }
  return {checksum_of(n, [&](long c) { return best[c].values[0]; }),
          checksum_of(n, [&](long c) { return double(best[c].places[7]); })};
}

Numbers running_by_station() {
  const long n = param("n", 2000000), steps = param("steps", 100), stations = 5000;
  const Field<long> station(n, [](long c) {
    const double x = noise(-1 - c);
    return long(stations * (x * x * x));
  });
  struct Moments {
    double n = 0, mean = 0, squares = 0;
  };
  std::vector<Moments> all(stations);
#pragma omp parallel
  {
    std::vector<Moments> own(stations);
    const auto [first, end] = own_range(n);
    for (long step = 0; step < steps; ++step) {
      for (long c = first; c < end; ++c) {
        Moments& m = own[station[c]];
        const double x = noise(step * n + c), gap = x - m.mean;
        m.n += 1;
        m.mean += gap / m.n;
        m.squares += gap * (x - m.mean);
      }
    }
#pragma omp critical
    for (long s = 0; s < stations; ++s) {
      if (own[s].n == 0) continue;
      const double gap = own[s].mean - all[s].mean, both = all[s].n + own[s].n;
      all[s] = {both, all[s].mean + gap * own[s].n / both,
                all[s].squares + own[s].squares + gap * gap * all[s].n * own[s].n / both};
    }
  }
  Numbers totals(2);
  for (const Moments& m : all) {
    totals[0] += m.mean;
    totals[1] += m.squares / m.n;
  }
  return totals;
}

}  // namespace

Twins running_twins() {
  return {
      {"running_by_station", running_by_station},
      {"running_histograms", running_histograms},
      {"running_moments", running_moments},
      {"running_peaks", running_peaks},
  };
}
