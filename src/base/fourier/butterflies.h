// The complex FFT: Stockham's self-sorting passes if a length has only small prime factors, and
// otherwise Bluestein's convolution. `V` is the float type `T`, or a vector of them.
#pragma once

#include <algorithm>
#include <numbers>
#include <vector>

#include "base/fields.h"
#include "base/kernel/elementary.h"

namespace tessel::fourier {

using kernel::Complex;

template <class V>
Complex<V> operator+(const Complex<V>& x, const Complex<V>& y) {
  return {x.re + y.re, x.im + y.im};
}
template <class V>
Complex<V> operator-(const Complex<V>& x, const Complex<V>& y) {
  return {x.re - y.re, x.im - y.im};
}
template <class V, class T>
Complex<V> operator*(const Complex<V>& x, const Complex<T>& y) {
  return {x.re * y.re - x.im * y.im, x.re * y.im + x.im * y.re};
}
template <class V, class T>
Complex<V> scaled(const Complex<V>& x, T factor) {
  return {x.re * factor, x.im * factor};
}
template <class V>
Complex<V> conjugate(const Complex<V>& x) {
  return {x.re, -x.im};
}
template <class V>
Complex<V> times_minus_i(const Complex<V>& x) {
  return {x.im, -x.re};
}

/// exp(-2 pi i k / n), for 0 <= k < n. The angle is brought near an axis exactly, in integers.
template <class T>
Complex<T> root_of_unity(std::int64_t k, std::int64_t n) {
  const std::int64_t quarters = (8 * k + n) / (2 * n);
  const double angle = std::numbers::pi / 2 * double(4 * k - quarters * n) / double(n);
  Complex<T> root{T(kernel::cos(angle)), T(-kernel::sin(angle))};
  for (std::int64_t turn = 0; turn < quarters; ++turn) root = times_minus_i(root);
  return root;
}

/// The radices of a length's passes. Their product falls short if it has a large prime factor.
inline std::vector<int> radices_of(std::int64_t& length) {
  std::vector<int> radices;
  for (const int radix : {4, 2, 3, 5, 7, 11, 13})
    for (; length % radix == 0; length /= radix) radices.push_back(radix);
  return radices;
}

inline bool is_smooth(std::int64_t length) {
  radices_of(length);
  return length == 1;
}

template <class T>
class Stockham {
 public:
  explicit Stockham(std::int64_t length) : roots_(length) {
    for (std::int64_t k = 0; k < length; ++k) roots_[k] = root_of_unity<T>(k, length);
    radices_ = radices_of(length);
  }

  std::int64_t length() const { return roots_.size(); }
  TESSEL_FIELDS(roots_)

  /// Leaves the transform of `x` in `x`. It may trade the two buffers, and spoils `spare`.
  template <class V>
  void run(Complex<V>*& x, Complex<V>*& spare) const {
    std::int64_t done = 1;
    for (const int radix : radices_) {
      if (radix == 4) pass<4>(done, x, spare);
      if (radix == 2) pass<2>(done, x, spare);
      if (radix == 3) pass<3>(done, x, spare);
      if (radix == 5) pass<5>(done, x, spare);
      if (radix == 7) pass<7>(done, x, spare);
      if (radix == 11) pass<11>(done, x, spare);
      if (radix == 13) pass<13>(done, x, spare);
      done *= radix;
      std::swap(x, spare);
    }
  }

 private:
  /// Splits each of `done` interleaved transforms into kRadix shorter ones.
  template <int kRadix, class V>
  void pass(std::int64_t done, const Complex<V>* from, Complex<V>* to) const {
    const std::int64_t part = length() / kRadix;
    Complex<T> roots[kRadix], twiddles[kRadix];
    for (int j = 0; j < kRadix; ++j) roots[j] = roots_[j * part];
    for (std::int64_t first = 0; first < part; first += done) {
      for (int j = 1; j < kRadix; ++j) twiddles[j] = roots_[j * first];
      for (std::int64_t i = 0; i < done; ++i) {
        Complex<V> x[kRadix];
#pragma GCC unroll 16
        for (int j = 0; j < kRadix; ++j) x[j] = from[first + i + j * part];
        butterfly(x, roots);
#pragma GCC unroll 16
        for (int j = 0; j < kRadix; ++j)
          to[kRadix * first + i + j * done] = j == 0 || first == 0 ? x[j] : x[j] * twiddles[j];
      }
    }
  }

