// The complex FFT: Cooley and Tukey's passes, in place, if a length has only small prime factors,
// and otherwise Bluestein's convolution. `V` is the float type `T`, or a vector of them.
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

/// Decimation in frequency: a pass splits each block into a few shorter ones.
template <class T>
class Passes {
 public:
  explicit Passes(std::int64_t length) : places_(1) {
    std::vector<Complex<T>> roots(length);
    for (std::int64_t k = 0; k < length; ++k) roots[k] = root_of_unity<T>(k, length);
    for (std::int64_t rest = length, block = length; const int radix : radices_of(rest)) {
      const std::int64_t part = block / radix, blocks = length / block;
      Pass& pass = passes_.emplace_back(Pass{radix, block});
      for (int j = 0; j < radix; ++j) pass.roots.push_back(roots[j * part * blocks]);
      for (std::int64_t i = 0; i < part; ++i)
        for (int j = 1; j < radix; ++j) pass.twiddles.push_back(roots[j * i * blocks]);
      for (std::int64_t k = 0; k < (radix - 1) * blocks; ++k) places_.push_back(places_[k] + part);
      block = part;
    }
  }

  std::int64_t length() const { return places_.size(); }
  /// Where `run` leaves a frequency.
  std::int64_t place_of(std::int64_t k) const { return places_[k]; }

  /// It goes depth first, so that a block is finished while it is in the cache.
  template <class V>
  void run(Complex<V>* x) const {
    constexpr std::int64_t kCached = (16 << 10) / sizeof(Complex<V>);
    std::int64_t leaf = length();
    for (const Pass& pass : passes_)
      if (leaf > kCached) leaf /= pass.radix;
    for (std::int64_t start = 0; start < length(); start += leaf) {
      for (const Pass& pass : passes_) {
        const std::int64_t span = std::max(pass.block, leaf);
        if (span > leaf && start % span != 0) continue;
        if (pass.radix == 4) split<4>(pass, x + start, span);
        if (pass.radix == 2) split<2>(pass, x + start, span);
        if (pass.radix == 3) split<3>(pass, x + start, span);
        if (pass.radix == 5) split<5>(pass, x + start, span);
        if (pass.radix == 7) split<7>(pass, x + start, span);
        if (pass.radix == 11) split<11>(pass, x + start, span);
        if (pass.radix == 13) split<13>(pass, x + start, span);
      }
    }
  }

  TESSEL_FIELDS(passes_, places_)

 private:
  struct Pass {
    int radix;
    std::int64_t block;  // The length that it splits.
    std::vector<Complex<T>> roots, twiddles;
    TESSEL_FIELDS(roots, twiddles)
  };

  /// Splits all the blocks in `span` elements.
  template <int kRadix, class V>
  static void split(const Pass& pass, Complex<V>* elements, std::int64_t span) {
    const std::int64_t block = pass.block, part = block / kRadix;
    Complex<T> roots[kRadix], twiddles[kRadix];
    std::copy_n(pass.roots.begin(), kRadix, roots);
    const Complex<T>* table = pass.twiddles.data();
    for (std::int64_t first = 0; first < part; ++first) {
#pragma GCC unroll 16
      for (int j = 1; j < kRadix; ++j) twiddles[j] = *table++;
      for (std::int64_t i = first; i < span; i += block) {
        Complex<V> x[kRadix];
#pragma GCC unroll 16
        for (int j = 0; j < kRadix; ++j) x[j] = elements[i + j * part];
        butterfly(x, roots);
#pragma GCC unroll 16
        for (int j = 0; j < kRadix; ++j)
          elements[i + j * part] = j == 0 || first == 0 ? x[j] : x[j] * twiddles[j];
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

  std::vector<Pass> passes_;
  std::vector<std::int64_t> places_;
};

/// Of any length n. Since jk = (j^2 + k^2 - (k - j)^2) / 2, a transform is a convolution with the
/// chirp exp(pi i k^2 / n), which a smooth length of 2n - 1 or more can do.
template <class T>
class ComplexFft {
 public:
  explicit ComplexFft(std::int64_t length) : passes_(working_length(length)) {
    if (passes_.length() == length) return;
    std::vector<Complex<T>> response(room());
    for (std::int64_t k = 0, square = 0; k < length;
         square = (square + 2 * k++ + 1) % (2 * length)) {
      chirp_.push_back(root_of_unity<T>(square, 2 * length));
      response[k] = response[(room() - k) % room()] = scaled(conjugate(chirp_[k]), 1 / T(room()));
    }
    passes_.run(response.data());
    for (std::int64_t k = 0; k < room(); ++k) response_.push_back(response[place_of(k)]);
  }

  /// How many elements each buffer needs.
  std::int64_t room() const { return passes_.length(); }

  std::int64_t place_of(std::int64_t k) const { return passes_.place_of(k); }

  /// Leaves frequency k of `x` in `x[place_of(k)]`. It may trade the two buffers, and spoil
  /// `spare`.
  template <class V>
  void run(Complex<V>*& x, Complex<V>*& spare) const {
    const std::int64_t length = chirp_.size();
    if (length > 0) {
      for (std::int64_t k = 0; k < room(); ++k) x[k] = k < length ? x[k] * chirp_[k] : Complex<V>{};
      passes_.run(x);
      for (std::int64_t k = 0; k < room(); ++k) spare[k] = conjugate(x[place_of(k)] * response_[k]);
      std::swap(x, spare);
    }
    passes_.run(x);
    for (std::int64_t k = 0; k < length; ++k)
      x[place_of(k)] = conjugate(x[place_of(k)]) * chirp_[k];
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

  Passes<T> passes_;
  std::vector<Complex<T>> chirp_, response_;
};

}  // namespace tessel::fourier
