// OpenMP twins of the half of programs/studies that comes from other sciences.
#include <algorithm>
#include <cmath>
#include <numbers>
#include <parallel/algorithm>
#include <utility>

#include "solve.h"
#include "threads.h"

namespace {

Numbers read_errors() {
  constexpr long kPlaces = 100, kStarts = 92, kWords = 1 << 18;
  const long n = param("n", 400000), steps = param("steps", 6), threads = omp_get_max_threads();
  const Field<int> genome(50100, [](long p) { return pick(p, 4); });
  const Field<int> word(n * kStarts), own_counts(threads * kWords), counts(kWords);
  double total = 0;
  for (long batch = 0; batch < steps; ++batch) {
    const long enough = 1 + (batch + 1) * n / 5000;
#pragma omp parallel
    {
      int* own = &own_counts[omp_get_thread_num() * kWords];
#pragma omp for
      for (long r = 0; r < n; ++r) {
        const long read = batch * n + r;
        const int* truth = &genome[long(50000 * (square(noise(-1 - read)) * noise(-1 - read)))];
        int base[kPlaces], code = 0;
        for (long p = 0; p < kPlaces; ++p)
          base[p] = (truth[p] + (noise(100 * read + p) < 0.02)) & 3;
        for (long p = 0; p < kPlaces; ++p) {
          code = code >> 2 | base[p] << 16;
          if (p >= 8) ++own[word[r * kStarts + p - 8] = code];
        }
      }
#pragma omp for
      for (long from = 0; from < kWords; from += 1024) {
        std::fill_n(&counts[from], 1024, 0);
        for (long t = 0; t < threads; ++t) {
          for (long w = from; w < from + 1024; ++w) counts[w] += own_counts[t * kWords + w];
        }
      }
#pragma omp for reduction(+ : total)
      for (long r = 0; r < n; ++r) {
        int tail = 0, best = 0;
        for (long p = 0; p < kStarts; ++p) {
          tail = (tail + 1) * (counts[word[r * kStarts + p]] > enough);
          best = greater(best, tail);
        }
        total += best * noise(-2 - r);
      }
    }
  }
  return {total, checksum_of(kWords, [&](long w) { return counts[w]; })};
}

Numbers contact_epidemic() {
  constexpr long kContacts = 12, kDistricts = 100;
  const long n = param("n", 1000000), steps = param("steps", 40);
  const Field<int> other(n * kContacts, [&](long e) { return int(n * square(noise(e))); });
  const Field<double> contact(n * kContacts, [](long e) { return 0.02 + 0.02 * noise(-1 - e); });
  const Field<int> district(n, [&](long i) { return int(100 * square(double(i) / n)); }),
      worst_day(n);
  const Field<double> even(n, [](long i) { return noise(-1 - i) < 0.01 ? 0.5 : 0; }), odd(n);
  const Field<double> susceptible(n, [&](long i) { return 1 - even[i]; }),
      worst(n, [](long) { return -INFINITY; });
  double people[kDistricts] = {}, ill[kDistricts] = {};
#pragma omp parallel for reduction(+ : people, ill)
  for (long i = 0; i < n; ++i) ++people[district[i]], ill[district[i]] += even[i];
  for (long day = 0; day < steps; ++day) {
    const Field<double>&infected = day % 2 ? odd : even, &next = day % 2 ? even : odd;
    double caution[kDistricts];
    for (long d = 0; d < kDistricts; ++d)
      caution[d] = 1 / (1 + 20 * ill[d] / people[d]), ill[d] = 0;
#pragma omp parallel for reduction(+ : ill)
    for (long i = 0; i < n; ++i) {
      double force = 0;
      for (long e = i * kContacts; e < (i + 1) * kContacts; ++e)
        force += contact[e] * infected[other[e]];
      const double cases = susceptible[i] * force * caution[district[i]];
      susceptible[i] += 0.005 * (1 - susceptible[i] - infected[i]) - cases;
      next[i] = infected[i] + (cases - 0.1 * infected[i]);
      ill[district[i]] += next[i];
      if (next[i] > worst[i]) worst[i] = next[i], worst_day[i] = day;
    }
  }
  long days = 0;
  for (long i = 0; i < n; ++i) days += worst_day[i];
  return {checksum_of(n, [&](long i) { return susceptible[i]; }),
          checksum_of(n, [&](long i) { return worst[i]; }), double(days)};
}

Numbers packing_grains() {
  const long n = param("n", 1000000), steps = param("steps", 14), threads = omp_get_max_threads();
  const long side = std::sqrt(n / 2.0), cells = side * side;
  const Field<Vector<2>> position(n,
                                  [&](long g) {
                                    return Vector<2>{side * noise(2 * g), side * noise(2 * g + 1)};
                                  }),
      sorted(n);
  const Field<int> cell(n), first(cells + 1), slots(threads * cells), shares(threads);
  const auto place = [&](double x) { return std::clamp(long(x), 0L, side - 1); };
  first[cells] = n;
#pragma omp parallel
  for (long step = 0; step < steps; ++step) {
    // A stable counting sort.
    const long me = omp_get_thread_num();
    const auto [from, to] = own_range(n);
    const auto [low, high] = own_range(cells);
    int* own = &slots[me * cells];
    std::fill_n(own, cells, 0);
    for (long g = from; g < to; ++g)
      ++own[cell[g] = place(position[g][0]) * side + place(position[g][1])];
#pragma omp barrier
    int share = 0, next = 0;
    for (long t = 0; t < threads; ++t) {
      for (long c = low; c < high; ++c) share += slots[t * cells + c];
    }
    shares[me] = share;
#pragma omp barrier
    for (long t = 0; t < me; ++t) next += shares[t];
    for (long c = low; c < high; ++c) {
      first[c] = next;
      for (long t = 0; t < threads; ++t) next += std::exchange(slots[t * cells + c], next);
    }
#pragma omp barrier
    for (long g = from; g < to; ++g) sorted[own[cell[g]]++] = position[g];
#pragma omp barrier
    for (long g = from; g < to; ++g) {
      const auto [x, y] = sorted[g];
      const long left = greater(place(y) - 1, 0L), right = lesser(place(y) + 2, side);
      double force_x = 0, force_y = 0;
      for (long i = greater(place(x) - 1, 0L); i < lesser(place(x) + 2, side); ++i) {
        for (long other = first[i * side + left]; other < first[i * side + right]; ++other) {
          const double dx = x - sorted[other][0], dy = y - sorted[other][1];
          const double strength = square(greater(1 - (dx * dx + dy * dy), 0.0));
          force_x += strength * dx, force_y += strength * dy;
        }
      }
      position[g] = {x + 0.002 * force_x, y + 0.002 * force_y};
    }
  }
  double x = 0, y = 0;
#pragma omp parallel for reduction(+ : x, y)
  for (long g = 0; g < n; ++g) x += position[g][0] * noise(g), y += position[g][1] * noise(g);
  return {x, y};
}

Numbers river_erosion() {
  const long n = param("n", 2500), steps = param("steps", 32), pitch = n + 2, size = pitch * pitch;
  const Field<double> height(size, [&](long c) {
    const long i = c / pitch - 1, j = c % pitch - 1;
    return i < 0 || j < 0 || i == n || j == n ? INFINITY : 0.05 * i + noise(i * n + j);
  });
  const Field<double> cut(size), even(size, [](long) { return 1; }), odd(size);
  const Field<int> way(size);  // The receiver's distance in memory.
#pragma omp parallel
  for (long step = 0; step < steps; ++step) {
    const Field<double>&water = step % 2 ? odd : even, &inflow = step % 2 ? even : odd;
#pragma omp for
    for (long i = 1; i <= n; ++i) {
#pragma omp simd
      for (long c = i * pitch + 1; c <= i * pitch + n; ++c) {
        double lowest = INFINITY;
        long best = 0;
#pragma GCC unroll 9
        for (long k = 0; k < 9; ++k) {
          const long d = (k / 3 - 1) * pitch + k % 3 - 1;
          best = height[c + d] < lowest ? d : best;
          lowest = lesser(height[c + d], lowest);
        }
        way[c] = best;
        cut[c] = height[c] - lowest;
      }
    }
#pragma omp for
    for (long i = 1; i <= n; ++i) {
#pragma omp simd
      for (long c = i * pitch + 1; c <= i * pitch + n; ++c) {
        double total = 1;
#pragma GCC unroll 9
        for (long k = 0; k < 9; ++k) {
          const long d = (k / 3 - 1) * pitch + k % 3 - 1;
          const double offered = water[c + d];
          if (k != 4) total += way[c + d] == -d ? offered : 0;
        }
        inflow[c] = total;
        cut[c] = height[c] - lesser(0.0001 * std::sqrt(total), 0.5) * cut[c];
      }
    }
#pragma omp for
    for (long i = 1; i <= n; ++i) {
      std::copy_n(&cut[i * pitch + 1], n, &height[i * pitch + 1]);
      if (i == 1 || i == n) continue;
#pragma omp simd
      for (long c = i * pitch + 2; c < i * pitch + n; ++c)
        height[c] +=
            0.00002 * (cut[c + pitch] + cut[c - pitch] + cut[c + 1] + cut[c - 1] - 4 * cut[c]);
    }
  }
  const auto inner = [&](const Field<double>& x) {
    return checksum_of(n * n, [&](long c) { return x[(c / n + 1) * pitch + c % n + 1]; });
  };
  return {inner(height), inner(steps % 2 ? odd : even)};
}

/// Sums over the patients at risk. Only the upper triangle of `second` is kept.
struct AtRisk {
  double total = 0;
  Vector<4> first{};
  Matrix<4> second{};

