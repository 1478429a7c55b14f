// Matrices for tests, which every worker can make whole.
#pragma once

#include <cmath>
#include <map>
#include <random>
#include <string>
#include <vector>

#include "data/sparse/sorted.h"

namespace tessel::sparse {

struct Matrix {
  std::string name;
  Shape shape;
  std::vector<std::pair<Key, double>> entries;  // In any order, with repeats.

  std::int64_t rows() const { return shape.row_region().size(); }
  std::int64_t columns() const { return shape.column_region().size(); }

  std::map<Key, double> summed() const {
    std::map<Key, double> sums;
    for (const auto& [key, value] : entries) sums[key] += value;
    std::erase_if(sums, [](const auto& entry) { return entry.second == 0; });
    return sums;
  }

  /// Each worker starts with an equal run of the entries.
  template <class Real = double>
  Sorted distribute(collectives::Team& team) const {
    const Type element{sizeof(Real) == 4 ? Type::Kind::f32 : Type::Kind::f64};
    EntryList list(sizeof(Real));
    for (std::size_t i = entries.size() * team.rank() / team.size();
         i < entries.size() * (team.rank() + 1) / team.size(); ++i) {
      const auto value = Real(entries[i].second);
      list.append(entries[i].first, &value);
    }
    return sort_entries(team, shape, element, std::move(list), adding(element));
  }
};

/// `key(random, i)` places the i-th entry.
inline Matrix random_matrix(std::string name, Shape shape, int count, auto key) {
  Matrix matrix{std::move(name), shape};
  std::mt19937_64 random(count);
  for (int i = 0; i < count; ++i) {
    const Key at = key(random, i);
    matrix.entries.emplace_back(at, double(random() % 2001) / 997 - 1);
  }
  return matrix;
}

inline Matrix scattered(std::string name, Shape shape, int count) {
  return random_matrix(std::move(name), shape, count, [&](auto& random, int) {
    return Key{std::int64_t(random() % shape.row_region().size()),
               std::int64_t(random() % shape.column_region().size())};
  });
}

/// Half of the entries are in row 5, or in column 5.
inline Matrix lopsided(bool heavy_row, std::int64_t length, std::int64_t other, int count) {
  const Shape shape{heavy_row ? dense::Region::of({other, length})
                              : dense::Region::of({length, other})};
  return random_matrix(heavy_row ? "heavy row" : "heavy column", shape, count,
                       [&](auto& random, int i) {
                         const std::int64_t line = i % 2 ? 5 : random() % other,
                                            along = i % 2 ? i / 2 : random() % length;
                         return heavy_row ? Key{line, along} : Key{along, line};
                       });
}

/// As in a graph without weights.
inline Matrix with_equal_values(Matrix matrix) {
  const std::map<Key, double> distinct = matrix.summed();
  matrix.entries.clear();
  for (const auto& [key, value] : distinct) matrix.entries.emplace_back(key, 0.75);
  return matrix;
}

inline std::vector<Matrix> assorted_matrices() {
  using dense::Region;
  return {
      {"no entries", {Region::of({5, 7})}},
      {"no rows", {Region::of({0, 7})}},
      {"no columns", {Region::of({5, 0})}},
      {"cancelling", {Region::of({2, 2})}, {{{1, 0}, 2}, {{0, 1}, 3}, {{1, 0}, -2}}},
      scattered("few rays", {Region::of({37, 20, 70, 300})}, 9000),
      scattered("many rays", {Region::of({900, 9, 8, 7})}, 40000),
      with_equal_values(scattered("few sampled rays", {Region::of({37, 20, 30, 100})}, 20000)),
      with_equal_values(scattered("many sampled rays", {Region::of({300, 9, 8, 70})}, 40000)),
      scattered("tall", {Region::of({90, 100, 11}), 2}, 12000),
      scattered("wide indices", {Region::of({3000, 200000})}, 150000),
      scattered("square", {Region::of({3001, 3001})}, 20000),
      random_matrix("banded", {Region::of({5000, 5000})}, 25000,
                    [](auto&, int i) {
                      return Key{i / 5, (i / 5 + i % 5 * (i % 5) * 3) % 5000};
                    }),
      random_matrix("full", {Region::of({45, 131})}, 45 * 131,
                    [](auto&, int i) {
                      return Key{i / 131, i % 131};
                    }),
      random_matrix("runs", {Region::of({200, 3000})}, 200 * 300,
                    [](auto&, int i) {
                      return Key{i / 300, i / 300 * 11 + i % 300 + i % 300 / 37 * 20};
                    }),
      lopsided(true, 30000, 4000, 60000),
      lopsided(false, 30000, 4000, 60000),
  };
}

}  // namespace tessel::sparse
