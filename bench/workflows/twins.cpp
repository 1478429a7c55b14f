// The twins of rays.tsl, eikonal_3d.tsl and gradient.tsl, with a source or a shot to each thread:
// twin PROGRAM NAME=VALUE...
#include <algorithm>
#include <cmath>
#include <cstdio>

#include "../everyday/twins/support.h"

namespace {

std::map<std::string, long> settings;
long setting(const char* name, long otherwise) {
  return settings.try_emplace(name, otherwise).first->second;
}

double place(long k, int axis) { return 2 + 26 * noise(2 * k + axis); }

/// `T` has a border of one cell.
double sweep(double* T, const double* slow, int n, double h, double sx, double sy) {
  const int m = n + 2;
  std::fill_n(T - m - 1, m * m, INFINITY);
  for (int i = 0; i < n; ++i) {
    for (int j = 0; j < n; ++j) {
      const double x = i * h - sx, y = j * h - sy, d = sqrt(x * x + y * y);
      if (d < 2 * h) T[i * m + j] = d * slow[i * n + j];
    }
  }
  for (double change = INFINITY; change > 1e-6;) {
    change = 0;
    for (int way = 0; way < 4; ++way) {
      for (int a = 0; a < n; ++a) {
        for (int b = 0; b < n; ++b) {
          const int i = way & 1 ? n - 1 - a : a, j = way & 2 ? n - 1 - b : b;
          double* p = T + i * m + j;
          const double x = std::min(p[-m], p[m]), y = std::min(p[-1], p[1]),
                       f = h * slow[i * n + j];
          const double t = fabs(x - y) < f ? (x + y + sqrt(2 * f * f - (x - y) * (x - y))) / 2
                                           : std::min(x, y) + f;
          if (t < *p) change = std::max(change, *p - t), *p = t;
        }
      }
    }
  }
  double total = 0;
  for (int i = 0; i < n; ++i) {
    for (int j = 0; j < n; ++j) total += T[i * m + j];
  }
  return total;
}

using Row = std::vector<std::pair<int, double>>;

Row trace(const double* T, int n, double h, double sx, double sy, double x, double y) {
  const int m = n + 2;
  Row steps, row;
  for (double left = hypot(x - sx, y - sy); left > 0;) {
    const int i = std::clamp(int(x / h), 0, n - 2), j = std::clamp(int(y / h), 0, n - 2),
              c = i * n + j;
    const double u = x / h - i, v = y / h - j, step = std::min(h / 2, left);
    const double* p = T + i * m + j;
    double gx = (p[m] - p[0]) * (1 - v) + (p[m + 1] - p[1]) * v;
    double gy = (p[1] - p[0]) * (1 - u) + (p[m + 1] - p[m]) * u;
    if (left < 3 * h) gx = x - sx, gy = y - sy;
    steps.insert(steps.end(), {{c, step * (1 - u) * (1 - v)},
                               {c + n, step * u * (1 - v)},
                               {c + 1, step * (1 - u) * v},
                               {c + n + 1, step * u * v}});
    const double g = sqrt(gx * gx + gy * gy);
    x -= step * gx / g, y -= step * gy / g;
    left = step < h / 2 ? 0 : sqrt((x - sx) * (x - sx) + (y - sy) * (y - sy));
  }
  std::sort(steps.begin(), steps.end());
  for (auto [c, w] : steps) {
    if (row.empty() || row.back().first != c) row.push_back({c, 0});
    row.back().second += w;
  }
  return row;
}

Numbers rays() {
  const long n = setting("n", 256), m = n + 2, shots = setting("shots", 128),
             seed = setting("seed", 1);
  const double h = 30.0 / (n - 1);
  Array<double> slow(n * n);
  double* tables = Allocator<double>().allocate(shots * m * m) + m + 1;
  double times = 0, entries = 0, length = 0;
  for (long pass = 0; pass < setting("solves", 5); ++pass) {
#pragma omp parallel for
    for (long c = 0; c < n * n; ++c)
      slow[c] = 1 + 0.2 * sin(c / n * h / 3 + pass) * cos(c % n * h / 4);
#pragma omp parallel for schedule(dynamic) reduction(+ : times)
    for (long s = 0; s < shots; ++s) {
      times +=
          sweep(tables + s * m * m, slow.data(), n, h, place(-seed - s, 0), place(-seed - s, 1));
    }
  }
  std::vector<Row> rows(120 * shots);
  for (long pass = 0; pass < setting("traces", 0); ++pass) {
#pragma omp parallel for schedule(dynamic, 16) reduction(+ : entries, length)
    for (long r = 0; r < 120 * shots; ++r) {
      const long s = r / 120, k = seed + pass * 120 * shots + r;
      rows[r] = trace(tables + s * m * m, n, h, place(-seed - s, 0), place(-seed - s, 1),
                      place(k, 0), place(k, 1));
      entries += rows[r].size();
      for (auto [c, w] : rows[r]) length += w;
    }
  }
  return {times, entries, length};
}

float godunov(float x, float y, float z, float f) {
  const float low = std::min(x, y), high = std::max(x, y);
  const float a = std::min(low, z), b = std::max(low, std::min(high, z)), c = std::max(high, z);
  float t = a + f;
  if (t > b) t = (a + b + std::sqrt(2 * (f * f) - (a - b) * (a - b))) / 2;
  if (t > c) {
    const float sum = a + b + c;
    t = (sum + std::sqrt(std::max(sum * sum - 3 * (a * a + b * b + c * c - f * f), 0.f))) / 3;
  }
  return t;
}

Numbers eikonal_3d() {
  const long n = setting("n", 100), m = n + 2, shots = setting("shots", 16),
             seed = setting("seed", 1);
  Array<float> slow(n * n * n);
#pragma omp parallel for
  for (long c = 0; c < n * n; ++c) {
    const double ripple = 0.3 * sin(c / n / 9.0) * cos(c % n / 7.0);
    for (long k = 0; k < n; ++k) slow[c * n + k] = 1 / (4 + 3.0 * k / n + ripple);
  }
  float* tables = Allocator<float>().allocate(shots * m * m * m);
  double total = 0;
#pragma omp parallel for schedule(dynamic) reduction(+ : total)
  for (long s = 0; s < shots; ++s) {
    std::fill_n(tables + s * m * m * m, m * m * m, INFINITY);
    float* T = tables + s * m * m * m + m * m + m + 1;
    T[(pick(seed + 2 * s, n) * m + pick(seed + 2 * s + 1, n)) * m] = 0;
    for (int way = 0; way < 16; ++way) {
      for (long a = 0; a < n; ++a) {
        for (long b = 0; b < n; ++b) {
          for (long c = 0; c < n; ++c) {
            const long i = way & 1 ? n - 1 - a : a, j = way & 2 ? n - 1 - b : b,
                       k = way & 4 ? n - 1 - c : c;
            float* p = T + (i * m + j) * m + k;
            const float t = godunov(std::min(p[-m * m], p[m * m]), std::min(p[-m], p[m]),
                                    std::min(p[-1], p[1]), slow[(i * n + j) * n + k]);
            if (t < *p) *p = t;
          }
        }
      }
    }
    for (long c = 0; c < n * n; ++c)
      total += checksum(T + (c / n * m + c % n) * m, n, (s * n * n + c) * n);
  }
  return {total};
}

using Field = std::vector<float>;

class Survey {
 public:
  Survey() {
#pragma omp parallel for
    for (int i = 0; i < nx_; ++i) {
      for (int k = 0; k < nz_; ++k) {
        c_[at(i, k)] = pow(speed(i, k) * kDt / kSpacing, 2);
        sponge_[at(i, k)] = exp(
            -pow(0.35 * std::max(kPad - std::min({i, nx_ - 1 - i, k, nz_ - 1 - k}), 0) / kPad, 2));
      }
    }
  }

