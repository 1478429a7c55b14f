// OpenMP twins of the seismological half of programs/studies.
#include <algorithm>
#include <cmath>
#include <numbers>

#include "solve.h"
#include "threads.h"

namespace {

Numbers aftershock_rates() {
  const long n = param("n", 1000000), steps = param("steps", 10);
  const Field<double> time(
      n, [](long e) { return 2 * noise(e) * (0.02 + 2 * square(noise(-1 - e / 500))); });
  const Field<double> x(n, [&](long e) { return noise(n + e); }),
      y(n, [&](long e) { return noise(2 * n + e); });
  const Field<double> productivity(n,
                                   [&](long e) { return 0.001 / std::sqrt(1 - noise(3 * n + e)); });
  for (long e = 1; e < n; ++e) time[e] += time[e - 1];
  double background = 1, likelihood = 0;
  for (long step = 0; step < steps; ++step) {
    const double c = 0.01 + 0.0001 * step;
    double share = 0;
#pragma omp parallel for schedule(dynamic, 64) reduction(+ : likelihood, share)
    for (long e = 0; e < n; ++e) {
      double rate = background;
      for (long j = e - 1; j >= 0 && time[e] - time[j] < 10; --j) {
        const double distance2 = square(x[e] - x[j]) + square(y[e] - y[j]);
        rate += productivity[j] / ((time[e] - time[j] + c) * (distance2 + 0.01));
      }
      likelihood += std::log(rate);
      share += background / rate;
    }
    background = share / time[n - 1];
  }
  return {likelihood, background};
}

Numbers template_matches() {
  constexpr long kChannels = 12, kWindow = 48, kBlock = 64;
  const long n = param("n", 2000000), steps = param("steps", 12), pitch = n + 400;
  const Field<float> record(kChannels * pitch, [&](long e) {
    return e % pitch < n ? noise(e / pitch * n + e % pitch) - 0.5 : 0;
  });
  const Field<float> scale(kChannels * pitch), stack(n + kBlock);
#pragma omp parallel
  for (long c = 0; c < kChannels; ++c) {
#pragma omp for simd
    for (long t = 0; t < n; ++t) {
      float energy = 1e-6f;
#pragma GCC unroll 48
      for (long k = 0; k < kWindow; ++k) energy += square(record[c * pitch + t + k]);
      scale[c * pitch + t] = 1 / std::sqrt(energy);
    }
  }
  long detections = 0;
  double peaks = 0;
  for (long step = 0; step < steps; ++step) {
    float shape[kChannels][kWindow], peak = -INFINITY;
    long start[kChannels];
    for (long c = 0; c < kChannels; ++c) {
      start[c] = c * pitch + pick(12 * step + c, 200);
      for (long k = 0; k < kWindow; ++k) shape[c][k] = noise(-1 - (12 * step + c) * 48 - k) - 0.5;
    }
#pragma omp parallel
    {
#pragma omp for
      for (long from = 0; from < n; from += kBlock) {
        float total[kBlock] = {};
        for (long c = 0; c < kChannels; ++c) {
          const float* x = &record[start[c] + from];
#pragma omp simd
          for (long t = 0; t < kBlock; ++t) {
            float sum = 0;
#pragma GCC unroll 48
            for (long k = 0; k < kWindow; ++k) sum += shape[c][k] * x[t + k];
            total[t] += sum * scale[start[c] + from + t];
          }
        }
        for (long t = 0; t < kBlock; ++t) stack[from + t] = total[t] / kChannels;
      }
#pragma omp for simd reduction(+ : detections) reduction(max : peak)
      for (long t = 1; t < n; ++t) {
        detections += (stack[t] > 0.15f) & (stack[t - 1] <= 0.15f);
        peak = greater(peak, stack[t]);
      }
    }
    peaks += greater(peak, stack[0]);
  }
  return {double(detections), peaks};
}

Numbers moment_tensors() {
  const long n = param("n", 4000000), steps = param("steps", 12), events = n / 200,
             threads = omp_get_max_threads();
  struct Sums {
    Matrix<6> normal;
    Vector<6> projected;
  };
  const Field<int> event(
      n, [&](long r) { return int(events * (square(noise(-1 - r)) * noise(-1 - r))); });
  const Field<double> green(6 * n, [](long e) { return noise(e / 6 * 7 + e % 6) - 0.5; });
  const Field<double> amplitude(
      n, [&](long r) { return green[6 * r + event[r] % 6] + noise(7 * r + 6) - 0.5; });
  const Field<Vector<6>> tensor(events);
  const Field<Sums> sums(threads * events);
  double weights = 0;
  for (long step = 0; step < steps; ++step) {
    weights = 0;
#pragma omp parallel
    {
      Sums* own = &sums[omp_get_thread_num() * events];
      std::fill_n(own, events, Sums{});
#pragma omp for reduction(+ : weights)
      for (long r = 0; r < n; ++r) {
        Vector<6> g;
        double misfit = amplitude[r];
        for (int a = 0; a < 6; ++a) g[a] = green[6 * r + a], misfit -= g[a] * tensor[event[r]][a];
        const double weight = 1 / (1 + square(misfit));
        Sums& s = own[event[r]];
        for (int a = 0; a < 6; ++a) {
          for (int b = a; b < 6; ++b) s.normal[a][b] += weight * g[a] * g[b];
          s.projected[a] += weight * g[a] * amplitude[r];
        }
        weights += weight;
      }
#pragma omp for
      for (long e = 0; e < events; ++e) {
        Sums all{};
        for (long t = 0; t < threads; ++t) {
          for (int a = 0; a < 6; ++a) {
            for (int b = 0; b < 6; ++b) all.normal[a][b] += sums[t * events + e].normal[a][b];
            all.projected[a] += sums[t * events + e].projected[a];
          }
        }
        for (int a = 0; a < 6; ++a) all.normal[a][a] += 0.1;
        tensor[e] = solve_symmetric(all.normal, all.projected);
      }
    }
  }
  double total = 0;
  for (long e = 0; e < events; ++e) {
    double squares = 0;
    for (double m : tensor[e]) squares += m * m;
    total += std::sqrt(squares) * noise(e);
  }
  return {total, weights};
}

constexpr long kSamples = 512, kLanes = 16;

/// Sixteen complex traces side by side, so that a transform's butterflies are vector operations.
struct alignas(64) Batch {
  float re[kSamples][kLanes], im[kSamples][kLanes];
};

class Transform {
 public:
  Transform() {
    for (long k = 0; k < kSamples; ++k) {
      cos_[k] = std::cos(2 * std::numbers::pi * k / kSamples);
      sin_[k] = -std::sin(2 * std::numbers::pi * k / kSamples);
      slot_[k] = k ? slot_[k / 2] / 2 + k % 2 * kSamples / 2 : 0;
    }
  }

