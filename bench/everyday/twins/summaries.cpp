// OpenMP twins of programs/summaries.
#include <algorithm>
#include <cmath>
#include <numbers>

#include "threads.h"

namespace {

Numbers b_values() {
  const long n = param("n", 6000000), steps = param("steps", 100), cells = 5000;
  const Field<double> magnitude(n, [](long e) { return -std::log10(1 - noise(2 * e)); });
  const Field<int> cell(n, [](long e) {
    const double u = noise(2 * e + 1);
    return cells * (u * u * u);
  });
  struct State {
    long events;
    double excess, largest;
  };
  std::vector<Array<State>> parts(omp_get_max_threads());
  double total = 0;
  for (long step = 0; step < steps; ++step) {
    const double complete = 0.01 * step;
#pragma omp parallel
    {
      auto& own = parts[omp_get_thread_num()];
      own.assign(cells, {});
#pragma omp for
      for (long first = 0; first < n; first += 1024) {
        int kept[1024], count = 0;  // Listing them first spares an unpredictable branch.
        for (long e = first; e < lesser(first + 1024, n); ++e) {
          kept[count] = e;
          count += magnitude[e] >= complete;
        }
        for (int k = 0; k < count; ++k) {
          const double m = magnitude[kept[k]];
          State& s = own[cell[kept[k]]];
          s = {s.events + 1, s.excess + (m - complete), greater(s.largest, m)};
        }
      }
    }
    total += checksum_of(cells, [&](long c) {
      State s{};
      for (const auto& part : parts) {
        const State& p = part[c];
        s = {s.events + p.events, s.excess + p.excess, greater(s.largest, p.largest)};
      }
      return (s.events >= 20 ? s.events / (std::numbers::ln10 * s.excess) : 0) + s.largest;
    });
  }
  return {total};
}

/// If this is inlined, GCC 12 leaves its loop scalar for AVX2.
[[gnu::noipa]] void add_trace(long nt, const float* re, const float* im, double weight,
                              double* linear, double* along, double* across) {
#pragma omp simd
  for (long t = 0; t < nt; ++t) {
    const double x = re[t], y = im[t];
    const double scale = weight / (std::sqrt(x * x + y * y) + 1e-12);
    linear[t] += weight * x;
    along[t] += x * scale;
    across[t] += y * scale;
  }
}

Numbers phase_stack() {
  const long n = param("n", 2000), steps = param("steps", 500), nt = 3000;
  const Field<float> re(n * nt, [](long k) { return noise(k) - 0.3; });
  const Field<float> im(n * nt, [](long k) { return noise(-k) - 0.5; });
  double total = 0;
  for (long step = 0; step < steps; ++step) {
    double linear[nt] = {}, along[nt] = {}, across[nt] = {}, weights = 0;
#pragma omp parallel for reduction(+ : linear, along, across, weights)
    for (long r = 0; r < n; ++r) {
      const double weight = noise(step * n + r);
      weights += weight;
      add_trace(nt, &re[r * nt], &im[r * nt], weight, linear, along, across);
    }
    total += checksum_of(nt, [&](long t) {
      return linear[t] / weights * (square(along[t]) + square(across[t])) / square(weights);
    });
  }
  return {total};
}

Numbers dry_spells() {
  const long points = 2 * square(param("n", 120)), steps = param("steps", 300), days = 730;
  const auto rain = noisy<float>(days * points);
  double total = 0;
  for (long step = 0; step < steps; ++step) {
    const float wet = 0.25 + step / 512.0;
#pragma omp parallel reduction(+ : total)
    {
      const auto [first, end] = own_range(points);
      const long count = end - first;
      Array<int> run(count), longest(count);
      for (long d = 0; d < days; ++d) {
        const float* today = &rain[d * points + first];
        for (long c = 0; c < count; ++c) {
          run[c] = (run[c] + 1) & -int(today[c] < wet);
          longest[c] = greater(longest[c], run[c]);
        }
      }
      total += checksum(longest.data(), count, first);
    }
  }
  return {total};
}

Numbers peak_motions() {
  const long n = param("n", 2000), steps = param("steps", 100), nt = 6000;
  const double dt = 0.01;
  const auto a = noisy<double>(n * nt);
  Array<double> pgv(n);
  double total = 0;
  for (long step = 0; step < steps; ++step) {
    const double baseline = 0.495 + 0.0001 * step;
    total += checksum_of(n, [&](long r) {
      double pga = 0, now = 0, peak = 0, energy = 0;
      for (long t = 0; t < nt; ++t) {
        const double x = a[r * nt + t] - baseline;
        pga = greater(pga, std::abs(x));
        now += x;
        peak = greater(peak, std::abs(now));
        energy += x * x;
      }
      pgv[r] = dt * peak;
      return pga + pgv[r] + std::numbers::pi / (2 * 9.81) * dt * energy;
    });
    std::ranges::nth_element(pgv, pgv.end() - 10);
    total += pgv[n - 10];
  }
  return {total};
}

Numbers monthly_anomalies() {
  const long n = param("n", 30000), steps = param("steps", 120), months = 480;
  const Field<double> temperature(months * n, [n](long k) {
    const double u = noise(k);
    return u < 0.05 ? NAN : 10 * u + 0.1 * (k / n % 12) + 0.002 * (k / n);
  });
  Field<double> normal(12 * n);
  double total = 0;
  for (long start = 0; start < steps; ++start) {
#pragma omp parallel
    for (long month = 0; month < 12; ++month) {
      const auto [first, end] = own_range(n);
      Array<double> sum(end - first), count(end - first);
      for (long t = start + month; t < start + 360; t += 12) {
        for (long b = 0; b < end - first; ++b) {
          const double x = temperature[t * n + first + b];
          sum[b] += x == x ? x : 0;
          count[b] += x == x ? 1.0 : 0.0;
        }
      }
      double* row = &normal[(start + month) % 12 * n + first];
      for (long b = 0; b < end - first; ++b) row[b] = sum[b] / count[b];
    }
    total += checksum_of(months, [&](long t) {
      const double *row = &temperature[t * n], *usual = &normal[t % 12 * n];
      double sum = 0, count = 0;
#pragma omp simd reduction(+ : sum, count)
      for (long b = 0; b < n; ++b) {
        const double x = row[b] - usual[b];
        sum += x == x ? x : 0;
        count += x == x ? 1.0 : 0.0;
      }
      return std::abs(sum / count);
    });
  }
  return {total};
}

Numbers variogram() {
  const long n = param("n", 8000), steps = param("steps", 70);
  const int lags = 40;
  const Field<double> x(n, [](long i) { return noise(3 * i); });
  const Field<double> y(n, [](long i) { return noise(3 * i + 1); });
  const Field<double> grade(n, [&](long i) { return x[i] * y[i] + 0.2 * noise(3 * i + 2); });
  double total = 0;
  for (long step = 0; step < steps; ++step) {
    const double stretch = 1 + 0.05 * step;
    double sum[lags] = {};
    long pairs[lags] = {};
#pragma omp parallel for schedule(dynamic, 16) reduction(+ : sum, pairs)
    for (long i = 0; i < n; ++i) {
      for (long first = 0; first < i; first += 256) {
        const long count = lesser(256L, i - first);
        int lag[256];
        double jump[256];
        for (long k = 0; k < count; ++k) {
          const long j = first + k;
          const double distance = std::sqrt(square(x[i] - x[j]) + stretch * square(y[i] - y[j]));
          lag[k] = lesser(int(lags * distance), lags - 1);
          jump[k] = square(grade[i] - grade[j]);
        }
        for (long k = 0; k < count; ++k) {
          sum[lag[k]] += jump[k];
          ++pairs[lag[k]];
        }
      }
    }
    total += checksum_of(lags, [&](long k) { return sum[k] / pairs[k] / 2; });
  }
  return {total};
}

Numbers azimuthal_gaps() {
  const long n = param("n", 100000), steps = param("steps", 150), picks = 50 * n;
  const Field<int> event(picks, [=](long p) { return n * square(double(p) / picks); });
  const Field<double> azimuth(picks, [](long p) { return 360 * noise(2 * p); });
  const Field<double> quality(picks, [](long p) { return noise(2 * p + 1); });
  const int* events = &event[0];
  const Field<long> start(
      n + 1, [=](long e) { return std::lower_bound(events, events + picks, e) - events; });
  double total = 0;
  for (long step = 0; step < steps; ++step) {
#pragma omp parallel for schedule(dynamic, 64) reduction(+ : total)
    for (long e = 0; e < n; ++e) {
      double first[12], last[12];
      std::ranges::fill(first, INFINITY);
      std::ranges::fill(last, -INFINITY);
      for (long p = start[e]; p < start[e + 1]; ++p) {
        if (quality[p] <= 0.001 * step) continue;
        const int s = azimuth[p] / 30;
        first[s] = lesser(first[s], azimuth[p]);
        last[s] = greater(last[s], azimuth[p]);
      }
      double before = std::ranges::max(last) - 360, gap = std::isinf(before) ? 360 : 0;
      for (int s = 0; s < 12; ++s) {
        if (std::isinf(first[s])) continue;
        gap = greater(gap, first[s] - before);
        before = last[s];
      }
      total += gap * noise(-2 - e);
    }
  }
  return {total};
}

Numbers crustal_thickness() {
  const long n = param("n", 96), steps = param("steps", 40), quakes = 60, nt = 1000;
  const int depths = 128, ratios = 40;
  const double dt = 0.05;
  const auto rf = noisy<double>(n * quakes * nt);
  double total = 0;
  for (long step = 0; step < steps; ++step) {
    const double vp = 6 + 0.02 * step;
    total += checksum_of(n, [&](long s) {
      double stack[ratios * depths] = {};
      for (long q = s * quakes; q < (s + 1) * quakes; ++q) {
        const double p = 0.04 + 0.04 * noise(-q), *trace = &rf[q * nt];
        const double up = std::sqrt(square(1 / vp) - p * p) / dt;
        for (int k = 0; k < ratios; ++k) {
          const double down = std::sqrt(square((1.6 + 0.01 * k) / vp) - p * p) / dt;
          for (int h = 0; h < depths; ++h) {
            const double depth = 20 + 0.25 * h;
            stack[k * depths + h] += 0.7 * trace[int(depth * (down - up))] +
                                     0.2 * trace[int(depth * (down + up))] -
                                     0.1 * trace[int(depth * 2 * down)];
          }
        }
      }
      const double* best = std::ranges::max_element(stack);
      return *best + (best - stack);
    });
  }
  return {total};
}

struct Outline {
  double mass = 0, mi = 0, mj = 0;
  int top = INT32_MAX, bottom = -1, west = INT32_MAX, east = -1;

