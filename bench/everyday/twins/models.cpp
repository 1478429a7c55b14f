// OpenMP twins of programs/models.
#include <algorithm>
#include <cmath>
#include <numbers>
#include <numeric>

#include "threads.h"

namespace {

using std::numbers::pi;

Numbers tsunami() {
  const long n = param("n", 1200), steps = param("steps", 600);
  const double dt_dx = 0.002, pull = 9.81 * dt_dx * 0.5;
#pragma omp parallel
  flush_subnormals();
  const Field<double> depth(n * n,
                            [n](long k) { return 1000 + 3000.0 * (k % n) / n + 100 * noise(k); });
  Field<double> height(n * n, [n](long k) {
    return std::exp(-(square(k / n - n / 2.0) + square(k % n - n / 2.0)) / 200);
  });
  // The flows have a row of zeros first, and the last of each row of flow_x stays zero.
  Field<double> flow_x(n * n + n), flow_y(n * n + n), highest(n * n);
  Field<int> arrival(n * n, [](long) { return -1; });
#pragma omp parallel
  for (int step = 0; step < steps; ++step) {
#pragma omp for
    for (long i = 0; i < n; ++i) {
      const double *d = &depth[i * n], *h = &height[i * n];
      double *fx = &flow_x[i * n + n], *fy = &flow_y[i * n + n];
#pragma omp simd
      for (long j = 0; j < n - 1; ++j) fx[j] -= pull * (d[j] + d[j + 1]) * (h[j + 1] - h[j]);
      if (i == n - 1) continue;
#pragma omp simd
      for (long j = 0; j < n; ++j) fy[j] -= pull * (d[j] + d[j + n]) * (h[j + n] - h[j]);
    }
#pragma omp for
    for (long i = 0; i < n; ++i) {
      const double *fx = &flow_x[i * n + n], *fy = &flow_y[i * n + n];
      double *h = &height[i * n], *top = &highest[i * n];
      int* when = &arrival[i * n];
#pragma omp simd
      for (long j = 0; j < n; ++j) {
        const double now = h[j] -= dt_dx * (fx[j] - fx[j - 1] + fy[j] - fy[j - n]);
        top[j] = greater(top[j], now);
        when[j] += ((when[j] < 0) & (now > 0.01)) * (step + 1);
      }
    }
  }
  return {checksum_of(n * n, [&](long k) { return highest[k]; }),
          checksum_of(n * n, [&](long k) { return arrival[k]; })};
}

Numbers keep_edges() {
  const long n = param("n", 200), steps = param("steps", 300), cells = n * n * n;
  const Field<float> one = noisy<float>(cells), other(cells);
  float *u = &one[0], *next = &other[0];
  const auto flux = [](float jump) { return jump / (1 + 25 * (jump * jump)); };
  for (long step = 0; step < steps; ++step) {
#pragma omp parallel for
    for (long row = 0; row < n * n; ++row) {
      const long i = row / n, j = row % n;
      const float* c = u + row * n;
      const float *up = i > 0 ? c - n * n : c, *down = i < n - 1 ? c + n * n : c;
      const float *north = j > 0 ? c - n : c, *south = j < n - 1 ? c + n : c;
      float* out = next + row * n;
      const auto update = [=](long k, float west, float east) {
        const float x = c[k];
        out[k] = x + 0.125f * (flux(down[k] - x) + flux(up[k] - x) + flux(south[k] - x) +
                               flux(north[k] - x) + flux(east - x) + flux(west - x));
      };
      update(0, c[0], c[1]);
#pragma omp simd
      for (long k = 1; k < n - 1; ++k) update(k, c[k - 1], c[k + 1]);
      update(n - 1, c[n - 2], c[n - 1]);
    }
    std::swap(u, next);
  }
  return {checksum_of(cells, [=](long k) { return u[k]; }),
          checksum_of(cells, [=](long k) { return square(u[k]); })};
}

Numbers groundwater() {
  const long n = param("n", 1000), steps = param("steps", 600), m = n + 1;
  const Field<double> kn(m * m, [](long k) { return 0.1 + noise(k); });
  const Field<double> kw(m * m, [](long k) { return 0.1 + noise(-k); });
  const Field<double> diagonal(n * n, [&](long k) {
    const long face = k + k / n;
    return kn[face] + kn[face + m] + kw[face] + kw[face + 1];
  });
  const Field<double> residual = noisy<double>(n * n), head(n * n), outflow(n * n),
                      padded(m * (m + 1));
  double *r = &residual[0], *x = &head[0], *q = &outflow[0], *p = &padded[m];
  const double *d = &diagonal[0], *north = &kn[0], *west = &kw[0];
  double rz = 0, beta = 0;
#pragma omp parallel for simd reduction(+ : rz)
  for (long k = 0; k < n * n; ++k) rz += r[k] * r[k] / d[k];
  for (long step = 0; step < steps; ++step) {
#pragma omp parallel for
    for (long i = 0; i < n; ++i) {
#pragma omp simd
      for (long k = i * n; k < i * n + n; ++k) p[k + i] = r[k] / d[k] + beta * p[k + i];
    }
    double pq = 0, next = 0;
#pragma omp parallel for reduction(+ : pq)
    for (long i = 0; i < n; ++i) {
#pragma omp simd reduction(+ : pq)
      for (long k = i * n; k < i * n + n; ++k) {
        const long c = k + i;
        q[k] = d[k] * p[c] - north[c] * p[c - m] - north[c + m] * p[c + m] - west[c] * p[c - 1] -
               west[c + 1] * p[c + 1];
        pq += p[c] * q[k];
      }
    }
    const double alpha = rz / pq;
#pragma omp parallel for reduction(+ : next)
    for (long i = 0; i < n; ++i) {
#pragma omp simd reduction(+ : next)
      for (long k = i * n; k < i * n + n; ++k) {
        x[k] += alpha * p[k + i];
        r[k] -= alpha * q[k];
        next += r[k] * r[k] / d[k];
      }
    }
    beta = next / rz;
    rz = next;
  }
  return {double(steps), checksum_of(n * n, [=](long k) { return x[k]; })};
}

Numbers ocean_drift() {
  const long n = param("n", 600), steps = param("steps", 400), cells = n * n;
  Field<int> target(16 * cells, [=](long move) {
    const long c = move / 16, k = 32 * c + move % 16;
    return (c + n * (pick(k, 7) - 3) + pick(k + 16, 7) - 2 + cells) % cells;
  });
#pragma omp parallel for
  for (long c = 0; c < cells; ++c) std::sort(&target[16 * c], &target[16 * c] + 16);
  const auto is_new = [&](long move) { return move % 16 == 0 || target[move] != target[move - 1]; };
  Array<int> start(cells + 1);  // The transpose, by compressed rows.
  for (long move = 0; move < 16 * cells; ++move) start[target[move] + 1] += is_new(move);
  std::partial_sum(start.begin(), start.end(), start.begin());
  Array<int> end = start;
  Field<int> source(start[cells]);
  Field<double> share(start[cells]);
  for (long move = 0; move < 16 * cells; ++move) {
    const int entry = (end[target[move]] += is_new(move)) - 1;
    source[entry] = move / 16;
    share[entry] += 1.0 / 16;
  }
  const Field<double> beaching(cells, [n](long c) { return c % n < 3 ? 0.1 : 0; });
  const Field<double> one = noisy<double>(cells), other(cells);
  double *debris = &one[0], *next = &other[0], ashore = 0;
  for (long step = 0; step < steps; ++step) {
#pragma omp parallel for reduction(+ : ashore)
    for (long d = 0; d < cells; ++d) {
      double sum = 0;
      for (int e = start[d]; e < start[d + 1]; ++e) sum += share[e] * debris[source[e]];
      ashore += beaching[d] * sum;
      next[d] = sum * (1 - beaching[d]);
    }
    std::swap(debris, next);
  }
  return {ashore, checksum_of(cells, [=](long c) { return debris[c]; })};
}

Numbers spring_lattice() {
  const long n = param("n", 500), steps = param("steps", 400), bonds = 3 * square(n - 1);
  const double dt = 0.1;
  struct Vector {
    double x, y;
  };
  struct Bond {
    int one, other;
    double rest;
  };
  struct Forces {  // On the range of grains that one thread's bonds reach.
    int first = INT32_MAX, end = 0;
    Array<Vector> on;
  };
  Field<Vector> velocity(n * n), position(n * n, [n](long g) {
    return Vector{g / n + 0.1 * noise(2 * g), g % n + 0.1 * noise(2 * g + 1)};
  });
  const Field<Bond> bond(bonds, [n](long b) {
    const long one = b / 3 / (n - 1) * n + b / 3 % (n - 1), reach[] = {1, n, n + 1};
    return Bond{int(one), int(one + reach[b % 3]), b % 3 == 2 ? std::sqrt(2.0) : 1};
  });
  std::vector<Forces> parts(omp_get_max_threads());
#pragma omp parallel
  {
    Forces& own = parts[omp_get_thread_num()];
    const auto [first_bond, end_bond] = own_range(bonds);
    const auto [first, end] = own_range(n * n);
    for (long b = first_bond; b < end_bond; ++b) {
      own.first = std::min({own.first, bond[b].one, bond[b].other});
      own.end = std::max({own.end, bond[b].one + 1, bond[b].other + 1});
    }
    for (long step = 0; step < steps; ++step) {
      own.on.assign(greater(own.end - own.first, 0), {});
      for (long b = first_bond; b < end_bond; ++b) {
        const auto [one, other, rest] = bond[b];
        const double x = position[other].x - position[one].x,
                     y = position[other].y - position[one].y;
        const double pull = 1 - rest / std::sqrt(x * x + y * y);
        Vector &f = own.on[one - own.first], &g = own.on[other - own.first];
        f = {f.x + pull * x, f.y + pull * y};
        g = {g.x - pull * x, g.y - pull * y};
      }
#pragma omp barrier
      const auto add = [](Vector& to, double scale, Vector v) {
        to = {to.x + scale * v.x, to.y + scale * v.y};
      };
      for (long g = first; g < end; ++g) add(velocity[g], -0.05 * dt, velocity[g]);
      for (const Forces& part : parts) {
        for (long g = greater<long>(first, part.first); g < lesser<long>(end, part.end); ++g) {
          add(velocity[g], dt, part.on[g - part.first]);
        }
      }
      for (long g = first; g < end; ++g) add(position[g], dt, velocity[g]);
#pragma omp barrier
    }
  }
  double energy = 0;
  for (long g = 0; g < n * n; ++g)
    energy += (square(velocity[g].x) + square(velocity[g].y)) * noise(g);
  return {energy};
}

Numbers response_spectra() {
  const long n = param("n", 1600), steps = param("steps", 20), nt = 4000, periods = 96;
  const double dt = 0.005;
  const Field<double> ground(n * nt, [](long k) { return noise(k) - 0.5; });
  double total = 0;
  for (long step = 0; step < steps; ++step) {
#pragma omp parallel for reduction(+ : total)
    for (long r = 0; r < n; ++r) {
      double drag[periods], spring[periods], u[periods] = {}, v[periods] = {}, peak[periods] = {};
      for (int p = 0; p < periods; ++p) {
        const double omega = 2 * pi / (0.1 + 0.05 * p);
        drag[p] = 0.02 * (step + 1) * omega;
        spring[p] = omega * omega;
      }
      for (long t = 0; t < nt; ++t) {
        const double push = ground[r * nt + t];
#pragma omp simd
        for (int p = 0; p < periods; ++p) {
          v[p] -= dt * (push + drag[p] * v[p] + spring[p] * u[p]);
          u[p] += dt * v[p];
          peak[p] = greater(peak[p], std::abs(u[p]));
        }
      }
      for (int p = 0; p < periods; ++p) peak[p] *= spring[p];
      total += checksum(peak, periods, r * periods);
    }
  }
  return {total};
}

Numbers site_response() {
  const long n = param("n", 800), steps = param("steps", 6000), nz = 1500;
  Array<double> power(steps), peak(n);
  const Field<double> source(steps, [](long t) { return std::exp(-square((t - 60) / 15.0)); });
  double* sums = power.data();
#pragma omp parallel for schedule(dynamic) reduction(+ : sums[:steps])
  for (long trial = 0; trial < n; ++trial) {
    flush_subnormals();
    alignas(64) double v[nz + 1] = {}, padded[nz + 8] = {}, stiffness[nz];
    double *stress = padded + 8, largest = 0;
    for (long z = 0; z < nz; ++z)
      stiffness[z] = 0.3 + 0.3 * z / nz + 0.3 * noise(trial * nz + z / 25);
    for (long t = 0; t < steps; ++t) {
      for (long z = 0; z < nz; ++z) stress[z] += stiffness[z] * (v[z + 1] - v[z]);
      for (long z = 0; z < nz; ++z) v[z] += stress[z] - stress[z - 1];
      v[nz - 10] += source[t];
      sums[t] += square(v[0]);
      largest = greater(largest, std::abs(v[0]));
    }
    peak[trial] = largest;
  }
  return {checksum(power), checksum(peak)};
}

/// Fourier transforms of four traces at once, one in each lane, two radix-2 stages to a pass.
class Transform {
 public:
  static constexpr long kLength = 2048, kLanes = 4;
  using Lanes = double __attribute__((vector_size(8 * kLanes)));
  struct Sample {
    Lanes re, im;
  };

