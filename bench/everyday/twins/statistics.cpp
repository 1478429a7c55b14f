// The twins of programs/statistics.
#include <algorithm>
#include <cmath>
#include <numeric>

#include "support.h"

namespace {

double quantile(const Array<double>& sorted, double q) {
  const double place = q * (sorted.size() - 1);
  const long below = long(place);
  return std::lerp(sorted[below], sorted[below + 1], place - below);
}

Numbers bootstrap_ratio() {
  const long n = 20000, resamples = 5000;
  Array<double> x(n), y(n), ratio(resamples);
  for (long i = 0; i < n; ++i) x[i] = 1 + noise(i), y[i] = 2 * x[i] + noise(n + i);
  for (long b = 0; b < resamples; ++b) {
    double above = 0, below = 0;
#pragma omp simd reduction(+ : above, below)
    for (long i = 0; i < n; ++i) {
      const long drawn = pick(b * n + i, n);
      above += y[drawn];
      below += x[drawn];
    }
    ratio[b] = above / below;
  }
  std::ranges::sort(ratio);
  return {quantile(ratio, 0.025), quantile(ratio, 0.975)};
}

Numbers k_means() {
  const long n = 200000, features = 8, clusters = 16, steps = 20;
  const Array<double> x = filled<double>(n * features);
  Array<double> centre(x.begin(), x.begin() + clusters * features), label(n);
  for (long step = 0; step < steps; ++step) {
    double totals[clusters * features] = {}, members[clusters] = {};
    for (long i = 0; i < n; ++i) {
      const double* point = &x[i * features];
      double least = INFINITY;
      long nearest = 0;
      for (long k = 0; k < clusters; ++k) {
        double distance = 0;
        for (long f = 0; f < features; ++f) {
          const double gap = point[f] - centre[k * features + f];
          distance += gap * gap;
        }
        if (distance < least) least = distance, nearest = k;
      }
      label[i] = nearest;
      members[nearest] += 1;
      for (long f = 0; f < features; ++f) totals[nearest * features + f] += point[f];
    }
    for (long k = 0; k < clusters * features; ++k) centre[k] = totals[k] / members[k / features];
  }
  return {checksum(centre), checksum(label)};
}

Numbers logistic_regression() {
  const long n = 50000, features = 20, steps = 200;
  Array<double> x = filled<double>(n * features), y(n), p(n), beta(features);
  for (double& value : x) value -= 0.5;
  for (long i = 0; i < n; ++i) y[i] = x[i * features] + x[i * features + 1] + noise(-i) > 0.5;
  for (long step = 0; step < steps; ++step) {
    double gradient[features] = {};
    for (long i = 0; i < n; ++i) {
      const double* row = &x[i * features];
      double score = 0;
#pragma omp simd reduction(+ : score)
      for (long j = 0; j < features; ++j) score += row[j] * beta[j];
      p[i] = 1 / (1 + std::exp(-score));
      for (long j = 0; j < features; ++j) gradient[j] += row[j] * (y[i] - p[i]);
    }
    for (long j = 0; j < features; ++j) beta[j] += 4 * gradient[j] / n;
  }
  double loss = 0;
  for (long i = 0; i < n; ++i) loss -= std::log(y[i] ? p[i] : 1 - p[i]);
  return {checksum(beta), loss / n};
}

Numbers grouped_slopes() {
  const long n = 4000000, groups = 5000, powers = 10;
  struct Sums {
    double n, x, y, xx, xy;
  };
  Array<double> x = filled<double>(n), y(n), term(n, 1), slopes(groups);
  Array<int> group(n);
  for (long i = 0; i < n; ++i) y[i] = 3 * x[i] + noise(n + i), group[i] = pick(2 * n + i, groups);
  double total = 0;
  for (long power = 0; power < powers; ++power) {
    std::vector<Sums> sums(groups);
    for (long i = 0; i < n; ++i) {
      const double u = term[i] *= x[i], v = y[i];
      Sums& s = sums[group[i]];
      s = {s.n + 1, s.x + u, s.y + v, s.xx + u * u, s.xy + u * v};
    }
    for (long g = 0; g < groups; ++g) {
      const Sums& s = sums[g];
      slopes[g] = (s.n * s.xy - s.x * s.y) / (s.n * s.xx - s.x * s.x);
    }
    total += checksum(slopes);
  }
  return {total};
}

Numbers label_spreading() {
  const long n = 100000, links = 5, steps = 100;
  Array<int> start(n + 1), column(2 * n * links);
  Array<double> value(2 * n * links), degree(n), score(n), next(n);
  for (long e = 0; e < n * links; ++e) {
    for (long end : {e / links, pick(e, n)}) ++start[end], degree[end] += 0.5 + noise(-e);
  }
  std::partial_sum(start.begin(), start.end(), start.begin());
  for (long e = 0; e < n * links; ++e) {
    const long i = e / links, j = pick(e, n), ij = --start[i], ji = --start[j];
    column[ij] = j;
    column[ji] = i;
    value[ij] = value[ji] = (0.5 + noise(-e)) / std::sqrt(degree[i] * degree[j]);
  }
  for (long step = 0; step < steps; ++step) {
    for (long i = 0; i < n; ++i) {
      double total = 0;
      for (long e = start[i]; e < start[i + 1]; ++e) total += value[e] * score[column[e]];
      next[i] = 0.9 * total + 0.1 * (i % 100 == 0);
    }
    std::swap(score, next);
  }
  return {checksum(score)};
}

Numbers kernel_smoother() {
  const long n = 30000, points = 1000;
  const double bandwidth = 0.05;
  Array<double> x = filled<double>(n), y(n), fitted(points);
  for (long i = 0; i < n; ++i) y[i] = std::sin(6 * x[i]) + noise(n + i);
  for (long g = 0; g < points; ++g) {
    double above = 0, below = 0;
    for (long i = 0; i < n; ++i) {
      const double u = (double(g) / points - x[i]) / bandwidth, weight = std::exp(-u * u / 2);
      above += weight * y[i];
      below += weight;
    }
    fitted[g] = above / below;
  }
  return {checksum(fitted)};
}

Numbers metropolis_chains() {
  const long chains = 2000, steps = 5000;
  const auto log_density = [](double a, double b) { return -a * a / 2 - 2 * (b - a * a) * (b - a * a); };
  double means = 0, squared_means = 0, within = 0;
  for (long c = 0; c < chains; ++c) {
    double a = 0, b = 0, total = 0, squares = 0;
    for (long step = 0; step < steps; ++step) {
      const long draw = 3 * (step * chains + c);
      const double new_a = a + 2 * noise(draw) - 1, new_b = b + 2 * noise(draw + 1) - 1;
      if (std::log(noise(draw + 2)) < log_density(new_a, new_b) - log_density(a, b)) a = new_a, b = new_b;
      total += b;
      squares += b * b;
    }
    const double mean = total / steps;
    means += mean / chains;
    squared_means += mean * mean / chains;
    within += (squares / steps - mean * mean) / chains;
  }
  return {means, std::sqrt(1 + (squared_means - means * means) / within)};
}

Numbers gaussian_mixture() {
  const long n = 200000, components = 4, steps = 30;
  Array<double> x(n), weight(components, 1.0 / components), mu(components), sigma(components, 1);
  for (long i = 0; i < n; ++i) x[i] = 2 * pick(i, components) + noise(n + i) + noise(2 * n + i) + noise(3 * n + i);
  for (long k = 0; k < components; ++k) mu[k] = 1 + 2.5 * k;
  for (long step = 0; step < steps; ++step) {
    double members[components] = {}, totals[components] = {}, squares[components] = {};
    for (long i = 0; i < n; ++i) {
      double share[components], density = 0;
      for (long k = 0; k < components; ++k) {
        const double z = (x[i] - mu[k]) / sigma[k];
        density += share[k] = weight[k] / sigma[k] * std::exp(-z * z / 2);
      }
      for (long k = 0; k < components; ++k) {
        const double part = share[k] / density;
        members[k] += part;
        totals[k] += part * x[i];
        squares[k] += part * x[i] * x[i];
      }
    }
    for (long k = 0; k < components; ++k) {
      mu[k] = totals[k] / members[k];
      sigma[k] = std::sqrt(squares[k] / members[k] - mu[k] * mu[k]);
      weight[k] = members[k] / n;
    }
  }
  return {checksum(weight), checksum(mu), checksum(sigma)};
}

Numbers kendall_tau() {
  const long n = 45000;
  Array<double> x = filled<double>(n), y(n);
  for (long i = 0; i < n; ++i) y[i] = x[i] + noise(n + i);
  long score = 0;
  for (long i = 0; i < n; ++i) {
    for (long j = 0; j < i; ++j) {
      const double agreement = (x[i] - x[j]) * (y[i] - y[j]);
      score += long(agreement > 0) - long(agreement < 0);
    }
  }
  return {score / (n * (n - 1) / 2.0)};
}

Numbers cusum_alarms() {
  const long n = 5000000, allowances = 12;
  Array<double> x(n);
  for (long t = 0; t < n; ++t) x[t] = noise(t) - 0.5 + (t % 100000 > 99000 ? 0.2 : 0);
  long alarms = 0;
  double peaks = 0;
  for (long k = 1; k <= allowances; ++k) {
    double level = 0, peak = 0;
    for (long t = 0; t < n; ++t) {
      level = std::max(0.0, level + (x[t] - 0.01 * k));
      alarms += level > 5;
      peak = std::max(peak, level);
    }
    peaks += peak;
  }
  return {double(alarms), peaks};
}

}  // namespace

Twins statistics_twins() {
  return {
      {"bootstrap_ratio", bootstrap_ratio},
      {"cusum_alarms", cusum_alarms},
      {"gaussian_mixture", gaussian_mixture},
      {"grouped_slopes", grouped_slopes},
      {"k_means", k_means},
      {"kendall_tau", kendall_tau},
      {"kernel_smoother", kernel_smoother},
      {"label_spreading", label_spreading},
      {"logistic_regression", logistic_regression},
      {"metropolis_chains", metropolis_chains},
  };
}