  /// Where element k of the input belongs.
  long slot(long k) const { return slot_[k]; }

  void operator()(Batch& x) const {
    for (long half = 1; half < kSamples; half *= 2) {
      const long turn = kSamples / 2 / half;
      for (long from = 0; from < kSamples; from += 2 * half) {
        for (long k = 0; k < half; ++k) {
          const float c = cos_[k * turn], s = sin_[k * turn];
          const long a = from + k, b = a + half;
#pragma omp simd
          for (long l = 0; l < kLanes; ++l) {
            const float re = c * x.re[b][l] - s * x.im[b][l], im = c * x.im[b][l] + s * x.re[b][l];
            x.re[b][l] = x.re[a][l] - re, x.im[b][l] = x.im[a][l] - im;
            x.re[a][l] += re, x.im[a][l] += im;
          }
        }
      }
    }
  }

 private:
  float cos_[kSamples], sin_[kSamples];
  long slot_[kSamples];
};

/// Takes the spectra of vertical + i radial, and gives the conjugates of their ratios, ready to
/// transform.
void deconvolve(const Batch& both, const float* gauss, const Transform& transform, Batch& ratio) {
  float level[kLanes] = {};
  for (long k = 0; k <= kSamples / 2; ++k) {
    const long m = (kSamples - k) % kSamples;
#pragma omp simd
    for (long l = 0; l < kLanes; ++l)
      level[l] = greater(
          level[l], square(both.re[k][l] + both.re[m][l]) + square(both.im[k][l] - both.im[m][l]));
  }
  for (long k = 0; k <= kSamples / 2; ++k) {
    const long m = (kSamples - k) % kSamples, up = transform.slot(k), down = transform.slot(m);
#pragma omp simd
    for (long l = 0; l < kLanes; ++l) {
      const float z_re = both.re[k][l] + both.re[m][l], z_im = both.im[k][l] - both.im[m][l];
      const float r_re = both.im[k][l] + both.im[m][l], r_im = both.re[m][l] - both.re[k][l];
      const float factor = gauss[k] / greater(square(z_re) + square(z_im), 0.01f * level[l]);
      const float re = (r_re * z_re + r_im * z_im) * factor,
                  im = (r_im * z_re - r_re * z_im) * factor;
      ratio.re[up][l] = ratio.re[down][l] = re;
      ratio.im[up][l] = -im, ratio.im[down][l] = im;
    }
  }
}

Numbers receiver_functions() {
  const long n = param("n", 32000), steps = param("steps", 18);
  const Transform transform;
  float gauss[kSamples / 2 + 1];
  for (long k = 0; k <= kSamples / 2; ++k) gauss[k] = std::exp(-square(k / 100.0)) / kSamples;
  Array<double> stacked(36 * kSamples);
  double* stack = stacked.data();
#pragma omp parallel reduction(+ : stack[:36 * kSamples])
  for (long step = 0; step < steps; ++step) {
#pragma omp for
    for (long from = step * n; from < (step + 1) * n; from += kLanes) {
      Batch both, ratio;
      for (long t = 0; t < kSamples; ++t) {
        const long at = transform.slot(t), echo = transform.slot(t < 20 ? t : t - 20);
        const float strength = t < 20 ? 0 : 0.3f;
#pragma omp simd
        for (long l = 0; l < kLanes; ++l) both.re[at][l] = noise((from + l) * kSamples + t) - 0.5;
#pragma omp simd
        for (long l = 0; l < kLanes; ++l)
          both.im[at][l] = 0.6f * both.re[at][l] + strength * both.re[echo][l];
      }
      transform(both);
      deconvolve(both, gauss, transform, ratio);
      transform(ratio);
      for (long l = 0; l < lesser(kLanes, (step + 1) * n - from); ++l) {
        double* row = stack + long(36 * square(noise(-1 - from - l))) * kSamples;
        for (long t = 0; t < kSamples; ++t) row[t] += ratio.re[t][l];
      }
    }
  }
  return {checksum(stacked)};
}

Numbers hazard_curves() {
  constexpr long kRuptures = 2000;
  const long n = param("n", 100000), steps = param("steps", 2);
  const Field<Vector<4>> ruptures(kRuptures, [](long q) {
    return Vector<4>{noise(4 * q), noise(4 * q + 1), 0.1 + noise(4 * q + 2),
                     0.001 * noise(4 * q + 3)};
  });
  const Field<Vector<16>> curve(n);
  constexpr double kAmplification[] = {0.8, 1.0, 1.3, 1.7};
  for (long branch = 0; branch < steps; ++branch) {
    const double depth = 0.02 + 0.05 * noise(branch);
#pragma omp parallel for
    for (long s = 0; s < n; ++s) {
      const double x = noise(-1 - 3 * s), y = noise(-2 - 3 * s),
                   gain = kAmplification[pick(-3 - 3 * s, 4)];
      Vector<16> rates{};
      for (long q = 0; q < kRuptures; ++q) {
        const auto [east, north, strength, rate] = ruptures[q];
        const double distance2 = square(x - east) + square(y - north);
        if (distance2 >= 0.25 * 0.25) continue;
        const double inverse = (std::sqrt(distance2) + depth) / (gain * strength);
#pragma omp simd
        for (int k = 0; k < 16; ++k) {
          const double over = 0.5 * (k + 1) * inverse;
          rates[k] += rate / (1 + over * over * over);
        }
      }
      for (int k = 0; k < 16; ++k) curve[s][k] += rates[k] / steps;
    }
  }
  double third = 0, all = 0;
#pragma omp parallel for reduction(+ : third, all)
  for (long s = 0; s < n; ++s) {
    third += curve[s][2] * noise(s);
    for (double rate : curve[s]) all += rate;
  }
  return {third, all};
}

Matrix<3> times(const Matrix<3>& a, const Matrix<3>& b) {
  Matrix<3> c;
  for (int i = 0; i < 3; ++i) {
    for (int j = 0; j < 3; ++j) c[i][j] = a[i][0] * b[0][j] + a[i][1] * b[1][j] + a[i][2] * b[2][j];
  }
  return c;
}

Numbers drifting_stations() {
  constexpr long kDays = 365;
  constexpr Matrix<3> kF{{{1, 1, 0.5}, {0, 1, 1}, {0, 0, 0.9}}},
      kFt{{{1, 0, 0}, {1, 1, 0}, {0.5, 1, 0.9}}};
  const long n = param("n", 40000), steps = param("steps", 6);
  const Field<double> position(n * kDays, [](long e) {
    return noise(-1 - e) < 0.1
               ? NAN
               : 0.01 * (e % kDays) * noise(e / kDays) + noise(e) + noise(e % kDays);
  });
  const Field<double> velocity(n);
  Array<double> common(kDays);
  for (long pass = 0; pass < steps; ++pass) {
    double total[kDays] = {}, seen[kDays] = {};
#pragma omp parallel for reduction(+ : total, seen)
    for (long s = 0; s < n; ++s) {
      Vector<3> x{};
      Matrix<3> p{{{1, 0, 0}, {0, 1, 0}, {0, 0, 1}}};
      for (long d = 0; d < kDays; ++d) {
        x = {x[0] + x[1] + 0.5 * x[2], x[1] + x[2], 0.9 * x[2]};
        p = times(times(kF, p), kFt);
        p[2][2] += 1e-4;
        const double observed = position[s * kDays + d] - common[d], innovation = observed - x[0];
        if (std::isnan(innovation)) continue;
        const Vector<3> row = p[0];
        for (int i = 0; i < 3; ++i) {
          const double gain = row[i] / (row[0] + 0.1);
          x[i] += gain * innovation;
          for (int j = 0; j < 3; ++j) p[i][j] -= gain * row[j];
        }
        total[d] += observed - x[0];
        ++seen[d];
      }
      velocity[s] = x[1];
    }
    for (long d = 0; d < kDays; ++d) common[d] += total[d] / seen[d] / (2 + pass);
  }
  return {checksum_of(n, [&](long s) { return velocity[s]; }), checksum(common)};
}

}  // namespace

Twins earthquake_twins() {
  return {
      {"aftershock_rates", aftershock_rates},     {"drifting_stations", drifting_stations},
      {"hazard_curves", hazard_curves},           {"moment_tensors", moment_tensors},
      {"receiver_functions", receiver_functions}, {"template_matches", template_matches},
  };
}
