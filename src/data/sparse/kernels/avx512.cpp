// The loops for processors with AVX-512.
#ifdef __x86_64__

#include <immintrin.h>

#include "data/sparse/kernels/loops.h"

namespace tessel::sparse {
namespace {

__mmask8 first_lanes(int count) { return (1u << count) - 1; }

__m256i widen(const uint16_t* at, __mmask8 mask) {
  return _mm256_cvtepu16_epi32(_mm_maskz_loadu_epi16(mask, at));
}
__m256i widen(const uint32_t* at, __mmask8 mask) { return _mm256_maskz_loadu_epi32(mask, at); }

// Knowing that a mask is full, GCC gathers into a register that it has not cleared, which makes
// each gather wait for the last.
__mmask8 opaque(__mmask8 mask) {
  asm("" : "+k"(mask));
  return mask;
}

__m512d repeat(double value) { return _mm512_set1_pd(value); }
__m256 repeat(float value) { return _mm256_set1_ps(value); }
__m512d load_some(const double* from, __mmask8 mask) { return _mm512_maskz_loadu_pd(mask, from); }
__m256 load_some(const float* from, __mmask8 mask) { return _mm256_maskz_loadu_ps(mask, from); }
__m512d gather_some(const double* from, __m256i at, __mmask8 mask) {
  return _mm512_mask_i32gather_pd(_mm512_setzero_pd(), opaque(mask), at, from, 8);
}
__m256 gather_some(const float* from, __m256i at, __mmask8 mask) {
  return _mm256_mmask_i32gather_ps(_mm256_setzero_ps(), opaque(mask), at, from, 4);
}
void scatter_some(double* to, __m256i at, __mmask8 mask, __m512d values) {
  _mm512_mask_i32scatter_pd(to, mask, at, values, 8);
}
void scatter_some(float* to, __m256i at, __mmask8 mask, __m256 values) {
  _mm256_mask_i32scatter_ps(to, mask, at, values, 4);
}

__m512d look_up_some(__m512d low, __m512d high, uint32_t codes, __mmask8 mask) {
  const __m512i at = _mm512_srlv_epi64(_mm512_set1_epi32(int(codes)),
                                       _mm512_setr_epi64(0, 4, 8, 12, 16, 20, 24, 28));
  return _mm512_maskz_permutex2var_pd(mask, low, at, high);
}
__m256 look_up_some(__m256 low, __m256 high, uint32_t codes, __mmask8 mask) {
  const __m256i at = _mm256_srlv_epi32(_mm256_set1_epi32(int(codes)),
                                       _mm256_setr_epi32(0, 4, 8, 12, 16, 20, 24, 28));
  return _mm256_maskz_permutex2var_ps(mask, low, at, high);
}

/// Faster than a gather and a scatter.
template <class Index>
void add_in_pairs(double* to, const Index* at, __m512d terms) {
  double* places[kLanes];
#pragma GCC unroll 8
  for (int k = 0; k < kLanes; ++k) places[k] = to + at[k];
  const auto two = [&](int k, __m128d pair) {
    pair = _mm_loadh_pd(_mm_load_sd(places[k]), places[k + 1]) + pair;
    _mm_store_sd(places[k], pair);
    _mm_storeh_pd(places[k + 1], pair);
  };
  two(0, __builtin_shufflevector(terms, terms, 0, 1));
  two(2, _mm512_extractf64x2_pd(terms, 1));
  two(4, _mm512_extractf64x2_pd(terms, 2));
  two(6, _mm512_extractf64x2_pd(terms, 3));
}

/// As PortableLanes.
template <class Number>
struct WideLanes {
  using Real = Number;
  decltype(repeat(Real())) lanes;

  static WideLanes all(Real value) { return {repeat(value)}; }
  static WideLanes load(const Real* from, int count = kLanes) {
    return {load_some(from, first_lanes(count))};
  }
  template <class Index>
  static WideLanes gather(const Real* from, const Index* at, int count = kLanes) {
    const __mmask8 mask = first_lanes(count);
    return {gather_some(from, widen(at, mask), mask)};
  }

  void store(Real* to) const { __builtin_memcpy(to, &lanes, sizeof lanes); }
  template <class Index>
  void scatter(Real* to, const Index* at, int count) const {
    const __mmask8 mask = first_lanes(count);
    scatter_some(to, widen(at, mask), mask, lanes);
  }
  template <class Index>
  void add_to(Real* to, const Index* at, int count = kLanes) const {
    if constexpr (sizeof(Real) == sizeof(double))
      if (__builtin_constant_p(count) && count == kLanes) return add_in_pairs(to, at, lanes);
    const __mmask8 mask = first_lanes(count);
    const __m256i places = widen(at, mask);
    scatter_some(to, places, mask, gather_some(to, places, mask) + lanes);
  }

  struct Dictionary {
    decltype(lanes) low, high;

    Dictionary(const Real* values, int)
        : low(load(values).lanes), high(load(values + kLanes).lanes) {}
    WideLanes look_up(uint32_t codes, int count) const {
      return {look_up_some(low, high, codes, first_lanes(count))};
    }
  };

  WideLanes operator+(WideLanes other) const { return {lanes + other.lanes}; }
  WideLanes operator*(WideLanes other) const { return {lanes * other.lanes}; }
  Real total() const {
    const auto four = __builtin_shufflevector(lanes, lanes, 0, 1, 2, 3) +
                      __builtin_shufflevector(lanes, lanes, 4, 5, 6, 7);
    const auto two =
        __builtin_shufflevector(four, four, 0, 1) + __builtin_shufflevector(four, four, 2, 3);
    return two[0] + two[1];
  }
};

}  // namespace

const Kernels& avx512_kernels(size_t element_bytes) { return table_for<WideLanes>(element_bytes); }

}  // namespace tessel::sparse

#endif
