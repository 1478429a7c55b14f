// OpenMP twins of the geophysical half of programs/projects.
#include <algorithm>
#include <array>
#include <cmath>
#include <numbers>

#include "threads.h"

namespace {

using std::numbers::pi;

Numbers double_differences() {
  const long n = param("n", 20000), steps = param("steps", 7), count = 60 * n, unknowns = 4 * n;
  constexpr double kSpeed = 6, kDamping = 0.5;
  using Slopes = std::array<double, 4>;
  struct Pair {
    int first, second;
    double weight;
    Slopes first_slopes, second_slopes;
  };
  const Field<double> origin(unknowns, [](long k) { return 5 + 10 * noise(100 + k); });
  const Field<double> stations(80, [](long k) { return 100 * noise(k) - 50; });
  const Field<Pair> pairs(count, [&](long p) {
    const int first = int(n * (noise(4 * p) * square(noise(4 * p))));
    return Pair{first, int((first + 1 + pick(4 * p + 1, 30)) % n), 0, {}, {}};
  });
  const Field<int> station(count, [](long p) { return int(pick(4 * p + 2, 40)); });
  const Field<double> observed(count, [&](long p) {
    return origin[4 * pairs[p].first + 3] - origin[4 * pairs[p].second + 3] + noise(4 * p + 3) -
           0.5;
  });
  std::vector<double> scale(n, 1);
  double* links = scale.data();
#pragma omp parallel for reduction(+ : links[:n])
  for (long p = 0; p < count; ++p) ++links[pairs[p].first], ++links[pairs[p].second];

  const auto arrival = [&](long e, long s, Slopes& slopes) {
    const double x = origin[4 * e] - stations[2 * s], y = origin[4 * e + 1] - stations[2 * s + 1];
    const double z = origin[4 * e + 2], length = std::sqrt(x * x + y * y + z * z);
    const double factor = 1 / (kSpeed * length);
    slopes = {x * factor, y * factor, z * factor, 1};
    return origin[4 * e + 3] + length / kSpeed;
  };
  const int threads = omp_get_max_threads();
  const Field<double> parts(threads * unknowns), r(unknowns), d(unknowns), q(unknowns);
  // Multiplies the values `of_pair(p)` by the transpose. All threads call it.
  const auto spread = [&](const Field<double>& out, auto of_pair) {
    double* own = &parts[omp_get_thread_num() * unknowns];
    std::fill_n(own, unknowns, 0);
#pragma omp for
    for (long p = 0; p < count; ++p) {
      const double y = of_pair(p);
      const Pair pair = pairs[p];
      for (int k = 0; k < 4; ++k) own[4 * pair.first + k] += pair.first_slopes[k] * y;
      for (int k = 0; k < 4; ++k) own[4 * pair.second + k] -= pair.second_slopes[k] * y;
    }
    const auto [from, to] = own_range(unknowns);
    std::fill(&out[0] + from, &out[0] + to, 0);
    for (int t = 0; t < threads; ++t) {
      for (long k = from; k < to; ++k) out[k] += parts[t * unknowns + k];
    }
#pragma omp barrier
  };

  double misfit = 0;
  for (long step = 0; step < steps; ++step) {
    double rz = 0, rr = 0;
    misfit = 0;
#pragma omp parallel reduction(+ : misfit, rz, rr)
    {
      spread(r, [&](long p) {
        Pair& pair = pairs[p];
        const double residual =
            observed[p] - (arrival(pair.first, station[p], pair.first_slopes) -
                           arrival(pair.second, station[p], pair.second_slopes));
        misfit += square(residual);
        pair.weight = 1 / (1 + square(residual));
        return pair.weight * residual;
      });
#pragma omp for nowait
      for (long k = 0; k < unknowns; ++k) {
        d[k] = r[k] / scale[k / 4];
        rz += r[k] * d[k];
        rr += square(r[k]);
      }
    }
    for (const double enough = 1e-18 * rr; rr > enough;) {
      double curvature = 0, next = 0;
      rr = 0;
#pragma omp parallel
      {
        spread(q, [&](long p) {
          const Pair& pair = pairs[p];
          double y = 0;
          for (int k = 0; k < 4; ++k) {
            y += pair.first_slopes[k] * d[4 * pair.first + k] -
                 pair.second_slopes[k] * d[4 * pair.second + k];
          }
          return pair.weight * y;
        });
#pragma omp for simd reduction(+ : curvature)
        for (long k = 0; k < unknowns; ++k) {
          q[k] += kDamping * scale[k / 4] * d[k];
          curvature += d[k] * q[k];
        }
        const double alpha = rz / curvature;
#pragma omp for simd reduction(+ : next, rr)
        for (long k = 0; k < unknowns; ++k) {
          origin[k] += alpha * d[k];
          r[k] -= alpha * q[k];
          next += square(r[k]) / scale[k / 4];
          rr += square(r[k]);
        }
#pragma omp for nowait
        for (long k = 0; k < unknowns; ++k) d[k] = r[k] / scale[k / 4] + next / rz * d[k];
      }
      rz = next;
    }
  }
  return {checksum_of(unknowns, [&](long k) { return origin[k]; }), std::sqrt(misfit)};
}

/// Transforms eight real windows at once, as the real and imaginary parts of four vector lanes.
class WindowBatch {
 public:
  static constexpr int kSamples = 1024, kLanes = 4, kWindows = 2 * kLanes;