  template <class V>
  static void butterfly(Complex<V> (&x)[2], const Complex<T>*) {
    const Complex<V> difference = x[0] - x[1];
    x[0] = x[0] + x[1];
    x[1] = difference;
  }

  template <class V>
  static void butterfly(Complex<V> (&x)[4], const Complex<T>*) {
    const Complex<V> a = x[0] + x[2], b = x[0] - x[2];
    const Complex<V> c = x[1] + x[3], d = times_minus_i(x[1] - x[3]);
    x[0] = a + c;
    x[1] = b + d;
    x[2] = a - c;
    x[3] = b - d;
  }

  /// An odd radix. Elements j and -j meet conjugate roots, which halves the work.
  template <class V, int kRadix>
  static void butterfly(Complex<V> (&x)[kRadix], const Complex<T>* roots) {
    constexpr int kHalf = kRadix / 2;
    const Complex<V> first = x[0];
    Complex<V> sums[kHalf + 1], differences[kHalf + 1];
#pragma GCC unroll 8
    for (int j = 1; j <= kHalf; ++j) {
      sums[j] = x[j] + x[kRadix - j];
      differences[j] = times_minus_i(x[j] - x[kRadix - j]);
      x[0] = x[0] + sums[j];
    }
#pragma GCC unroll 8
    for (int k = 1; k <= kHalf; ++k) {
      Complex<V> even = first + scaled(sums[1], roots[k].re);
      Complex<V> odd = scaled(differences[1], roots[k].im);
#pragma GCC unroll 8
      for (int j = 2; j <= kHalf; ++j) {
        even = even + scaled(sums[j], roots[j * k % kRadix].re);
        odd = odd + scaled(differences[j], roots[j * k % kRadix].im);
      }
      x[k] = even - odd;
      x[kRadix - k] = even + odd;
    }
  }

  std::vector<Complex<T>> roots_;
  std::vector<int> radices_;
};

/// Of any length n. Since jk = (j^2 + k^2 - (k - j)^2) / 2, a transform is a convolution with the
/// chirp exp(pi i k^2 / n), which a smooth length of 2n - 1 or more can do.
template <class T>
class ComplexFft {
 public:
  explicit ComplexFft(std::int64_t length) : passes_(working_length(length)) {
    if (passes_.length() == length) return;
    std::vector<Complex<T>> buffers(2 * room());
    Complex<T>*response = buffers.data(), *spare = response + room();
    for (std::int64_t k = 0, square = 0; k < length;
         square = (square + 2 * k++ + 1) % (2 * length)) {
      chirp_.push_back(root_of_unity<T>(square, 2 * length));
      response[k] = response[(room() - k) % room()] = scaled(conjugate(chirp_[k]), 1 / T(room()));
    }
    passes_.run(response, spare);
    response_.assign(response, response + room());
  }

  /// How many elements each buffer needs.
  std::int64_t room() const { return passes_.length(); }

  /// As Stockham::run.
  template <class V>
  void run(Complex<V>*& x, Complex<V>*& spare) const {
    if (chirp_.empty()) return passes_.run(x, spare);
    const std::int64_t length = chirp_.size();
    for (std::int64_t k = 0; k < room(); ++k) x[k] = k < length ? x[k] * chirp_[k] : Complex<V>{};
    passes_.run(x, spare);
    for (std::int64_t k = 0; k < room(); ++k) x[k] = conjugate(x[k] * response_[k]);
    passes_.run(x, spare);
    for (std::int64_t k = 0; k < length; ++k) x[k] = conjugate(x[k]) * chirp_[k];
  }
  TESSEL_FIELDS(passes_, chirp_, response_)

 private:
  static std::int64_t working_length(std::int64_t length) {
    if (is_smooth(length)) return length;
    std::int64_t best = 4 * length;
    for (std::int64_t padded : {1, 3, 5, 9, 15}) {
      while (padded < 2 * length - 1) padded *= 2;
      best = std::min(best, padded);
    }
    return best;
  }

  Stockham<T> passes_;
  std::vector<Complex<T>> chirp_, response_;
};

}  // namespace tessel::fourier
