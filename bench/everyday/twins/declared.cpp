// The twins of programs/declared.
#include <algorithm>
#include <array>
#include <cmath>

#include "support.h"

namespace {

Numbers class_evidence() {
  const long n = 200000, classes = 10, passes = 10;
  const Array<double> score = filled<double>(n * classes);
  Array<double> evidence(n);
  double total = 0;
  for (long pass = 0; pass < passes; ++pass) {
    for (long i = 0; i < n; ++i) {
      const double* row = &score[i * classes];
      const double top = (1 + pass) * *std::max_element(row, row + classes);
      double sum = 0;
      for (long k = 0; k < classes; ++k) sum += std::exp((1 + pass) * row[k] - top);
      evidence[i] = top + std::log(sum);
    }
    total += checksum(evidence);
  }
  return {total};
}

Numbers group_covariances() {
  const long n = 2000000, groups = 2000, passes = 20;
  struct Sums {
    double n, totals[3], products[3][3];
    double covariance(int a, int b) const { return (products[a][b] - totals[a] * totals[b] / n) / n; }
  };
  Array<double> x = filled<double>(n), y(n), z(n);
  Array<long> group(n);
  for (long i = 0; i < n; ++i) y[i] = x[i] + noise(n + i), z[i] = noise(2 * n + i), group[i] = pick(3 * n + i, groups);
  double total = 0;
  for (long pass = 0; pass < passes; ++pass) {
    Array<Sums> all(groups);
    for (long i = 0; i < n; ++i) {
      const double v[] = {x[i], y[i], z[i] + pass * x[i]};
      Sums& sums = all[group[i]];
      sums.n += 1;
      for (int a = 0; a < 3; ++a) {
        sums.totals[a] += v[a];
        for (int b = 0; b < 3; ++b) sums.products[a][b] += v[a] * v[b];
      }
    }
    for (const Sums& sums : all) total += sums.covariance(0, 1) + sums.covariance(2, 2) - sums.covariance(1, 2);
  }
  return {total};
}

Numbers largest_per_cell() {
  const long n = 500000, side = 1500, passes = 20;
  Array<double> east(n), north(n), depth(n), magnitude(n);
  for (long e = 0; e < n; ++e) {
    east[e] = noise(e) * noise(e), north[e] = noise(n + e) * noise(n + e);
    depth[e] = 700 * noise(2 * n + e), magnitude[e] = noise(3 * n + e);
  }
  Array<long> largest(side * side);
  double total = 0;
  for (long pass = 0; pass < passes; ++pass) {
    std::ranges::fill(largest, -1);
    for (long e = 0; e < n; ++e) {
      if (!(depth[e] < 300 + pass)) continue;
      long& best = largest[long(side * east[e]) * side + long(side * north[e])];
      if (best < 0 || magnitude[e] > magnitude[best]) best = e;
    }
    total += checksum(largest);
  }
  return {total};
}

Numbers loudest_shots() {
  const long shots = 4000, receivers = 3000, passes = 20;
  const Array<double> amplitude = filled<double>(shots * receivers);
  double total = 0;
  for (long pass = 0; pass < passes; ++pass) {
    Array<double> first(receivers), second(receivers), third(receivers);
    for (long s = 0; s < shots; ++s) {
#pragma omp simd
      for (long r = 0; r < receivers; ++r) {
        const double x = std::abs(amplitude[s * receivers + r] - 0.02 * pass), a = first[r], b = second[r], c = third[r];
        third[r] = std::max(c, std::min(b, x));
        second[r] = std::max(b, std::min(a, x));
        first[r] = std::max(a, x);
      }
    }
    for (long r = 0; r < receivers; ++r) first[r] = (first[r] + second[r] + third[r]) / 3;
    total += checksum(first);
  }
  return {total};
}

Numbers markov_transitions() {
  const long n = 4000000, passes = 50;
  const Array<double> x = filled<double>(n);
  long total = 0;
  for (long pass = 0; pass < passes; ++pass) {
    const double scale = 8 - 0.01 * pass;
    long counts[8][8] = {}, last = long(x[0] * scale);
    for (long t = 1; t < n; ++t) {
      const long regime = long(x[t] * scale);
      ++counts[last][regime];
      last = regime;
    }
    total += counts[pass % 8][7] - counts[2][2];
  }
  return {double(total)};
}

Numbers nearest_neighbours() {
  const long n = 8000, features = 6;
  const Array<double> x = filled<double>(n * features);
  Array<double> nearest(n);
  for (long i = 0; i < n; ++i) {
    double least = INFINITY;
    for (long j = 0; j < n; ++j) {
      double squares = 0;
      for (long f = 0; f < features; ++f) {
        const double gap = x[i * features + f] - x[j * features + f];
        squares += gap * gap;
      }
      if (j != i) least = std::min(least, squares);
    }
    nearest[i] = std::sqrt(least);
  }
  return {checksum(nearest)};
}

Numbers noise_density() {
  const long windows = 20000, frequencies = 512, passes = 10;
  Array<double> power(windows * frequencies), level(frequencies);
  for (long w = 0; w < windows; ++w) {
    for (long f = 0; f < frequencies; ++f) power[w * frequencies + f] = -180 + 0.1 * f + 40 * noise(w * frequencies + f);
  }
  double total = 0;
  for (long pass = 0; pass < passes; ++pass) {
    Array<std::array<int, 120>> counts(frequencies);
    for (long w = 0; w < windows; ++w) {
      for (long f = 0; f < frequencies; ++f) {
        ++counts[f][std::clamp(int(power[w * frequencies + f] + 0.3 * pass + 200), 0, 119)];
      }
    }
    for (long f = 0; f < frequencies; ++f) {
      long bin = 0;
      for (long below = counts[f][0]; 2 * below < windows;) below += counts[f][++bin];
      level[f] = bin - 200;
    }
    total += checksum(level);
  }
  return {total};
}

Numbers row_kurtosis() {
  const long traces = 20000, nt = 500, passes = 20;
  Array<double> x = filled<double>(traces * nt), kurtosis(traces);
  double total = 0;
  for (long pass = 0; pass < passes; ++pass) {
    x[pass * nt] += 1;
    for (long r = 0; r < traces; ++r) {
      const double* row = &x[r * nt];
      double sum = 0, second = 0, fourth = 0;
#pragma omp simd reduction(+ : sum)
      for (long t = 0; t < nt; ++t) sum += row[t];
      const double centre = sum / nt;
#pragma omp simd reduction(+ : second, fourth)
      for (long t = 0; t < nt; ++t) {
        const double square = (row[t] - centre) * (row[t] - centre);
        second += square;
        fourth += square * square;
      }
      kurtosis[r] = nt * fourth / (second * second);
    }
    total += checksum(kurtosis);
  }
  return {total};
}

Numbers smoothed_level() {
  const long n = 2000000, passes = 50;
  Array<double> x = filled<double>(n), keep(n), level(n);
  for (long t = 0; t < n; ++t) keep[t] = 1 - 0.0001 * noise(n + t);
  double total = 0;
  for (long pass = 0; pass < passes; ++pass) {
    double now = 0;
    for (long t = 0; t < n; ++t) level[t] = now = keep[t] * now + (1 - keep[t]) * (x[t] + pass);
    total += level[n - 1 - pass];
  }
  return {total, checksum(level)};
}

Numbers zero_crossings() {
  const long traces = 5000, nt = 2000, passes = 20;
  Array<float> x(traces * nt);
  for (long k = 0; k < traces * nt; ++k) x[k] = noise(k) - 0.5;
  Array<long> rate(traces);
  double total = 0;
  for (long pass = 0; pass < passes; ++pass) {
    const float least = float(pass + 1) / 256;
    for (long r = 0; r < traces; ++r) {
      long changes = 0, last = 0;
      for (long t = 0; t < nt; ++t) {
        const long side = (x[r * nt + t] > least) - (x[r * nt + t] < -least);
        changes += side * last < 0;
        last = side != 0 ? side : last;
      }
      rate[r] = changes;
    }
    total += checksum(rate);
  }
  return {total};
}

}  // namespace

Twins declared_twins() {
  return {
      {"class_evidence", class_evidence},
      {"group_covariances", group_covariances},
      {"largest_per_cell", largest_per_cell},
      {"loudest_shots", loudest_shots},
      {"markov_transitions", markov_transitions},
      {"nearest_neighbours", nearest_neighbours},
      {"noise_density", noise_density},
      {"row_kurtosis", row_kurtosis},
      {"smoothed_level", smoothed_level},
      {"zero_crossings", zero_crossings},
  };
}