  Numbers gradient() const {
    Field image(cells_);
    double misfit = 0, squares = 0;
#pragma omp parallel for schedule(dynamic) reduction(+ : misfit)
    for (int s = 0; s < shots_; ++s) {
      flush_subnormals();
      const Field own = shoot(s, misfit);
#pragma omp critical
      for (int p = 0; p < cells_; ++p) image[p] += own[p];
    }
    for (int i = 0; i < nx_; ++i) {
      for (int k = 0; k < nz_; ++k) squares += pow(2 / speed(i, k) * image[at(i, k)], 2);
    }
    return {misfit, sqrt(squares)};
  }

 private:
  static constexpr int kPad = 30, kDepth = 32, kStations = 200, kSpan = 50;
  static constexpr double kDt = 0.0025, kSpacing = 0.03;

  int at(int i, int k) const { return (i + 4) * m_ + k + 4; }
  float speed(int i, int k) const { return 1.5 + 2.5 * k / nz_ + 0.2 * sin(i / 30.0 + seed_); }
  double along(int k, int n) const { return kPad + (k + 0.5) / n * (nx_ - 2 * kPad - 1); }

  template <bool kKeep>
  void step(const float* __restrict u, float* __restrict b, const float* __restrict c,
            const float* __restrict d, float* __restrict laplacian) const {
    const int w = m_;
    for (int i = 0; i < nx_; ++i) {
      for (int p = at(i, 0), end = at(i, nz_); p < end; ++p) {
        auto ring = [&](int k) { return u[p + k * w] + u[p - k * w] + u[p + k] + u[p - k]; };
        const float l = -205.f / 36 * u[p] + 1.6f * ring(1) - .2f * ring(2) + 8.f / 315 * ring(3) -
                        1.f / 560 * ring(4);
        if (kKeep) laplacian[p] = l;
        b[p] = d[p] * (2 * u[p] - d[p] * b[p] + c[p] * l);
      }
    }
  }

