// The twins of programs/seismology.
#include <algorithm>
#include <array>
#include <cmath>
#include <complex>
#include <numbers>

#include "support.h"

namespace {

using Complex = std::complex<double>;

Numbers sta_lta() {
  const long traces = 6000, nt = 6000, brief = 20, lasting = 400;
  Array<double> x(traces * nt), energy(nt), trigger(traces, nt);
  for (long r = 0; r < traces; ++r) {
    const long onset = 1000 + pick(r, 4000);
    for (long t = 0; t < nt; ++t) x[r * nt + t] = (noise(r * nt + t) - 0.5) * (t > onset ? 4 : 1);
  }
  for (long r = 0; r < traces; ++r) {
    double total = 0;
    for (long t = 0; t < nt; ++t) energy[t] = total += x[r * nt + t] * x[r * nt + t];
    for (long t = lasting; t < nt; ++t) {
      if ((energy[t] - energy[t - brief]) / brief > 3 * ((energy[t] - energy[t - lasting]) / lasting)) {
        trigger[r] = t;
        break;
      }
    }
  }
  return {checksum(trigger)};
}

Numbers nmo_stack() {
  const long midpoints = 200, offsets = 48, nt = 1000, trials = 4;
  const double dt = 0.004;
  const Array<double> data = filled<double>(midpoints * offsets * nt);
  Array<double> stack(midpoints * nt);
  double total = 0;
  for (long trial = 0; trial < trials; ++trial) {
    for (long m = 0; m < midpoints; ++m) {
      double amplitude[nt] = {}, fold[nt] = {};
      for (long h = 0; h < offsets; ++h) {
        const double* trace = &data[(m * offsets + h) * nt];
        for (int t = 0; t < nt; ++t) {
          const double v = 1500 + 50 * trial + m + 0.8 * t, lag = 50 * h / (v * dt);
          const double s = std::sqrt(t * t + lag * lag);
          const int k = int(s);
          if (k < nt - 1 && s <= 1.5 * t) {
            amplitude[t] += trace[k] + (s - k) * (trace[k + 1] - trace[k]);
            fold[t] += 1;
          }
        }
      }
      for (long t = 0; t < nt; ++t) stack[m * nt + t] = amplitude[t] / std::max(fold[t], 1.0);
    }
    total += checksum(stack);
  }
  return {total};
}

Numbers beam_power() {
  const long stations = 40, nt = 4000, half = 35, window = nt - 400;
  const Array<double> x = filled<double>(stations * nt);
  Array<double> beam(window), power;
  for (long p = -half; p <= half; ++p) {
    for (long q = -half; q <= half; ++q) {
      std::ranges::fill(beam, 0);
      for (long s = 0; s < stations; ++s) {
        const long delay = std::lrint(p * (4 * noise(2 * s) - 2) + q * (4 * noise(2 * s + 1) - 2));
        const double* trace = &x[s * nt + 200 + delay];
        for (long t = 0; t < window; ++t) beam[t] += trace[t] - 0.5;
      }
      double total = 0;
#pragma omp simd reduction(+ : total)
      for (long t = 0; t < window; ++t) total += beam[t] * beam[t];
      power.push_back(total / window);
    }
  }
  return {checksum(power), double(std::ranges::max_element(power) - power.begin())};
}

/// A radix-2 transform of a fixed length, in place.
class Fourier {
 public:
  explicit Fourier(long n) : n_(n), reversed_(n), roots_(n) {
    for (long k = 1; k < n; ++k) reversed_[k] = reversed_[k / 2] / 2 + k % 2 * (n / 2);
    for (long half = 1; half < n; half *= 2) {
      for (long k = 0; k < half; ++k) roots_[half + k] = std::polar(1.0, -std::numbers::pi * k / half);
    }
  }

  void operator()(Complex* z) const {
    for (long k = 0; k < n_; ++k) {
      if (k < reversed_[k]) std::swap(z[k], z[reversed_[k]]);
    }
    for (long half = 1; half < n_; half *= 2) {
      for (Complex* block = z; block < z + n_; block += 2 * half) {
        for (long k = 0; k < half; ++k) {
          const Complex even = block[k], odd = block[half + k] * roots_[half + k];
          block[k] = even + odd;
          block[half + k] = even - odd;
        }
      }
    }
  }

