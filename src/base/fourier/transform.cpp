#include "base/fourier/transform.h"

#include "base/fourier/butterflies.h"
#include "base/processor.h"

namespace tessel::fourier {
namespace {

template <class T, int kLanes>
struct Lanes {
  using Vector [[gnu::vector_size(kLanes * sizeof(T))]] = T;
};
template <class T>
struct Lanes<T, 1> {
  using Vector = T;
};

/// A line's floats, `parts` to an element, as one lane of consecutive vectors. Elements go a few at
/// a time, so that neither side's cache lines are evicted before they are used up.
template <int kParts, class T, class V>
void for_each_float(std::span<const Line> lines, std::int64_t count, V* vectors, auto visit) {
  constexpr std::int64_t kTogether = 16, kLanes = sizeof(V) / sizeof(T);
  T* const floats = reinterpret_cast<T*>(vectors);
  for (std::int64_t first = 0; first < count; first += kTogether)
    for (std::size_t lane = 0; lane < lines.size(); ++lane) {
      const Line line = lines[lane];
      for (std::int64_t k = first; k < std::min(count, first + kTogether); ++k)
#pragma GCC unroll 2
        for (int part = 0; part < kParts; ++part)
          visit(line, k, part, floats[(k * kParts + part) * kLanes + lane]);
    }
}

template <class T>
class TypedTransform final : public Transform {
 public:
  TypedTransform(Kind kind, std::int64_t length)
      : kind_(kind),
        length_(length),
        halved_((kind == Kind::rfft || kind == Kind::irfft) && length % 2 == 0),
        complex_(halved_ ? length / 2 : length) {
    for (std::int64_t k = 0; halved_ && k <= length / 2; ++k)
      roots_.push_back(root_of_unity<T>(k, length));
  }

  void run(const LineBatch& lines) const override {
    constexpr std::int64_t kMostRoomForLanes = 1 << 19;  // Then the buffers take 128 MB.
    if (lines.starts.size() == 1 || complex_.room() > kMostRoomForLanes) return run_alone(lines);
#ifdef __x86_64__
    static const std::string level = processor_levels().front();
    if (level == "x86-64-v4" && lines.starts.size() * sizeof(T) > 32) return run_in_512(lines);
    if (level != "x86-64" && lines.starts.size() * sizeof(T) > 16) return run_in_256(lines);
#endif
    run_in_128(lines);
  }
  void flatten(Flat& flat) const override { flat(complex_, roots_); }

 private:
  [[gnu::flatten]] void run_alone(const LineBatch& lines) const { run_in_lanes<1>(lines); }
  [[gnu::flatten]] void run_in_128(const LineBatch& lines) const {
    run_in_lanes<16 / sizeof(T)>(lines);
  }
#ifdef __x86_64__
  [[gnu::flatten, gnu::target("avx2")]] void run_in_256(const LineBatch& lines) const {
    run_in_lanes<32 / sizeof(T)>(lines);
  }
  [[gnu::flatten, gnu::target("avx512f")]] void run_in_512(const LineBatch& lines) const {
    run_in_lanes<64 / sizeof(T)>(lines);
  }
#endif

  template <int kLanes>
  void run_in_lanes(const LineBatch& lines) const {
    using V = typename Lanes<T, kLanes>::Vector;
    struct alignas(64) CacheLine {
      char bytes[64];
    };
    const std::int64_t room = complex_.room() + 1;
    std::vector<CacheLine> memory(2 * room * sizeof(Complex<V>) / sizeof(CacheLine) + 1);
    Complex<V>*x = reinterpret_cast<Complex<V>*>(memory.data()), *spare = x + room;
    for (std::size_t first = 0; first < lines.starts.size(); first += kLanes) {
      LineBatch batch = lines;
      batch.starts =
          lines.starts.subspan(first, std::min<std::size_t>(kLanes, lines.starts.size() - first));
      load(batch, x, spare);
      complex_.run(x, spare);
      store(batch, x, spare);
    }
  }

