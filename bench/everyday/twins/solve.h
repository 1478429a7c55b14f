// Small systems of equations, for the twins that fit models.
#pragma once

#include <array>

template <std::size_t N>
using Vector = std::array<double, N>;
template <std::size_t N>
using Matrix = std::array<Vector<N>, N>;

/// Solves a positive definite system, of which only the upper triangle is read.
template <std::size_t N>
Vector<N> solve_symmetric(Matrix<N> a, Vector<N> b) {
  for (std::size_t k = 0; k < N; ++k) {
    for (std::size_t i = k + 1; i < N; ++i) {
      const double factor = a[k][i] / a[k][k];
      for (std::size_t j = i; j < N; ++j) a[i][j] -= factor * a[k][j];
      b[i] -= factor * b[k];
    }
  }
  for (std::size_t k = N; k-- > 0;) {
    for (std::size_t j = k + 1; j < N; ++j) b[k] -= a[k][j] * b[j];
    b[k] /= a[k][k];
  }
  return b;
}