  WindowBatch() {
    for (int t = 0; t < kSamples; ++t) {
      taper_[t] = square(std::sin(pi * t / kSamples));
      cosine_[t] = std::cos(2 * pi * t / kSamples);
      sine_[t] = -std::sin(2 * pi * t / kSamples);
      reversed_[t] = t == 0 ? 0 : reversed_[t / 2] / 2 + t % 2 * kSamples / 2;
    }
  }

  void load(int window, const double* record) {
    double total = 0;
#pragma omp simd reduction(+ : total)
    for (int t = 0; t < kSamples; ++t) total += record[t];
    Lanes* part = window < kLanes ? re_ : im_;
    for (int t = 0; t < kSamples; ++t) {
      part[t][window % kLanes] = (record[t] - total / kSamples) * taper_[t];
    }
  }

  void transform() {
    for (int half = kSamples / 2; half >= 1; half /= 2) {
      const int stride = kSamples / 2 / half;
      for (int start = 0; start < kSamples; start += 2 * half) {
        for (int k = 0; k < half; ++k) {
          const int a = start + k, b = a + half;
          const Lanes x = re_[a] - re_[b], y = im_[a] - im_[b];
          re_[a] += re_[b];
          im_[a] += im_[b];
          re_[b] = x * cosine_[k * stride] - y * sine_[k * stride];
          im_[b] = x * sine_[k * stride] + y * cosine_[k * stride];
        }
      }
    }
    for (int k = 1; k < kSamples / 2; ++k) {
      const int a = reversed_[k], b = reversed_[kSamples - k];
      const Lanes x = re_[a] + re_[b], y = im_[a] - im_[b];
      const Lanes u = re_[a] - re_[b], v = im_[a] + im_[b];
      below_[0][k + 1] = below_[0][k] + (x * x + y * y) / 4;
      below_[1][k + 1] = below_[1][k] + (u * u + v * v) / 4;
    }
  }

  double octave_power(int window, int lowest) const {
    const Lanes* below = below_[window / kLanes];
    return (below[2 * lowest][window % kLanes] - below[lowest][window % kLanes]) / lowest;
  }