  void add(double risk, const Vector<4>& x) {
    total += risk;
    for (int a = 0; a < 4; ++a) {
      first[a] += risk * x[a];
      for (int b = a; b < 4; ++b) second[a][b] += risk * x[a] * x[b];
    }
  }
  void add(const AtRisk& more) {
    total += more.total;
    for (int a = 0; a < 4; ++a) {
      first[a] += more.first[a];
      for (int b = a; b < 4; ++b) second[a][b] += more.second[a][b];
    }
  }
};

Numbers survival_times() {
  const long n = param("n", 3000000), steps = param("steps", 12);
  const Field<std::pair<double, long>> order(n, [](long p) {
    return std::pair{-noise(6 * p + 4) / (1 + noise(6 * p) + 2 * noise(6 * p + 1)), p};
  });
  __gnu_parallel::sort(&order[0], &order[0] + n);
  const Field<Vector<4>> traits(n, [&](long k) {
    const long p = order[k].second;
    return Vector<4>{noise(6 * p), noise(6 * p + 1), noise(6 * p + 2), noise(6 * p + 3)};
  });
  const Field<bool> died(n, [&](long k) { return noise(6 * order[k].second + 5) < 0.7; });
  const Field<double> risk(n);
  std::vector<AtRisk> shares(omp_get_max_threads()), scores(shares.size());
  Vector<4> beta{};
  for (long step = 0; step < steps; ++step) {
#pragma omp parallel
    {
      const long me = omp_get_thread_num();
      const auto [from, to] = own_range(n);
      AtRisk share, sums,
          score;  // The score's `first` is the slope, and its `second` the curvature.
      for (long p = from; p < to; ++p) {
        const Vector<4>& x = traits[p];
        risk[p] = std::exp(x[0] * beta[0] + x[1] * beta[1] + x[2] * beta[2] + x[3] * beta[3]);
      }
      for (long p = from; p < to; ++p) share.add(risk[p], traits[p]);
      shares[me] = share;
#pragma omp barrier
      for (long t = 0; t < me; ++t) sums.add(shares[t]);
      for (long p = from; p < to; ++p) {
        sums.add(risk[p], traits[p]);
        if (!died[p]) continue;
        const double inverse = 1 / sums.total;
        for (int a = 0; a < 4; ++a) {
          score.first[a] += traits[p][a] - sums.first[a] * inverse;
          for (int b = a; b < 4; ++b)
            score.second[a][b] +=
                (sums.second[a][b] - sums.first[a] * inverse * sums.first[b]) * inverse;
        }
      }
      scores[me] = score;
    }
    AtRisk score;
    for (const AtRisk& part : scores) score.add(part);
    const double penalty = 100.0 / (1 + step);
    for (int a = 0; a < 4; ++a) score.first[a] -= penalty * beta[a], score.second[a][a] += penalty;
    const Vector<4> change = solve_symmetric(score.second, score.first);
    for (int a = 0; a < 4; ++a) beta[a] += change[a];
  }
  return {beta[0], beta[1], beta[0] + beta[1] + beta[2] + beta[3]};
}

Numbers soil_moisture() {
  constexpr long kDays = 365;
  const long n = param("n", 60000), steps = param("steps", 5);
  const Field<double> rain(n * kDays), dry(n);
  double demand[kDays], area[kDays] = {};
  for (long d = 0; d < kDays; ++d) demand[d] = 3 + 2 * std::sin(2 * std::numbers::pi * d / 365);
#pragma omp parallel reduction(+ : area)
  for (long year = 0; year < steps; ++year) {
#pragma omp for simd
    for (long e = 0; e < n * kDays; ++e) rain[e] = 16 * square(square(noise(year * n * kDays + e)));
#pragma omp for
    for (long p = 0; p < n; ++p) {
      const double *before = &rain[greater(p - 1, 0L) * kDays], *here = &rain[p * kDays],
                   *after = &rain[lesser(p + 1, n - 1) * kDays];
      double moisture[kDays], level = 50;
      for (long d = 0; d < kDays; ++d)
        moisture[d] = level = lesser(
            greater(level + ((before[d] + 2 * here[d] + after[d]) / 4 - demand[d]), 0.0), 100.0);
      for (long d = 0; d < kDays; ++d) area[d] += moisture[d] < 20;
      std::nth_element(moisture, moisture + 37, moisture + kDays);  // The tenth lies at 36.4.
      dry[p] += std::lerp(*std::max_element(moisture, moisture + 37), moisture[37], 0.4);
    }
  }
  return {checksum_of(n, [&](long p) { return dry[p]; }),
          checksum_of(kDays, [&](long d) { return area[d] / n; })};
}

}  // namespace

Twins science_twins() {
  return {
      {"contact_epidemic", contact_epidemic}, {"packing_grains", packing_grains},
      {"read_errors", read_errors},           {"river_erosion", river_erosion},
      {"soil_moisture", soil_moisture},       {"survival_times", survival_times},
  };
}