  void add(const Outline& other) {
    mass += other.mass;
    mi += other.mi;
    mj += other.mj;
    top = lesser(top, other.top);
    bottom = greater(bottom, other.bottom);
    west = lesser(west, other.west);
    east = greater(east, other.east);
  }
};

Numbers storm_shapes() {
  const long n = param("n", 2560), steps = param("steps", 100), across = n / 64 + 2;
  const auto rate = noisy<float>(n * n);
  const Field<int> label(n * n, [=](long k) {
    const long i = k / n, j = k % n;
    return (i + j % 128 / 4) / 64 * across + (j + i % 32) / 64;
  });
  std::vector<Array<Outline>> parts(omp_get_max_threads());
  double total = 0;
  for (long step = 0; step < steps; ++step) {
#pragma omp parallel
    {
      auto& own = parts[omp_get_thread_num()];
      own.assign(across * across, {});
#pragma omp for
      for (int i = 0; i < n; ++i) {
        for (int j = 0; j < n; ++j) {
          const double x = rate[i * n + j];
          if (x > step / 1024.0) own[label[i * n + j]].add({x, x * i, x * j, i, i, j, j});
        }
      }
    }
    total += checksum_of(across * across, [&](long storm) {
      Outline s;
      for (const auto& part : parts) s.add(part[storm]);
      if (s.mass == 0) return 0.0;
      return s.mass + (s.mi + s.mj) / s.mass + (s.bottom - s.top + 1) * (s.east - s.west + 1);
    });
  }
  return {total};
}

Numbers ensemble_ranks() {
  const long n = param("n", 200000), steps = param("steps", 500), members = 50;
  const auto forecast = noisy<float>(n * members);
  const Field<float> observed(n, [](long p) { return noise(-p); });
  double total = 0;
  for (long step = 0; step < steps; ++step) {
    const float bias = step / 1024.0;
    long talagrand[members + 1] = {};
    double spread = 0, miss = 0;
#pragma omp parallel for reduction(+ : talagrand, spread, miss)
    for (long p = 0; p < n; ++p) {
      const float *row = &forecast[p * members], truth = observed[p];
      const double origin = row[0] - bias;  // Squares about a member do not cancel.
      int place = 0;
      double sum = 0, squares = 0;
#pragma omp simd reduction(+ : place, sum, squares)
      for (long m = 0; m < members; ++m) {
        const float x = row[m] - bias;
        place += x < truth;
        sum += x - origin;
        squares += square(x - origin);
      }
      ++talagrand[place];
      spread += squares / members - square(sum / members);
      miss += square(origin + sum / members - truth);
    }
    total += checksum(talagrand, members + 1, 0) / n + std::sqrt(spread / miss);
  }
  return {total};
}

}  // namespace

Twins summary_twins() {
  return {
      {"azimuthal_gaps", azimuthal_gaps},       {"b_values", b_values},
      {"crustal_thickness", crustal_thickness}, {"dry_spells", dry_spells},
      {"ensemble_ranks", ensemble_ranks},       {"monthly_anomalies", monthly_anomalies},
      {"peak_motions", peak_motions},           {"phase_stack", phase_stack},
      {"storm_shapes", storm_shapes},           {"variogram", variogram},
  };
}