 private:
  using Lanes = double __attribute__((vector_size(8 * kLanes)));
  Lanes re_[kSamples + 2]{}, im_[kSamples + 2]{}, below_[2][kSamples / 2 + 1]{};
  double taper_[kSamples], cosine_[kSamples], sine_[kSamples];
  int reversed_[kSamples];
};

Numbers noise_spectra() {
  const long n = param("n", 30000), steps = param("steps", 32);
  constexpr int kSamples = WindowBatch::kSamples, kBands = 32, kCells = 50 * kBands * 80;
  int lowest[kBands];
  for (int b = 0; b < kBands; ++b) lowest[b] = int(2.1 * std::pow(1.165, b));
  const Field<int> station(n, [](long w) { return int(50 * square(noise(w))); });
  std::vector<int> tallies(kCells);
  int* counts = tallies.data();
#pragma omp parallel reduction(+ : counts[:kCells])
  {
    WindowBatch batch;
    double record[kSamples];
    for (long day = 0; day < steps; ++day) {
#pragma omp for
      for (long first = 0; first < n; first += WindowBatch::kWindows) {
        const int windows = lesser<long>(WindowBatch::kWindows, n - first);
        for (int w = 0; w < WindowBatch::kWindows; ++w) {
          const double gain = w < windows ? 1 + station[first + w] : 0;
          const long start = (day * n + first + w) * kSamples;
          for (int t = 0; t < kSamples; ++t) record[t] = gain * noise(start + t);
          batch.load(w, record);
        }
        batch.transform();
        for (int w = 0; w < windows; ++w) {
          for (int b = 0; b < kBands; ++b) {
            const double level = 10 * std::log10(batch.octave_power(w, lowest[b]));
            ++counts[(station[first + w] * kBands + b) * 80 + std::clamp(int(level + 10), 0, 79)];
          }
        }
      }
    }
  }
  return {checksum(counts, kCells, 0)};
}

Numbers coulomb_stress() {
  const long n = param("n", 1000), steps = param("steps", 16);
  constexpr int kPatches = 200, kBlock = 64;
  struct Patch {
    double x, y, z, moment, along_x, along_y;
  };
  const Field<Patch> patches(kPatches, [](long p) {
    const double strike = 0.5 + 0.4 * noise(4 * p);
    return Patch{20 + 0.3 * p,          30 + 0.2 * p + noise(4 * p + 1),
                 15 * noise(4 * p + 2), 1 / (0.01 + noise(4 * p + 3)),
                 std::cos(strike),      std::sin(strike)};
  });
  const Field<double> worst(n * n), east(n, [&](long j) { return 100.0 * j / n; });
  long blamed[kPatches] = {};
  for (long level = 0; level < steps; ++level) {
    const double depth = 20 * (level + 0.5) / steps;
#pragma omp parallel for reduction(+ : blamed)
    for (long i = 0; i < n; ++i) {
      for (long first = 0; first < n; first += kBlock) {
        const long width = lesser<long>(kBlock, n - first);
        double net[kBlock] = {}, gross[kBlock] = {}, largest[kBlock], culprit[kBlock] = {};
        std::fill_n(largest, kBlock, -INFINITY);
        for (int k = 0; k < kPatches; ++k) {
          const Patch p = patches[k];
          const double dy = 100.0 * i / n - p.y, rest = square(depth - p.z) + 1;
#pragma omp simd
          for (long j = 0; j < width; ++j) {
            const double dx = east[first + j] - p.x;
            const double along = dx * p.along_x + dy * p.along_y;
            const double across = dy * p.along_x - dx * p.along_y;
            const double inverse = 1 / (along * along + across * across + rest);
            const double lobe = along * across * inverse;
            const double stress =
                p.moment * (1 - 15 * lobe * lobe + 1.2 * lobe) * inverse * std::sqrt(inverse);
            net[j] += stress;
            gross[j] += std::abs(stress);
            culprit[j] = stress > largest[j] ? k : culprit[j];
            largest[j] = greater(stress, largest[j]);
          }
        }
        for (long j = 0; j < width; ++j) {
          worst[i * n + first + j] = greater(worst[i * n + first + j], net[j]);
          blamed[int(culprit[j])] += net[j] > 0.2 * gross[j];
        }
      }
    }
  }
  return {checksum_of(n * n, [&](long k) { return worst[k]; }), checksum(blamed, kPatches, 0)};
}

struct Crust {
  int layers;
  double rigidity[16], slowness_squared[16], thickness[16];