  /// Leaves in `x` what the complex FFT takes. An inverse is a forward transform between
  /// conjugates.
  template <class V>
  void load(const LineBatch& lines, Complex<V>*& x, Complex<V>*& spare) const {
    const auto read = [step = lines.from_step](Line line, std::int64_t k, int part, T& lane) {
      lane = reinterpret_cast<const T*>(line.from + k * step)[part];
    };
    const std::int64_t half = length_ / 2;
    if (kind_ == Kind::rfft) {
      // Of an even length, samples 2k and 2k + 1 are read as one complex number.
      V* const samples = &(halved_ ? x : spare)->re;
      for_each_float<1, T>(lines.starts, length_, samples, read);
      for (std::int64_t k = 0; !halved_ && k < length_; ++k) x[k] = {samples[k], V{}};
    } else if (kind_ == Kind::irfft) {
      for_each_float<2, T>(lines.starts, half + 1, &spare->re, read);
      spare[0].im = V{};
      if (halved_) spare[half].im = V{};
      for (std::int64_t k = 0; halved_ && k < half; ++k)
        x[k] = untangled(conjugate(spare[k]), conjugate(spare[half - k]), k);
      for (std::int64_t k = 0; !halved_ && k < length_; ++k)
        x[k] = k <= half ? conjugate(spare[k]) : spare[length_ - k];
    } else {
      for_each_float<2, T>(lines.starts, length_, &x->re, read);
      for (std::int64_t k = 0; kind_ == Kind::ifft && k < length_; ++k) x[k] = conjugate(x[k]);
    }
  }

  template <class V>
  void store(const LineBatch& lines, Complex<V>* x, Complex<V>* spare) const {
    const auto write = [step = lines.to_step](Line line, std::int64_t k, int part, T lane) {
      reinterpret_cast<T*>(line.to + k * step)[part] = lane;
    };
    const std::int64_t half = length_ / 2;
    if (kind_ == Kind::ifft || kind_ == Kind::irfft)
      for (std::int64_t k = 0; k < (halved_ ? half : length_); ++k)
        x[k] = {x[k].re / T(length_), (0 - x[k].im) / T(length_)};
    if (kind_ == Kind::rfft) {
      for (std::int64_t k = 0; halved_ && k <= half; ++k)
        spare[k] = scaled(untangled(x[k < half ? k : 0], x[k > 0 ? half - k : 0], k), T(0.5));
      for_each_float<2, T>(lines.starts, half + 1, &(halved_ ? spare : x)->re, write);
    } else if (kind_ == Kind::irfft) {
      V* const samples = &(halved_ ? x : spare)->re;
      for (std::int64_t k = 0; !halved_ && k < length_; ++k) samples[k] = x[k].re;
      for_each_float<1, T>(lines.starts, length_, samples, write);
    } else {
      for_each_float<2, T>(lines.starts, length_, &x->re, write);
    }
  }

  /// If z is the transform of the even samples plus i times the odd ones, z[k] and z[n/2 - k] give
  /// twice the real line's frequency k. Between conjugates, the same step goes back.
  template <class V>
  Complex<V> untangled(const Complex<V>& z, const Complex<V>& mirror, std::int64_t k) const {
    return (z + conjugate(mirror)) + times_minus_i(z - conjugate(mirror)) * roots_[k];
  }

  Kind kind_;
  std::int64_t length_;
  bool halved_;  // A real line of even length is done as a complex one of half that.
  ComplexFft<T> complex_;
  std::vector<Complex<T>> roots_;
};

}  // namespace

std::unique_ptr<Transform> Transform::make(Kind kind, const Type& element, std::int64_t length) {
  if (element.kind == Type::Kind::f32 || element.kind == Type::Kind::c64)
    return std::make_unique<TypedTransform<float>>(kind, length);
  return std::make_unique<TypedTransform<double>>(kind, length);
}

}  // namespace tessel::fourier