  template <bool kKeep = false>
  void advance(Field& u, Field& before, float* laplacian = nullptr) const {
    step<kKeep>(u.data(), before.data(), c_.data(), sponge_.data(), laplacian);
    u.swap(before);
  }

  void fire(Field& u, int s, int t) const {
    const double x = along(s, shots_), f = x - int(x), a = pow(M_PI * (4 * t * kDt - 1.2), 2),
                 r = (1 - 2 * a) * exp(-a);
    u[at(x, kDepth)] += (1 - f) * r, u[at(x, kDepth) + m_] += f * r;
  }

  /// Returns the shot's image.
  Field shoot(int s, double& misfit) const {
    const long steps = segments_ * kSpan, cells = cells_;
    Field u(cells), before(cells), q(cells), later(cells), image(cells), traces(steps * kStations),
        history(kSpan * cells);
    std::vector<Field> kept;
    for (int t = 0; t < steps; ++t) {
      if (t % kSpan == 0) kept.push_back(u), kept.push_back(before);
      advance(u, before);
      fire(u, s, t);
      for (int r = 0; r < kStations; ++r) {
        const double x = along(r, kStations), f = x - int(x);
        const float observed = 0.01 * (noise(seed_ + (s * steps + t) * kStations + r) - 0.5);
        const float e = (1 - f) * u[at(x, kDepth)] + f * u[at(x, kDepth) + m_] - observed;
        traces[t * kStations + r] = e, misfit += 0.5 * e * e;
      }
    }
    for (int segment = segments_; segment--;) {
      u = kept[2 * segment], before = kept[2 * segment + 1];
      for (int k = 0; k < kSpan; ++k) {
        advance<true>(u, before, &history[k * cells]);
        fire(u, s, segment * kSpan + k);
      }
      for (int k = kSpan; k--;) {
        advance(q, later);
        for (int r = 0; r < kStations; ++r) {
          const double x = along(r, kStations), f = x - int(x),
                       e = traces[(segment * kSpan + k) * kStations + r];
          const int p = at(x, kDepth);
          q[p] += (1 - f) * e * c_[p], q[p + m_] += f * e * c_[p + m_];
        }
        for (long p = 0; p < cells; ++p) image[p] += q[p] * history[k * cells + p];
      }
    }
    return image;
  }

  const long seed_ = setting("seed", 1);
  const int nx_ = setting("nx", 461), nz_ = setting("nz", 161), m_ = nz_ + 8,
            cells_ = (nx_ + 8) * m_;
  const int shots_ = setting("shots", 16), segments_ = setting("segments", 30);
  Field c_ = Field(cells_), sponge_ = Field(cells_);
};

}  // namespace

int main(int count, char** words) {
  for (int k = 2; k < count; ++k) {
    const std::string word = words[k];
    settings[word.substr(0, word.find('='))] = std::stol(word.substr(word.find('=') + 1));
  }
  const Twins twins{
      {"rays", rays}, {"eikonal_3d", eikonal_3d}, {"gradient", [] { return Survey().gradient(); }}};
  for (double number : twins.at(words[1])()) std::printf("%.17g ", number);
  std::puts("");
}