  /// The sign is that of the exponent. Nothing is scaled.
  explicit Transform(int sign) {
    for (long k = 0; k < kLength; ++k) {
      reversed_[k] = reversed_[k / 2] / 2 + k % 2 * kLength / 2;
      cos_[k] = std::cos(2 * pi * k / kLength);
      sin_[k] = sign * std::sin(2 * pi * k / kLength);
    }
  }

  void run(auto input, Sample* out) const {
    for (long k = 0; k < kLength / 2; ++k) {
      const Sample a = input(k), b = input(k + kLength / 2);
      out[reversed_[k]] = {a.re + b.re, a.im + b.im};
      out[reversed_[k] + 1] = {a.re - b.re, a.im - b.im};
    }
    for (long span = 2; span < kLength; span *= 4) {
      const long turn = kLength / (4 * span);
      for (Sample* x = out; x < out + kLength; x += 4 * span) {
        for (long k = 0; k < span; ++k) {
          const auto load = [&](long m) { return Sample{x[k + m * span].re, x[k + m * span].im}; };
          Sample a = load(0), b = load(1), c = load(2), d = load(3);
          butterfly(a, b, 2 * k * turn);
          butterfly(c, d, 2 * k * turn);
          butterfly(a, c, k * turn);
          butterfly(b, d, (k + span) * turn);
          x[k] = a, x[k + span] = b, x[k + 2 * span] = c, x[k + 3 * span] = d;
        }
      }
    }
  }

