// The twins of programs/fields.
#include <algorithm>
#include <cmath>
#include <complex>

#include "support.h"

namespace {

Numbers red_black() {
  const long n = 700, sweeps = 300;
  Plane<double> u(n, n), f(n, n);
  f.fill();
  for (long half = 0; half < 2 * sweeps; ++half) {
    for (long i = 0; i < n; ++i) {
      const double *above = u[i - 1], *below = u[i + 1], *source = f[i];
      double* row = u[i];
#pragma omp simd
      for (long j = (i + half) % 2; j < n; j += 2)
        row[j] += 1.5 * ((below[j] + above[j] + row[j + 1] + row[j - 1] + source[j]) / 4 - row[j]);
    }
  }
  return {u.checksum()};
}

Numbers life() {
  const long n = 1000, steps = 1000;
  Plane<int> alive(n, n + 2), next(n, n + 2);  // Column 0 and column n + 1 repeat the far edges.
  for (long k = 0; k < n * n; ++k) alive[k / n][k % n + 1] = noise(k) < 0.3;
  for (long step = 0; step < steps; ++step) {
    for (long i = 0; i < n; ++i) alive[i][0] = alive[i][n], alive[i][n + 1] = alive[i][1];
    for (long i = 0; i < n; ++i) {
      const int *a = alive[(i + n - 1) % n], *b = alive[i], *c = alive[(i + 1) % n];
      int* out = next[i];
#pragma omp simd
      for (long j = 1; j <= n; ++j) {
        const int around = a[j - 1] + a[j] + a[j + 1] + b[j - 1] + b[j + 1] + c[j - 1] + c[j] + c[j + 1];
        out[j] = (around == 3) | ((around == 2) & (b[j] == 1));
      }
    }
    std::swap(alive, next);
  }
  double total = 0;
  for (long i = 0; i < n; ++i) total += checksum(alive[i] + 1, n, i * n);
  return {total};
}

Numbers shortest_paths() {
  const long n = 1000;
  Array<double> d = filled<double>(n * n);
  for (long i = 0; i < n; ++i) d[i * n + i] = 0;
  for (long k = 0; k < n; ++k) {
    for (long i = 0; i < n; ++i) {
      const double to_k = d[i * n + k];
#pragma omp simd
      for (long j = 0; j < n; ++j) {
        const double through = to_k + d[k * n + j];
        d[i * n + j] = through < d[i * n + j] ? through : d[i * n + j];
      }
    }
  }
  return {checksum(d)};
}

Numbers elimination() {
  const long n = 1400;
  Array<double> a = filled<double>(n * n);
  for (long i = 0; i < n; ++i) a[i * n + i] += n;
  for (long k = 0; k < n; ++k) {
    for (long i = k + 1; i < n; ++i) {
      const double factor = a[i * n + k] /= a[k * n + k];
#pragma omp simd
      for (long j = k + 1; j < n; ++j) a[i * n + j] -= factor * a[k * n + j];
    }
  }
  return {checksum(a)};
}

Numbers symmetrise() {
  const long n = 2000, passes = 30;
  Array<double> c = filled<double>(n * n), next(n * n);
  for (long pass = 0; pass < passes; ++pass) {
    for (long i = 0; i < n; ++i) {
      for (long j = 0; j < n; ++j) next[i * n + j] = (c[i * n + j] + c[j * n + i]) / 2 + 0.001 * i;
    }
    std::swap(c, next);
  }
  return {checksum(c)};
}

Numbers three_components() {
  const long nt = 100000, passes = 1000;
  Array<double> x(3 * nt + 3), y(3 * nt);
  fill(&x[3], 3 * nt, 0);
  const double gain[] = {noise(0), noise(1), noise(2)};
  for (long pass = 0; pass < passes; ++pass) {
    for (long t = 0; t < nt; ++t) {
      for (long c = 0; c < 3; ++c) y[3 * t + c] = 0.9 * y[3 * t + c] + gain[c] * (x[3 * t + c + 3] - x[3 * t + c]);
    }
  }
  return {checksum(y)};
}

Numbers escape_times() {
  const long n = 1000, most = 200;
  Array<long> steps(n * n);
  for (long k = 0; k < n * n; ++k) {
    const double a = 3.0 * (k % n) / n - 2, b = 3.0 * (k / n) / n - 1.5;
    long count = 0;
    for (double x = 0, y = 0; count < most && x * x + y * y <= 4; ++count) {
      const double next = x * x - y * y + a;
      y = 2 * x * y + b;
      x = next;
    }
    steps[k] = count;
  }
  return {checksum(steps)};
}

Numbers coastal_diffusion() {
  const long n = 600, steps = 800;
  Plane<int> water(n, n);
  Plane<double> heat(n, n), next(n, n);
  for (long k = 0; k < n * n; ++k) water[k / n][k % n] = noise(k / n / 8 * n + k % n / 8) < 0.8;
  heat.fill();
  for (long step = 0; step < steps; ++step) {
    for (long i = 0; i < n; ++i) {
      const int *w = water[i], *w_above = water[i - 1], *w_below = water[i + 1];
      const double *h = heat[i], *above = heat[i - 1], *below = heat[i + 1];
      double* out = next[i];
#pragma omp simd
      for (long j = 0; j < n; ++j) {
        const auto flow = [here = h[j]](int is_water, double there) { return is_water ? there - here : 0; };
        const double change = flow(w_below[j], below[j]) + flow(w_above[j], above[j]) + flow(w[j + 1], h[j + 1]) +
                              flow(w[j - 1], h[j - 1]);
        out[j] = w[j] ? h[j] + 0.2 * change : h[j];
      }
    }
    std::swap(heat, next);
  }
  return {heat.checksum()};
}

Numbers sponge_wave() {
  const long n = 120, steps = 200, row = n + 8, plane = row * (n + 1);
  Array<double> u(plane * (n + 2)), fade(n), speed(n);
  for (long i = 0; i < n; ++i) {
    fade[i] = 1 - 0.001 * std::pow(std::max(0L, 10 - std::min(i, n - 1 - i)), 2);
    speed[i] = 0.1 + 0.001 * i;
  }
  const auto start = [&](long r) { return (r / n + 1) * plane + r % n * row; };
  for (long r = 0; r < n * n; ++r) fill(&u[start(r)], n, r * n);
  Array<double> old = u;
  for (long step = 0; step < steps; ++step) {
    for (long r = 0; r < n * n; ++r) {
      const double *p = &u[start(r)], across = fade[r / n] * fade[r % n];
      double* q = &old[start(r)];
#pragma omp simd
      for (long k = 0; k < n; ++k) {
        const double laplacian = p[k + plane] + p[k - plane] + p[k + row] + p[k - row] + p[k + 1] + p[k - 1] - 6 * p[k];
        q[k] = (2 * p[k] - q[k] + speed[k] * laplacian) * across * fade[k];
      }
    }
    std::swap(u, old);
  }
  double total = 0;
  for (long r = 0; r < n * n; ++r) total += checksum(&u[start(r)], n, r * n);
  return {total};
}

Numbers limited_fluxes() {
  const long n = 100000, steps = 2000;
  Array<double> u(n + 2), flux(n + 1);
  fill(&u[1], n, 0);
  for (long step = 0; step < steps; ++step) {
    u[0] = u[n], u[n + 1] = u[1];
#pragma omp simd
    for (long i = 1; i <= n; ++i) {
      const double a = u[i] - u[i - 1], b = u[i + 1] - u[i];
      const double edge = u[i] + (a * b <= 0 ? 0 : std::abs(a) < std::abs(b) ? a : b) / 2;
      flux[i] = edge * edge / 2;
    }
    flux[0] = flux[n];
#pragma omp simd
    for (long i = 1; i <= n; ++i) u[i] -= 0.3 * (flux[i] - flux[i - 1]);
  }
  return {checksum(&u[1], n, 0)};
}

Numbers phase_shift() {
  const long frequencies = 256, numbers = 512, depths = 60;
  auto field = filled<std::complex<double>>(frequencies * numbers);
  Array<double> image(depths);
  for (long z = 0; z < depths; ++z) {
    for (long w = 0; w < frequencies; ++w) {
      for (long k = 0; k < numbers; ++k) {
        const double kz2 = std::pow(0.01 * w / (1 + 0.01 * z), 2) - std::pow(0.002 * (k + 0.37), 2);
        image[z] += (field[w * numbers + k] *= kz2 > 0 ? std::polar(1.0, std::sqrt(kz2)) : 0.5).real();
      }
    }
  }
  return {checksum(image)};
}

Numbers rotate_image() {
  const long n = 600, turns = 100;
  Plane<double> p(n, n, 40), next(n, n, 40);  // No point moves further than that.
  p.fill();
  for (long turn = 0; turn < turns; ++turn) {
    for (long i = 0; i < n; ++i) {
      for (long j = 0; j < n; ++j) {
        const double x = 0.999 * i - 0.04 * j + 12, y = 0.04 * i + 0.999 * j - 12;
        const long a = std::floor(x), b = std::floor(y);
        const auto along = [&](const double* row) { return row[b] + (y - b) * (row[b + 1] - row[b]); };
        const double upper = along(p[a]), lower = along(p[a + 1]);
        next[i][j] = upper + (x - a) * (lower - upper);
      }
    }
    std::swap(p, next);
  }
  return {p.checksum()};
}

}  // namespace

Twins field_twins() {
  return {
      {"coastal_diffusion", coastal_diffusion},
      {"elimination", elimination},
      {"escape_times", escape_times},
      {"life", life},
      {"limited_fluxes", limited_fluxes},
      {"phase_shift", phase_shift},
      {"red_black", red_black},
      {"rotate_image", rotate_image},
      {"shortest_paths", shortest_paths},
      {"sponge_wave", sponge_wave},
      {"symmetrise", symmetrise},
      {"three_components", three_components},
  };
}
