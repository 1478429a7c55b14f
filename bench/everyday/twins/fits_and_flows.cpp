// OpenMP twins of the programs in programs/projects that geophysics.cpp does not have.
#include <algorithm>
#include <cmath>
#include <numbers>

#include "solve.h"
#include "threads.h"

namespace {

using std::numbers::pi;

Numbers tide_constituents() {
  const long n = param("n", 3000000), steps = param("steps", 28);
  constexpr long kGauges = 200;
  struct Regression {
    Matrix<9> normal;
    Vector<9> right_side;
  };
  const Field<int> gauge(n,
                         [&](long r) { return int(200 * (r + 0.5) / n * square((r + 0.5) / n)); });
  const Field<Vector<9>> rows(n, [](long r) {
    constexpr double kPeriods[] = {12.4206, 12.0, 23.9345, 25.8193};
    Vector<9> row{1};
    for (int k = 0; k < 4; ++k) {
      const double angle = 2 * pi * (9000 * noise(2 * r)) / kPeriods[k];
      row[2 * k + 1] = std::cos(angle);
      row[2 * k + 2] = std::sin(angle);
    }
    return row;
  });
  const Field<double> level(n, [&](long r) {
    return 2 + (1 + 0.01 * gauge[r]) * rows[r][1] + 0.4 * rows[r][6] +
           3 * square(square(square(noise(2 * r + 1))));
  });
  const int threads = omp_get_max_threads();
  const Field<Regression> parts(threads * kGauges);
  const Field<Vector<9>> fit(kGauges);
  const auto surge = [&](long r) {
    double tide = 0;
    for (int k = 0; k < 9; ++k) tide += rows[r][k] * fit[gauge[r]][k];
    return level[r] - tide;
  };
  // The gauges that each thread's readings belong to.
  std::vector<std::pair<int, int>> reach(threads, {0, -1});
#pragma omp parallel
  for (long pass = 0; pass < steps; ++pass) {
    const int me = omp_get_thread_num();
    const auto [from, to] = own_range(n);
    if (pass == 0 && from < to) reach[me] = {gauge[from], gauge[to - 1]};
    for (long r = from; r < to;) {
      const int g = gauge[r];
      Regression sums{};
      for (; r < to && gauge[r] == g; ++r) {
        const double weight = pass == 0 ? 1 : 1 / (1 + 4 * square(surge(r)));
        const Vector<9>& row = rows[r];
#pragma GCC unroll 9
        for (int i = 0; i < 9; ++i) {
          const double weighted = weight * row[i];
          for (int j = i; j < 9; ++j) sums.normal[i][j] += weighted * row[j];
          sums.right_side[i] += weighted * level[r];
        }
      }
      parts[me * kGauges + g] = sums;
    }
#pragma omp barrier
#pragma omp for
    for (long g = 0; g < kGauges; ++g) {
      Regression all{};
      for (int t = 0; t < threads; ++t) {
        if (g < reach[t].first || g > reach[t].second) continue;
        for (int i = 0; i < 9; ++i) {
          for (int j = i; j < 9; ++j) all.normal[i][j] += parts[t * kGauges + g].normal[i][j];
          all.right_side[i] += parts[t * kGauges + g].right_side[i];
        }
      }
      for (int i = 0; i < 9; ++i) all.normal[i][i] += 0.01;
      fit[g] = solve_symmetric(all.normal, all.right_side);
    }
  }
  double squares = 0;
#pragma omp parallel for reduction(+ : squares)
  for (long r = 0; r < n; ++r) squares += square(surge(r));
  return {checksum_of(kGauges, [&](long g) { return std::hypot(fit[g][1], fit[g][2]); }),
          std::sqrt(squares)};
}

/// Of the symmetric matrix whose elements are xx, yy, zz, xy, xz and yz.
double largest_eigenvalue(const double* m) {
  const double mean = (m[0] + m[1] + m[2]) / 3, a = m[0] - mean, b = m[1] - mean, c = m[2] - mean;
  const double p =
      std::sqrt((a * a + b * b + c * c + 2 * (square(m[3]) + square(m[4]) + square(m[5]))) / 6);
  if (p == 0) return mean;
  const double determinant =
      a * b * c + 2 * m[3] * m[4] * m[5] - a * square(m[5]) - b * square(m[4]) - c * square(m[3]);
  return mean +
         2 * p * std::cos(std::acos(std::clamp(determinant / (2 * p * p * p), -1.0, 1.0)) / 3);
}

Numbers halo_shapes() {
  const long n = param("n", 8000000), steps = param("steps", 28);
  constexpr long kHaloes = 2000, kShells = 24;
  struct Particle {
    double x, y, z, mass;
  };
  const Field<double> centre(3 * kHaloes, [](long k) { return 100 * noise(k); });
  const Field<int> halo(
      n, [](long p) { return int(2000 * (noise(5 * p) * square(square(noise(5 * p))))); });
  const Field<Particle> particles(n, [&](long p) {
    const double* c = &centre[3 * halo[p]];
    return Particle{c[0] + 3 * (noise(5 * p + 2) - 0.45), c[1] + 2 * (noise(5 * p + 3) - 0.5),
                    c[2] + (noise(5 * p + 4) - 0.5), 0.5 + noise(5 * p + 1)};
  });
  const auto centred = [&](long p) {
    const double* c = &centre[3 * halo[p]];
    const Particle& at = particles[p];
    return Particle{at.x - c[0], at.y - c[1], at.z - c[2], at.mass};
  };
  const int threads = omp_get_max_threads();
  const Field<Vector<10>> parts(threads * kHaloes);
  const Field<double> major_axis(kHaloes);
#pragma omp parallel
  for (long step = 0; step < steps; ++step) {
    const double limit = square(2 - 1.2 * step / steps);
    Vector<10>* own = &parts[omp_get_thread_num() * kHaloes];
    std::fill_n(own, kHaloes, Vector<10>{});
#pragma omp for
    for (long p = 0; p < n; ++p) {
      const auto [x, y, z, mass] = centred(p);
      const double m = mass * (x * x + y * y + z * z < limit), mx = m * x, my = m * y, mz = m * z;
      const Vector<10> terms{m, mx, my, mz, mx * x, my * y, mz * z, mx * y, mx * z, my * z};
      for (int k = 0; k < 10; ++k) own[halo[p]][k] += terms[k];
    }
#pragma omp for
    for (long h = 0; h < kHaloes; ++h) {
      Vector<10> all{};
      for (int t = 0; t < threads; ++t) {
        for (int k = 0; k < 10; ++k) all[k] += parts[t * kHaloes + h][k];
      }
      const double scale = 1 / greater(all[0], 1.0);
      for (double& sum : all) sum *= scale;
      for (int k = 0; k < 3; ++k) centre[3 * h + k] += all[1 + k];
      major_axis[h] = std::sqrt(largest_eigenvalue(&all[4]));
    }
  }
  std::vector<double> shells(kHaloes * kShells);
  double* profile = shells.data();
#pragma omp parallel for reduction(+ : profile[:kHaloes * kShells])
  for (long p = 0; p < n; ++p) {
    const auto [x, y, z, mass] = centred(p);
    profile[halo[p] * kShells + lesser(int(8 * std::sqrt(x * x + y * y + z * z)), 23)] += mass;
  }
  return {checksum(&major_axis[0], kHaloes, 0), checksum(profile, kHaloes * kShells, 0)};
}

Numbers hydrothermal_cells() {
  const long n = param("n", 1200), steps = param("steps", 70), width = 2 * n, pitch = width + 2;
  const double h = 1.0 / n, lift = 300 * h / 2, to_speed = n / 2.0;
  const long cells = (n + 2) * pitch;
  const Field<double> heat_a(cells), heat_b(cells), stream_a(cells), stream_b(cells);
  const Field<double> ripple(width, [&](long j) { return std::cos(3 * pi * j * h); });
  const auto row = [&](const Field<double>& field, long i) { return &field[(i + 1) * pitch + 1]; };
#pragma omp parallel for
  for (long i = 0; i < n; ++i) {
    double* t = row(heat_a, i);
    const double bulge = 0.2 * std::sin(pi * i / (n - 1));
    for (long j = 0; j < width; ++j) {
      t[j] = double(i) / (n - 1) + bulge * ripple[j] + 0.01 * noise(width * i + j);
    }
    t[-1] = t[0], t[width] = t[width - 1];
    std::copy_n(t - 1, pitch, row(heat_b, i) - 1);
  }
  const Field<double>*heat = &heat_a, *next_heat = &heat_b;
  double time = 0, flux = 0;
  for (long step = 0; step < steps; ++step) {
    double fastest = 0, dt = 0;
#pragma omp parallel
    {
      for (int sweep = 0; sweep < 6; ++sweep) {
#pragma omp for
        for (long i = 0; i < n; ++i) {
          const double *s = row(sweep % 2 ? stream_b : stream_a, i), *t = row(*heat, i);
          double* out = row(sweep % 2 ? stream_a : stream_b, i);
#pragma omp simd
          for (long j = 0; j < width; ++j) {
            out[j] =
                (s[j - pitch] + s[j + pitch] + s[j - 1] + s[j + 1] + lift * (t[j + 1] - t[j - 1])) /
                4;
          }
        }
      }
#pragma omp for reduction(max : fastest)
      for (long i = 0; i < n; ++i) {
        const double* s = row(stream_a, i);
#pragma omp simd reduction(max : fastest)
        for (long j = 0; j < width; ++j) {
          fastest = greater(fastest,
                            std::abs(s[j - pitch] - s[j + pitch]) + std::abs(s[j + 1] - s[j - 1]));
        }
      }
      const double stable = 0.9 / (4 / (h * h) + fastest * to_speed / h);
      const double conduction = stable / (h * h), carriage = stable * to_speed / h;
      if (omp_get_thread_num() == 0) dt = stable;
#pragma omp for nowait
      for (long i = 1; i < n - 1; ++i) {
        const double *s = row(stream_a, i), *t = row(*heat, i);
        double* out = row(*next_heat, i);
#pragma omp simd
        for (long j = 0; j < width; ++j) {
          const double u = s[j - pitch] - s[j + pitch], w = s[j + 1] - s[j - 1];
          const double up = t[j - pitch], down = t[j + pitch], west = t[j - 1], east = t[j + 1];
          const double across = u > 0 ? t[j] - west : east - t[j];
          const double along = w > 0 ? t[j] - up : down - t[j];
          out[j] = t[j] + conduction * (up + down + west + east - 4 * t[j]) -
                   carriage * (u * across + w * along);
        }
        out[-1] = out[0], out[width] = out[width - 1];
      }
    }
    std::swap(heat, next_heat);
    double rise = 0;
#pragma omp simd reduction(+ : rise)
    for (long j = 0; j < width; ++j) rise += row(*heat, 1)[j] - row(*heat, 0)[j];
    time += dt;
    flux += dt * rise / width / h;
  }
  return {
      checksum_of(n * width, [&](long k) { return row(*heat, k / width)[k % width]; }),
      checksum_of(n * width, [&](long k) { return square(row(stream_a, k / width)[k % width]); }),
      flux / time};
}

Numbers ion_channel() {
  const long n = param("n", 6000000), steps = param("steps", 60);
  const Field<Vector<3>> emissions(n, [](long t) {
    const double current = int(3 * square(noise(-2 - t / 37))) + 2 * (noise(t) - 0.5);
    return Vector<3>{std::exp(-square(current)), std::exp(-square(current - 1)),
                     std::exp(-square(current - 2))};
  });
  // For each last state, a vector over the first states.
  using Column = double __attribute__((vector_size(32)));
  struct Stretch {
    Column to[3];
    double log_scale;
  };
  std::vector<Stretch> stretches(omp_get_max_threads());
  double opening = 0.2, closing = 0.2, best = -INFINITY;
  for (long trial = 0; trial < steps; ++trial) {
    const double a = opening * (0.7 + 0.6 * noise(2 * trial));
    const double b = closing * (0.7 + 0.6 * noise(2 * trial + 1));
#pragma omp parallel
    {
      Column shut{1, 0, 0}, half{0, 1, 0}, open{0, 0, 1};
      double log_scale = 0;
      const auto [from, to] = own_range(n);
      for (long t = from; t < to; ++t) {
        const Column x = shut * (1 - a) + half * b, y = shut * a + half * (1 - a - b) + open * b;
        open = (half * a + open * (1 - b)) * emissions[t][2];
        shut = x * emissions[t][0];
        half = y * emissions[t][1];
        const Column sums = shut + half + open;
        if (const double total = sums[0] + sums[1] + sums[2]; total < 1e-50) {
          shut /= total, half /= total, open /= total;
          log_scale += std::log(total);
        }
      }
      stretches[omp_get_thread_num()] = {{shut, half, open}, log_scale};
    }
    Vector<3> now{1, 0, 0};
    double score = 0;
    for (const Stretch& stretch : stretches) {
      Vector<3> next{};
      for (int j = 0; j < 3; ++j) {
        for (int i = 0; i < 3; ++i) next[j] += now[i] * stretch.to[j][i];
      }
      const double total = next[0] + next[1] + next[2];
      now = {next[0] / total, next[1] / total, next[2] / total};
      score += stretch.log_scale + std::log(total);
    }
    if (score > best) best = score, opening = a, closing = b;
  }
  return {best, opening, closing};
}

/// Stores `base` plus `dt` times the tendency of `u`, on a ring. `out` may be `base`.
void advance_wind(double* out, const double* base, const double* u, long places, double dt) {
  const auto tendency = [](double west, double here, double east) {
    return 0.5 * (east - 2 * here + west) - here * (east - west) / 2 + 0.05 * (1 - here);
  };
  out[0] = base[0] + dt * tendency(u[places - 1], u[0], u[1]);
#pragma omp simd
  for (long x = 1; x < places - 1; ++x) out[x] = base[x] + dt * tendency(u[x - 1], u[x], u[x + 1]);
  out[places - 1] = base[places - 1] + dt * tendency(u[places - 2], u[places - 1], u[0]);
}

Numbers ensemble_filter() {
  const long n = param("n", 25000), steps = param("steps", 80), places = 8 * n;
  constexpr long kMembers = 32;
  const Field<double> wind = noisy<double>(kMembers * places);
#pragma omp parallel
  {
    Array<double> halfway(places);
    for (long cycle = 0; cycle < steps; ++cycle) {
#pragma omp for
      for (long m = 0; m < kMembers; ++m) {
        double* u = &wind[m * places];
        for (int step = 0; step < 3; ++step) {
          advance_wind(halfway.data(), u, u, places, 0.05);
          advance_wind(u, u, halfway.data(), places, 0.1);
        }
      }
#pragma omp for
      for (long s = 0; s < n; ++s) {
        double average[8] = {}, gain[8] = {};
        for (long m = 0; m < kMembers; ++m) {
#pragma omp simd
          for (int x = 0; x < 8; ++x) average[x] += wind[m * places + 8 * s + x];
        }
        for (double& sum : average) sum /= kMembers;
        for (long m = 0; m < kMembers; ++m) {
          const double *u = &wind[m * places + 8 * s], anomaly = u[4] - average[4];
#pragma omp simd
          for (int x = 0; x < 8; ++x) gain[x] += (u[x] - average[x]) * anomaly;
        }
        const double scale = 1 / (gain[4] + 31 * 0.5), truth = 1 + noise(-2 - cycle * n - s);
        for (long m = 0; m < kMembers; ++m) {
          double* u = &wind[m * places + 8 * s];
          const double pull = scale * (truth + 2 * (noise((cycle * 32 + m) * n + s) - 0.5) - u[4]);
#pragma omp simd
          for (int x = 0; x < 8; ++x) u[x] += gain[x] * pull + 0.02 * (u[x] - average[x]);
        }
      }
    }
  }
  return {checksum_of(kMembers * places, [&](long k) { return wind[k]; })};
}

Numbers photon_transport() {
  const long n = param("n", 500000), steps = param("steps", 4);
  constexpr double kG = 0.7;
  double albedo[100], absorbed[100] = {}, reflected = 0;
  for (int d = 0; d < 100; ++d) albedo[d] = d < 10 ? 0.8 : d < 40 ? 0.97 : 0.9;
  for (long batch = 0; batch < steps; ++batch) {
#pragma omp parallel for reduction(+ : absorbed, reflected)
    for (long p = 0; p < n; ++p) {
      double depth = 0, heading = 1, weight = 1;
      for (long draw = 4096 * (batch * n + p); weight > 0.01; draw += 3) {
        depth -= 4 * heading * std::log(1 - noise(draw));
        if (depth < 0) reflected += weight;
        if (depth < 0 || depth >= 100) break;
        const int layer = int(depth);
        absorbed[layer] += weight * (1 - albedo[layer]);
        weight *= albedo[layer];
        const double ratio = (1 - kG * kG) / (1 - kG + 2 * kG * noise(draw + 1));
        const double turn = (1 + kG * kG - square(ratio)) / (2 * kG);
        const double sideways = std::sqrt(greater(0.0, (1 - square(heading)) * (1 - square(turn))));
        heading = heading * turn + sideways * std::cos(2 * pi * noise(draw + 2));
      }
    }
  }
  return {checksum(absorbed, 100, 0), reflected};
}

}  // namespace

Twins fit_and_flow_twins() {
  return {{"tide_constituents", tide_constituents},   {"halo_shapes", halo_shapes},
          {"hydrothermal_cells", hydrothermal_cells}, {"ion_channel", ion_channel},
          {"ensemble_filter", ensemble_filter},       {"photon_transport", photon_transport}};
}