 private:
  void butterfly(Sample& a, Sample& b, long k) const {
    const Lanes re = b.re * cos_[k] - b.im * sin_[k], im = b.re * sin_[k] + b.im * cos_[k];
    b = {a.re - re, a.im - im};
    a = {a.re + re, a.im + im};
  }

  int reversed_[kLength] = {};
  double cos_[kLength], sin_[kLength];
};

Numbers group_arrivals() {
  using Sample = Transform::Sample;
  const long n = param("n", 2048), steps = param("steps", 100);
  const long nt = Transform::kLength, lanes = Transform::kLanes, groups = (n + lanes - 1) / lanes;
  const Transform forward(-1), back(1);
  Field<Sample> spectrum(groups * nt);
#pragma omp parallel for
  for (long g = 0; g < groups; ++g) {
    const auto sample = [g](long t) {
      Sample x{};
      for (long l = 0; l < lanes; ++l) x.re[l] = noise((g * lanes + l) * nt + t) - 0.5;
      return x;
    };
    forward.run(sample, &spectrum[g * nt]);
  }
  double total = 0;
  for (long step = 0; step < steps; ++step) {
    const double centre = (50 + 2 * step) / 1000.0;
    const Field<double> window(nt, [=](long k) {
      const double f = double(k) / nt;
      return f > 0 && f < lesser(2 * centre, 0.5) ? 2 * std::exp(-25 * square(f / centre - 1)) / nt
                                                  : 0;
    });
#pragma omp parallel for reduction(+ : total)
    for (long g = 0; g < groups; ++g) {
      const Sample* row = &spectrum[g * nt];
      Sample signal[nt];
      back.run(
          [&](long k) {
            return Sample{row[k].re * window[k], row[k].im * window[k]};
          },
          signal);
      Transform::Lanes peak{}, when{};
      for (long t = 0; t < nt; ++t) {
        const auto power = signal[t].re * signal[t].re + signal[t].im * signal[t].im;
        when = power > peak ? double(t) : when;
        peak = power > peak ? power : peak;
      }
      for (long l = 0; l < lesser(lanes, n - g * lanes); ++l) {
        total += (std::sqrt(peak[l]) + when[l] / nt) * noise(-2 - g * lanes - l);
      }
    }
  }
  return {total};
}

/// The slope of Lagrange's polynomial j at the Gauss-Lobatto point k, of five.
double lobatto_slope(int k, int j) {
  const double point[] = {-1, -std::sqrt(3.0 / 7), 0, std::sqrt(3.0 / 7), 1};
  const double legendre[] = {1, -3.0 / 7, 0.375, -3.0 / 7, 1};
  if (k != j) return legendre[k] / legendre[j] / (point[k] - point[j]);
  return k == 0 ? -5 : k == 4 ? 5 : 0;
}

Numbers spectral_elements() {
  const long n = param("n", 200000), steps = param("steps", 2000), nodes = 4 * n + 1;
  const double dt = 0.05, weight[] = {0.1, 49.0 / 90, 32.0 / 45, 49.0 / 90, 0.1};
  double stiffness[5][5] = {};
  for (int i = 0; i < 5; ++i) {
    for (int j = 0; j < 5; ++j) {
      for (int k = 0; k < 5; ++k)
        stiffness[i][j] += weight[k] * lobatto_slope(k, i) * lobatto_slope(k, j);
    }
  }
  const Field<double> rigidity = noisy<double>(n), shift = noisy<double>(nodes), speed(nodes);
  const Field<double> dt_by_mass(
      nodes, [&](long k) { return dt / (k % 4 == 0 && k > 0 && k < 4 * n ? 0.2 : weight[k % 4]); });
#pragma omp parallel firstprivate(stiffness)
  {
    double *u = &shift[0], *v = &speed[0];
    const double* gain = &dt_by_mass[0];
    const auto [first, end] = own_range(n);
    const auto on_last_node = [&](long e) {
      return rigidity[e] * std::inner_product(u + 4 * e, u + 4 * e + 5, stiffness[4], 0.0);
    };
    for (long step = 0; step < steps; ++step) {
      double carried = first > 0 ? on_last_node(first - 1) : 0;
      for (long e = first; e < end; ++e) {
        using Four = double __attribute__((vector_size(32), aligned(8)));
        Four force{};
        for (int j = 0; j < 5; ++j) force += *reinterpret_cast<Four*>(stiffness[j]) * u[4 * e + j];
        force = force * rigidity[e] + Four{carried};
        carried = on_last_node(e);
        *reinterpret_cast<Four*>(v + 4 * e) -= force * *reinterpret_cast<const Four*>(gain + 4 * e);
      }
      if (end == n) v[4 * n] -= carried * gain[4 * n];
#pragma omp barrier
#pragma omp for simd
      for (long k = 0; k < nodes; ++k) u[k] += dt * v[k];
    }
  }
  return {checksum_of(nodes, [&](long k) { return shift[k]; }),
          checksum_of(nodes, [&](long k) { return square(speed[k]); })};
}

Numbers rock_facies() {
  const long n = param("n", 800), steps = param("steps", 60), nz = 4000;
  const auto gamma_ray = noisy<double>(n * nz);
  Field<int> facies(n * nz);
  double total = 0;
  for (long step = 0; step < steps; ++step) {
    const double change = 0.05 + 0.005 * step;
#pragma omp parallel for reduction(+ : total)
    for (long w = 0; w < n; ++w) {
      const double typical[] = {0.15, 0.4, 0.6, 0.85};
      std::uint8_t came_from[nz][4];
      double cost[4] = {}, least = 0;
      int best = 0;
      for (long z = 0; z < nz; ++z) {
        const double switched = least + change, x = gamma_ray[w * nz + z];
        for (int k = 0; k < 4; ++k) {
          came_from[z][k] = best + (cost[k] <= switched) * (k - best);
          cost[k] = lesser(cost[k], switched) + square(x - typical[k]);
        }
        least = lesser(lesser(cost[0], cost[1]), lesser(cost[2], cost[3]));
        best = (cost[0] > least) * (1 + (cost[1] > least) * (1 + (cost[2] > least)));
      }
      for (long z = nz - 1; z >= 0; --z) {
        facies[w * nz + z] = best;
        best = came_from[z][best];
      }
      total += checksum(&facies[w * nz], nz, w * nz);
    }
  }
  return {total};
}

}  // namespace

Twins model_twins() {
  return {
      {"groundwater", groundwater},
      {"group_arrivals", group_arrivals},
      {"keep_edges", keep_edges},
      {"ocean_drift", ocean_drift},
      {"response_spectra", response_spectra},
      {"rock_facies", rock_facies},
      {"site_response", site_response},
      {"spectral_elements", spectral_elements},
      {"spring_lattice", spring_lattice},
      {"tsunami", tsunami},
  };
}
