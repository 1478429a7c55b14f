// AVX2 has no scatter, and its gather is often slower than plain loads. So elements are loaded and
// stored one by one, and only the arithmetic is wide.
#ifdef __x86_64__

#include <immintrin.h>

#include "data/sparse/kernels/loops.h"
#include "data/sparse/kernels/portable_lanes.h"

namespace tessel::sparse {
namespace {

/// As PortableLanes. A partial gather or scatter has no branch: its spare lanes use a dummy.
struct PairedLanes {
  using Real = double;
  __m256d low, high;

  static PairedLanes all(double value) { return {_mm256_set1_pd(value), _mm256_set1_pd(value)}; }
  static PairedLanes load(const double* from, int count = kLanes) {
    if (is_whole(count)) return {_mm256_loadu_pd(from), _mm256_loadu_pd(from + 4)};
    return {_mm256_maskload_pd(from, mask(count)), _mm256_maskload_pd(from + 4, mask(count - 4))};
  }
  template <class Index>
  static PairedLanes gather(const double* from, const Index* at, int count = kLanes) {
    if (is_whole(count)) return make([&](int k) { return from + at[k]; });
    return make([&](int k) { return from + at[last_of(k, count)]; }).first(count);
  }

  void store(double* to) const {
    _mm256_storeu_pd(to, low);
    _mm256_storeu_pd(to + 4, high);
  }
  /// Goes backwards, so that the spare lanes, which repeat the last index, are overwritten.
  template <class Index>
  void scatter(double* to, const Index* at, int count) const {
    put([&](int k) { return to + at[is_whole(count) ? k : last_of(k, count)]; });
  }
  template <class Index>
  void add_to(double* to, const Index* at, int count = kLanes) const {
    double* places[kLanes];
#pragma GCC unroll 8
    for (int k = 0; k < kLanes; ++k) places[k] = to + at[is_whole(count) ? k : last_of(k, count)];
    const auto place = [&](int k) { return places[k]; };
    (make(place) + *this).put(place);
  }

  PairedLanes operator+(PairedLanes other) const { return {low + other.low, high + other.high}; }
  PairedLanes operator*(PairedLanes other) const { return {low * other.low, high * other.high}; }
  double total() const {
    const __m256d four = low + high;
    const __m128d two = _mm256_castpd256_pd128(four) + _mm256_extractf128_pd(four, 1);
    return two[0] + two[1];
  }

  struct Dictionary {
    const double* values;
    bool fits_a_register;

    Dictionary(const double* values, int size) : values(values), fits_a_register(size <= 4) {}
    PairedLanes look_up(uint32_t codes, int count) const {
      const PairedLanes found = fits_a_register
                                    ? PairedLanes{permute(codes), permute(codes >> 16)}
                                    : make([&](int k) { return values + (codes >> 4 * k & 15); });
      return is_whole(count) ? found : found.first(count);
    }
    /// Picks both halves of each of four values. Only the low 3 bits of an index count.
    __m256d permute(uint32_t codes) const {
      const __m256i halves = _mm256_srlv_epi32(_mm256_set1_epi32(int(codes << 1)),
                                               _mm256_setr_epi32(0, 0, 4, 4, 8, 8, 12, 12)) |
                             _mm256_set1_epi64x(int64_t{1} << 32);
      return __m256d(_mm256_permutevar8x32_ps(__m256(_mm256_loadu_pd(values)), halves));
    }
  };

 private:
  [[gnu::always_inline]] static bool is_whole(int count) {
    return __builtin_constant_p(count) && count == kLanes;
  }
  static int last_of(int k, int count) { return k < count - 1 ? k : count - 1; }
  static __m256i mask(int count) {
    return _mm256_cmpgt_epi64(_mm256_set1_epi64x(count), _mm256_setr_epi64x(0, 1, 2, 3));
  }
  PairedLanes first(int count) const {
    return {_mm256_and_pd(low, __m256d(mask(count))),
            _mm256_and_pd(high, __m256d(mask(count - 4)))};
  }

  static PairedLanes make(auto place) {
    const auto two = [&](int k) { return _mm_loadh_pd(_mm_load_sd(place(k)), place(k + 1)); };
    return {_mm256_set_m128d(two(2), two(0)), _mm256_set_m128d(two(6), two(4))};
  }
  void put(auto place) const {
    const auto two = [&](int k, __m128d pair) {
      _mm_storeh_pd(place(k + 1), pair);
      _mm_store_sd(place(k), pair);
    };
    two(6, _mm256_extractf128_pd(high, 1));
    two(4, _mm256_castpd256_pd128(high));
    two(2, _mm256_extractf128_pd(low, 1));
    two(0, _mm256_castpd256_pd128(low));
  }
};

}  // namespace

const Kernels& avx2_kernels(size_t element_bytes) {
  return element_bytes == sizeof(float) ? Loops<PortableLanes<float>>::kTable
                                        : Loops<PairedLanes>::kTable;
}

}  // namespace tessel::sparse

#endif