  double secular(double omega, double c) const {
    constexpr double kMantle = 4.6;
    const double horizontal = 1 / (c * c);
    double motion = 1, stress = 0;
    for (int l = 0; l < layers; ++l) {
      const double q = slowness_squared[l] - horizontal, nu = omega * std::sqrt(std::abs(q));
      const double phase = nu * thickness[l], impedance = rigidity[l] * nu;
      double even, odd;
      if (q > 0) {
        even = std::cos(phase), odd = std::sin(phase);
      } else {
        const double rising = std::exp(phase), falling = 1 / rising;
        even = (rising + falling) / 2, odd = (rising - falling) / 2;
      }
      const double next = motion * even + stress * odd / impedance;
      stress = stress * even + (q > 0 ? -motion : motion) * odd * impedance;
      motion = next;
    }
    return stress +
           3.3 * square(kMantle) * omega * std::sqrt(horizontal - 1 / square(kMantle)) * motion;
  }

  double phase_velocity(double period) const {
    const double omega = 2 * pi / period;
    double below = 2.4;
    while (below < 4.45 && secular(omega, below + 0.1) > 0) below += 0.1;
    double above = below + 0.1;
    for (int k = 0; k < 20; ++k) {
      const double middle = (below + above) / 2;
      (secular(omega, middle) > 0 ? below : above) = middle;
    }
    return (below + above) / 2;
  }
};

Numbers love_dispersion() {
  const long n = param("n", 6000), steps = param("steps", 6);
  const Field<double> velocity(20 * n), misfit(n);
  double best = INFINITY;
  for (long round = 0; round < steps; ++round) {
#pragma omp parallel for schedule(dynamic) reduction(min : best)
    for (long m = 0; m < n; ++m) {
      Crust crust;
      crust.layers = 2 + int(15 * std::pow(noise(round * n + m), 3));
      for (int l = 0; l < crust.layers; ++l) {
        const long draw = 2 * (16 * (round * n + m) + l);
        const double speed = 2.5 + 1.4 * l / crust.layers + 0.4 * noise(draw);
        crust.rigidity[l] = 2.7 * square(speed);
        crust.slowness_squared[l] = 1 / square(speed);
        crust.thickness[l] = (20 + 30 * noise(draw + 1)) / crust.layers;
      }
      double total = 0;
      for (int p = 0; p < 20; ++p) {
        velocity[20 * m + p] = crust.phase_velocity(5 + 2 * p);
        total += square(velocity[20 * m + p] - (3 + 0.06 * p));
      }
      misfit[m] = total;
      best = lesser(best, total);
    }
  }
  return {checksum(&velocity[0], 20 * n, 0), checksum(&misfit[0], n, 0), 1 + best};
}

struct Continuity {
  long packets = 0, faults = 0;
  double opens = 0, closes = 0, missing = 0, longest = 0;

