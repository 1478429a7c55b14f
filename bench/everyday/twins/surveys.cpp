// OpenMP twins of programs/surveys.
#include <algorithm>
#include <cmath>

#include "threads.h"

namespace {

Numbers gravity_anomaly() {
  const long n = param("n", 8000), steps = param("steps", 12);
  const auto column = [](long k) { return [k](long m) { return noise(-4 * m - k); }; };
  const Field<double> mx(n, column(2)), my(n, column(3)), depth(n, column(4)), mass(n, column(5));
  double total = 0;
  for (long step = 0; step < steps; ++step) {
    total += checksum_of(n, [&](long s) {
      const double x = noise(2 * s), y = noise(2 * s + 1), height = 0.01 * (step + 1);
      const double *px = &mx[0], *py = &my[0], *pz = &depth[0], *pm = &mass[0];
      double pull = 0;
#pragma omp simd reduction(+ : pull)
      for (long m = 0; m < n; ++m) {
        const double z = pz[m] + height, r2 = square(px[m] - x) + square(py[m] - y) + z * z;
        pull += pm[m] * z / (r2 * std::sqrt(r2));
      }
      return pull;
    });
  }
  return {total};
}

/// Calls `visit(cell, up, down, left, right)` all over an n by n map whose border is clamped.
void with_neighbours(long n, auto visit) {
#pragma omp parallel for firstprivate(visit)
  for (long i = 0; i < n; ++i) {
    const long first = i * n, last = first + n - 1, up = i > 0 ? -n : 0, down = i < n - 1 ? n : 0;
    visit(first, first + up, first + down, first, first + 1);
#pragma omp simd
    for (long c = first + 1; c < last; ++c) visit(c, c + up, c + down, c - 1, c + 1);
    visit(last, last + up, last + down, last - 1, last);
  }
}

Numbers ice_sheet() {
  const long n = param("n", 1500), steps = param("steps", 300);
  const Field<double> one = noisy<double>(n * n), other(n * n), flows(n * n);
  double *ice = &one[0], *next = &other[0], *flow = &flows[0];
  for (long step = 0; step < steps; ++step) {
    with_neighbours(n, [=](long c, long up, long down, long left, long right) {
      flow[c] = 0.05 * ice[c] * square(ice[c]) *
                (square(ice[down] - ice[up]) + square(ice[right] - ice[left]));
    });
    with_neighbours(n, [=](long c, long up, long down, long left, long right) {
      const auto from = [=](long k) { return (flow[c] + flow[k]) * (ice[k] - ice[c]); };
      next[c] = ice[c] + (from(down) + from(up) + from(right) + from(left));
    });
    std::swap(ice, next);
  }
  return {checksum_of(n * n, [&](long k) { return ice[k]; })};
}

Numbers pixel_trends() {
  constexpr long kBlock = 512;
  const long n = param("n", 400000), steps = param("steps", 60);
  const Field<float> shift(100 * n, [n](long k) { return noise(k) + 0.01 * (k / n); });
  const Field<float> coherence(100 * n, [](long k) { return noise(-2 - k); });
  double total = 0;
  for (long step = 0; step < steps; ++step) {
#pragma omp parallel for reduction(+ : total)
    for (long first = 0; first < n; first += kBlock) {
      const long count = lesser(kBlock, n - first);
      const double least = 0.2 + 0.002 * step;
      double seen[kBlock]{}, sx[kBlock]{}, sy[kBlock]{}, sxx[kBlock]{}, sxy[kBlock]{};
      for (int d = 0; d < 100; ++d) {
        const float *y = &shift[d * n + first], *c = &coherence[d * n + first];
#pragma omp simd
        for (long p = 0; p < count; ++p) {
          const double w = c[p] > least ? 1.0 : 0.0, x = w * d;
          seen[p] += w, sx[p] += x, sy[p] += w * y[p], sxx[p] += x * x, sxy[p] += x * y[p];
        }
      }
      for (long p = 0; p < count; ++p)
        sy[p] = (seen[p] * sxy[p] - sx[p] * sy[p]) / (seen[p] * sxx[p] - square(sx[p]));
      total += checksum(sy, count, first);
    }
  }
  return {total};
}

Numbers grid_soundings() {
  struct Cell {
    double count = 0, sum = 0, least = INFINITY;
    void add(Cell other) {
      count += other.count, sum += other.sum, least = lesser(least, other.least);
    }
  };
  const long n = param("n", 20000000), steps = param("steps", 20);
  const Field<double> x(n, [](long s) { return square(noise(3 * s)); });
  const Field<double> y(n, [](long s) { return noise(3 * s + 1); });
  const Field<double> depth(n, [](long s) { return 10 + noise(3 * s + 2); });
  double total = 0;
  for (long step = 0; step < steps; ++step) {
    std::vector<Cell> chart(10000);
#pragma omp parallel
    {
      std::vector<Cell> own(10000);
#pragma omp for nowait
      for (long s = 0; s < n; ++s)
        own[100 * int(100 * x[s]) + int(100 * y[s])].add(
            {1, depth[s] + 0.1 * step, depth[s] + 0.1 * step});
#pragma omp critical
      for (long c = 0; c < 10000; ++c) chart[c].add(own[c]);
    }
    total += checksum_of(10000, [&](long c) {
      return chart[c].count ? chart[c].sum / chart[c].count + chart[c].least : 0;
    });
  }
  return {total};
}

Numbers trace_quality() {
  const long n = param("n", 20000), steps = param("steps", 80);
  const Field<float> traces = noisy<float>(2000 * n);
  double total = 0;
  for (long step = 0; step < steps; ++step) {
    total += checksum_of(n, [&](long r) {
      const float *x = &traces[2000 * r], limit = 0.9 + 0.001 * step;
      int clipped = 0;
      float jump = 0;
      double energy = 0;
#pragma omp simd reduction(+ : clipped, energy)
      for (int t = 0; t < 2000; ++t) {
        clipped += std::abs(x[t]) > limit;
        energy += square(double(lesser(x[t], limit)));
      }
#pragma omp simd reduction(max : jump)
      for (int t = 1; t < 2000; ++t) jump = greater(jump, std::abs(x[t] - x[t - 1]));
      return clipped + double(jump) + energy;
    });
  }
  return {total};
}

Numbers slant_stack() {
  const long n = param("n", 4000), steps = param("steps", 12), pitch = n + 1;
  const Field<double> gather(300 * pitch,
                             [=](long k) { return k % pitch < n ? noise(k - k / pitch) : 0; });
  double total = 0;
  for (long step = 0; step < steps; ++step) {
#pragma omp parallel for reduction(+ : total)
    for (long p = 0; p < 200; ++p) {
      std::vector<double> stack(n);
      for (long x = 0; x < 300; ++x) {
        const double delay = p * x * (step + 20) / 4096.0, part = delay - long(delay);
        const long count = n - long(delay);
        if (count <= 0) break;
        const double* trace = &gather[x * pitch + long(delay)];
#pragma omp simd
        for (long t = 0; t < count; ++t) stack[t] += trace[t] + part * (trace[t + 1] - trace[t]);
      }
      total += checksum(stack.data(), n, p * n);
    }
  }
  return {total};
}

Numbers cooling_columns() {
  const long n = param("n", 40000), steps = param("steps", 30);
  const Field<double> heat = noisy<double>(200 * n);
  const Field<double> conduct(200 * n, [](long k) { return 1 + noise(-2 - k); });
  for (long step = 0; step < steps; ++step) {
#pragma omp parallel for
    for (long c = 0; c < n; ++c) {
      double *h = &heat[200 * c], *a = &conduct[200 * c], upper[200], u = 0, above = 0, below = 0;
      for (int k = 0; k < 200; ++k) {
        const double pivot = 1 + a[k] * (2 - u);
        upper[k] = u = a[k] / pivot;
        h[k] = above = (h[k] + a[k] * above) / pivot;
      }
      for (int k = 200; k--;) below = h[k] += upper[k] * below;
    }
  }
  return {checksum_of(200 * n, [&](long k) { return heat[k]; })};
}

Numbers station_terms() {
  const long n = param("n", 300000), steps = param("steps", 80);
  const Field<int> station(20 * n, [](long r) { return int(500 * square(noise(2 * r))); });
  const Field<double> reading(20 * n, [](long r) { return 3 + noise(2 * r + 1); }), magnitude(n);
  const Field<long> first(n + 1, [](long e) { return 20 * e; });  // Readings are sorted by event.
  double bias[500]{};
  for (long step = 0; step < steps; ++step) {
    double sums[500]{}, counts[500]{};
#pragma omp parallel for reduction(+ : sums, counts)
    for (long e = 0; e < n; ++e) {
      double sum = 0;
      for (long r = first[e]; r < first[e + 1]; ++r) sum += reading[r] - bias[station[r]];
      const double mean = magnitude[e] = sum / (first[e + 1] - first[e]);
      for (long r = first[e]; r < first[e + 1]; ++r)
        sums[station[r]] += reading[r] - mean, counts[station[r]] += 1;
    }
    for (int s = 0; s < 500; ++s) bias[s] = sums[s] / counts[s];
  }
  return {checksum_of(n, [&](long e) { return magnitude[e]; })};
}

Numbers terrain_slopes() {
  const long n = param("n", 4000), steps = param("steps", 50);
  const Field<double> map = noisy<double>(n * n);
  long total = 0, pits = 0;
  for (long step = 0; step < steps; ++step) {
    long counts[33]{};  // The last is for the sea.
#pragma omp parallel for reduction(+ : counts, pits)
    for (long i = 1; i < n - 1; ++i) {
      const double *z = &map[i * n], sea = 0.005 * step;
      std::vector<int> bins(n);
#pragma omp simd reduction(+ : pits)
      for (long j = 1; j < n - 1; ++j) {
        const double slope = std::sqrt(square(z[j + n] - z[j - n]) + square(z[j + 1] - z[j - 1]));
        bins[j] = int(z[j] > sea ? 16 * slope : 32);
        pits +=
            (z[j] > sea) & (z[j] < lesser(lesser(z[j + n], z[j - n]), lesser(z[j + 1], z[j - 1])));
      }
      for (long j = 1; j < n - 1; ++j) ++counts[bins[j]];
    }
    for (int k = 0; k < 32; ++k) total += (k + 1) * counts[k];
  }
  return {double(total), double(pits)};
}

Numbers ground_radar() {
  const long n = param("n", 1500), steps = param("steps", 1000), m = n + 1;
  // Zeros surround each field: a row before and after, and a cell after each row.
  const Field<float> ez((n + 2) * m), hx((n + 2) * m), hy((n + 2) * m);
  const Field<float> speed(n * n, [n](long k) { return 0.2 + 0.3 * (k / n) / n; });
#pragma omp parallel for
  for (long i = 0; i < n; ++i) fill(&ez[i * m + m], n, i * n);
#pragma omp parallel
  for (long step = 0; step < steps; ++step) {
#pragma omp for
    for (long i = 0; i < n; ++i) {
      float *e = &ez[i * m + m], *x = &hx[i * m + m], *y = &hy[i * m + m];
#pragma omp simd
      for (long j = 0; j < n; ++j)
        x[j] -= 0.5f * (e[j + 1] - e[j]), y[j] += 0.5f * (e[j + m] - e[j]);
    }
#pragma omp for
    for (long i = 0; i < n; ++i) {
      float *e = &ez[i * m + m], *x = &hx[i * m + m], *y = &hy[i * m + m], *c = &speed[i * n];
#pragma omp simd
      for (long j = 0; j < n; ++j)
        e[j] = 0.999f * e[j] + c[j] * (y[j] - y[j - m] - x[j] + x[j - 1]);
      if (i == n / 2) e[n / 2] += std::sin(0.1 * step);
    }
  }
  return {checksum_of(n * n, [&](long k) { return square(ez[k + k / n + m]); })};
}

}  // namespace

Twins survey_twins() {
  return {
      {"cooling_columns", cooling_columns},
      {"gravity_anomaly", gravity_anomaly},
      {"grid_soundings", grid_soundings},
      {"ground_radar", ground_radar},
      {"ice_sheet", ice_sheet},
      {"pixel_trends", pixel_trends},
      {"slant_stack", slant_stack},
      {"station_terms", station_terms},
      {"terrain_slopes", terrain_slopes},
      {"trace_quality", trace_quality},
  };
}