 private:
  long n_;
  std::vector<long> reversed_;
  std::vector<Complex> roots_;
};

Numbers noise_correlation() {
  const long stations = 64, windows = 100, nt = 2048, nf = nt / 2 + 1;
  const Array<double> x = filled<double>(stations * windows * nt);
  const Fourier transform(nt);
  const auto whiten = [](Complex z) { return z / (std::sqrt(std::norm(z)) + 0.01); };
  Array<Complex> z(nt), first(windows * nf), cross(nf);
  Array<double> correlation(stations * nt);
  for (long s = 0; s < stations; ++s) {
    std::ranges::fill(cross, 0);
    for (long w = 0; w < windows; w += 2) {  // Two real windows share one complex transform.
      const double* pair = &x[(s * windows + w) * nt];
      for (long t = 0; t < nt; ++t) z[t] = {pair[t] - 0.5, pair[nt + t] - 0.5};
      transform(z.data());
      for (long k = 0; k < nf; ++k) {
        const Complex mirror = std::conj(z[(nt - k) % nt]);
        const Complex a = whiten(0.5 * (z[k] + mirror)), b = whiten(Complex(0, -0.5) * (z[k] - mirror));
        if (s == 0) first[w * nf + k] = std::conj(a), first[(w + 1) * nf + k] = std::conj(b);
        cross[k] += a * first[w * nf + k] + b * first[(w + 1) * nf + k];
      }
    }
    for (long k = 0; k < nt; ++k) z[k] = k < nf ? std::conj(cross[k]) : cross[nt - k];
    transform(z.data());
    for (long t = 0; t < nt; ++t) correlation[s * nt + t] = z[t].real() / nt;
  }
  return {checksum(correlation)};
}

Numbers aic_picker() {
  const long traces = 5000, nt = 2000;
  Array<double> x(traces * nt), before(nt), onset(traces);
  for (long r = 0; r < traces; ++r) {
    const long start = 300 + pick(r, 1400);
    for (long t = 0; t < nt; ++t) x[r * nt + t] = (noise(r * nt + t) - 0.5) * (t > start ? 3 : 1);
  }
  for (long r = 0; r < traces; ++r) {
    double total = 0, least = INFINITY;
    for (long t = 0; t < nt; ++t) {
      before[t] = total;
      total += x[r * nt + t] * x[r * nt + t];
    }
    for (long k = 10; k < nt - 10; ++k) {
      const double aic = k * std::log(before[k] / k) + (nt - k) * std::log((total - before[k]) / (nt - k));
      if (aic < least) least = aic, onset[r] = k;
    }
  }
  return {checksum(onset)};
}

Numbers eikonal_times() {
  const long n = 600;
  Plane<double> time(n, n), next(n, n), slowness(n, n);
  for (long i = -1; i <= n; ++i) {
    for (long j = -1; j <= n; ++j) time[i][j] = next[i][j] = 1e9;
  }
  for (long i = 0; i < n; ++i) {
    for (long j = 0; j < n; ++j) slowness[i][j] = 1 / (2 + 0.002 * i + 0.2 * noise(i * n + j));
  }
  time[n / 2][n / 2] = 0;
  for (double change = INFINITY; change > 1e-9; std::swap(time, next)) {
    change = 0;
    for (long i = 0; i < n; ++i) {
      const double *above = time[i - 1], *row = time[i], *below = time[i + 1], *slow = slowness[i];
      double* out = next[i];
#pragma omp simd reduction(max : change)
      for (long j = 0; j < n; ++j) {
        const double up = above[j], down = below[j], left = row[j - 1], right = row[j + 1], old = row[j];
        const double a = up < down ? up : down, b = left < right ? left : right, s = slow[j];
        const double upwind =
            std::abs(a - b) >= s ? (a < b ? a : b) + s : (a + b + std::sqrt(2 * s * s - (a - b) * (a - b))) / 2;
        const double best = upwind < old ? upwind : old;
        out[j] = best;
        change = old - best > change ? old - best : change;
      }
    }
  }
  return {time.checksum()};
}

Numbers locate_events() {
  const long events = 1000, stations = 24, nodes = 40 * 40 * 20;
  const auto travel = [](long s, double x, double y, double z) {
    const double dx = x - 40 * noise(2 * s), dy = y - 40 * noise(2 * s + 1);
    return std::sqrt(dx * dx + dy * dy + z * z) / 6;
  };
  Array<double> table(nodes * stations), best(events);
  for (long c = 0; c < nodes; ++c) {
    for (long s = 0; s < stations; ++s) table[c * stations + s] = travel(s, c / 800, c / 20 % 40, c % 20);
  }
  for (long e = 0; e < events; ++e) {
    double arrival[stations], least = INFINITY;
    for (long s = 0; s < stations; ++s) {
      arrival[s] = noise(-e) + travel(s, 40 * noise(100 + 3 * e), 40 * noise(101 + 3 * e), 20 * noise(102 + 3 * e));
    }
    for (long c = 0; c < nodes; ++c) {
      double total = 0, squares = 0;
#pragma omp simd reduction(+ : total, squares)
      for (long s = 0; s < stations; ++s) {
        const double residual = arrival[s] - table[c * stations + s];
        total += residual;
        squares += residual * residual;
      }
      const double misfit = stations * squares - total * total;
      if (misfit < least) least = misfit, best[e] = c;
    }
  }
  return {checksum(best)};
}

Numbers polarization() {
  const long nt = 1000000, half = 10;
  Array<double> motion = filled<double>(3 * nt), incidence(nt);
  for (double& component : motion) component -= 0.5;
  for (long t = 0; t < nt; ++t) {
    double c[3][3] = {}, v[3] = {1, 1, 1};
    for (long d = -half; d <= half; ++d) {
      const double* u = &motion[3 * std::clamp(t + d, 0L, nt - 1)];
      for (int i = 0; i < 3; ++i) {
        for (int j = 0; j < 3; ++j) c[i][j] += u[i] * u[j];
      }
    }
    for (int step = 0; step < 8; ++step) {
      double w[3];
      for (int i = 0; i < 3; ++i) w[i] = c[i][0] * v[0] + c[i][1] * v[1] + c[i][2] * v[2];
      const double length = std::sqrt(w[0] * w[0] + w[1] * w[1] + w[2] * w[2]);
      for (int i = 0; i < 3; ++i) v[i] = w[i] / length;
    }
    incidence[t] = std::acos(std::abs(v[2]));
  }
  return {checksum(incidence)};
}

Numbers despike() {
  const long traces = 1000, nt = 2000, passes = 2;
  Array<double> x = filled<double>(traces * nt), padded(nt + 6);
  for (long pass = 0; pass < passes; ++pass) {
    for (long r = 0; r < traces; ++r) {
      double* trace = &x[r * nt];
      for (long t = -3; t < nt + 3; ++t) padded[t + 3] = trace[std::clamp(t, 0L, nt - 1)];
      for (long t = 0; t < nt; ++t) {
        std::array<double, 7> window;
        std::copy_n(&padded[t], 7, window.begin());
        std::ranges::nth_element(window, window.begin() + 3);
        if (std::abs(trace[t] - window[3]) > 0.3) trace[t] = window[3];
      }
    }
  }
  return {checksum(x)};
}

Numbers spiking_deconvolution() {
  const long traces = 8000, nt = 1500, order = 32;
  const Array<double> x = filled<double>(traces * nt);
  Array<double> y(traces * nt);
  for (long trace = 0; trace < traces; ++trace) {
    const double* in = &x[trace * nt];
    std::array<double, order> r, a = {1};
    for (long k = 0; k < order; ++k) {
      double total = 0;
#pragma omp simd reduction(+ : total)
      for (long t = k; t < nt; ++t) total += in[t] * in[t - k];
      r[k] = total;
    }
    double error = 1.001 * r[0];
    for (long m = 1; m < order; ++m) {
      double overlap = 0;
      for (long j = 0; j < m; ++j) overlap += a[j] * r[m - j];
      const double reflection = -overlap / error;
      const auto old = a;
      for (long j = 1; j <= m; ++j) a[j] = old[j] + reflection * old[m - j];
      error *= 1 - reflection * reflection;
    }
    for (long k = 0; k < order; ++k) {
      for (long t = k; t < nt; ++t) y[trace * nt + t] += a[k] * in[t - k];
    }
  }
  return {checksum(y)};
}

}  // namespace

Twins seismology_twins() {
  return {
      {"aic_picker", aic_picker},
      {"beam_power", beam_power},
      {"despike", despike},
      {"eikonal_times", eikonal_times},
      {"locate_events", locate_events},
      {"nmo_stack", nmo_stack},
      {"noise_correlation", noise_correlation},
      {"polarization", polarization},
      {"spiking_deconvolution", spiking_deconvolution},
      {"sta_lta", sta_lta},
  };
}