  void append(double start, double end, double tolerance) {
    if (packets++ == 0) opens = closes = start;
    const double gap = start - closes, lost = gap * (gap > tolerance);
    faults += std::abs(gap) > tolerance;
    missing += lost;
    longest = greater(longest, lost);
    closes = end;
  }
};

Numbers telemetry_gaps() {
  const long n = param("n", 15000000), steps = param("steps", 22);
  constexpr long kChannels = 3000;
  const Field<int> channel(n, [](long p) { return int(3000 * square(square(noise(3 * p)))); });
  const Field<double> start(n, [](long p) { return 0.01 * p + 0.005 * noise(3 * p + 1); });
  const Field<double> length(n, [&](long p) { return 0.1 * (1 + channel[p]) * noise(3 * p + 2); });
  const int threads = omp_get_max_threads();
  const Field<Continuity> parts(threads * kChannels);
  const Field<double> faults(kChannels), outage(kChannels);
#pragma omp parallel
  for (long step = 0; step < steps; ++step) {
    const double tolerance = 0.5 + 20.0 * step / steps;
    Continuity* own = &parts[omp_get_thread_num() * kChannels];
    std::fill_n(own, kChannels, Continuity{});
#pragma omp for schedule(static)
    for (long p = 0; p < n; ++p) own[channel[p]].append(start[p], start[p] + length[p], tolerance);
#pragma omp for
    for (long c = 0; c < kChannels; ++c) {
      Continuity all;
      for (int t = 0; t < threads; ++t) {
        const Continuity& part = parts[t * kChannels + c];
        if (part.packets == 0) continue;
        all.append(part.opens, part.closes, tolerance);
        all.faults += part.faults;
        all.missing += part.missing;
        all.longest = greater(all.longest, part.longest);
      }
      faults[c] += all.faults;
      outage[c] += all.missing + all.longest;
    }
  }
  return {checksum(&faults[0], kChannels, 0), checksum(&outage[0], kChannels, 0)};
}

Numbers radar_coherence() {
  const long n = param("n", 2000), steps = param("steps", 110), pitch = n + 4;
  const Field<float> re(8 * n * n), im(8 * n * n), stack_re(n * n), stack_im(n * n);
#pragma omp parallel for
  for (long row = 0; row < 8 * n; ++row) {
    const double motion = 0.2 * (row / n) * (row % n) / n;
    for (long j = 0; j < n; ++j) {
      const long k = row * n + j;
      const double clutter = 4 * square(double(j) / n);
      re[k] = 1 + clutter * (noise(2 * k) - 0.5);
      im[k] = motion + clutter * (noise(2 * k + 1) - 0.5);
    }
  }
  double quality = 0;
#pragma omp parallel reduction(+ : quality)
  {
    // The last five rows of each of four products, and their sums down the columns.
    Array<float> ring(5 * 4 * n), columns(4 * pitch);
    const auto [from, to] = own_range(n);
    for (long pair = 0; pair < steps; ++pair) {
      const long early = pair % 5, late = early + 1 + pair % 3;
      for (long row = from - 2; row < to + 2; ++row) {
        float* newest = &ring[(row + 5) % 5 * 4 * n];
        if (row < 0 || row >= n) {
          std::fill_n(newest, 4 * n, 0);
        } else {
          const long a = (early * n + row) * n, b = (late * n + row) * n;
#pragma omp simd
          for (long j = 0; j < n; ++j) {
            const float ar = re[a + j], ai = im[a + j], br = re[b + j], bi = im[b + j];
            newest[j] = br * ar + bi * ai;
            newest[n + j] = bi * ar - br * ai;
            newest[2 * n + j] = ar * ar + ai * ai;
            newest[3 * n + j] = br * br + bi * bi;
          }
        }
        if (row < from + 2) continue;
        for (long k = 0; k < 4; ++k) {
          const float* x = &ring[k * n];
#pragma omp simd
          for (long j = 0; j < n; ++j) {
            columns[k * pitch + 2 + j] =
                x[j] + x[4 * n + j] + x[8 * n + j] + x[12 * n + j] + x[16 * n + j];
          }
        }
        const auto window = [x = columns.data()](long k) {
          return x[k] + x[k + 1] + x[k + 2] + x[k + 3] + x[k + 4];
        };
        float total = 0;
#pragma omp simd reduction(+ : total)
        for (long j = 0; j < n; ++j) {
          const float scale = 1 / std::sqrt(window(2 * pitch + j) * window(3 * pitch + j));
          const float x = window(j) * scale, y = window(pitch + j) * scale;
          const float coherence = std::sqrt(x * x + y * y);
          stack_re[(row - 2) * n + j] += coherence * x;
          stack_im[(row - 2) * n + j] += coherence * y;
          total += coherence;
        }
        quality += total;
      }
#pragma omp barrier
    }
  }
  return {checksum_of(n * n, [&](long k) { return stack_re[k]; }),
          checksum_of(n * n, [&](long k) { return stack_im[k]; }), quality / (n * n)};
}

}  // namespace

Twins geophysics_twins() {
  return {{"double_differences", double_differences}, {"noise_spectra", noise_spectra},
          {"coulomb_stress", coulomb_stress},         {"love_dispersion", love_dispersion},
          {"telemetry_gaps", telemetry_gaps},         {"radar_coherence", radar_coherence}};
}
