#include "base/fourier/transform.h"

#include <bit>

#include "base/fourier/bundle.h"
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
    const auto memory = std::make_unique_for_overwrite<CacheLine[]>(
        2 * room * sizeof(Complex<V>) / sizeof(CacheLine) + 1);
    Complex<V>*x = reinterpret_cast<Complex<V>*>(memory.get()), *spare = x + room;
    for (std::size_t first = 0; first < lines.starts.size(); first += kLanes) {
      LineBatch batch = lines;
      batch.starts =
          lines.starts.subspan(first, std::min<std::size_t>(kLanes, lines.starts.size() - first));
      load(batch, x, spare);
      complex_.run(x, spare);
      store(batch, x);
    }
  }

  /// Leaves in `x` what the complex FFT takes. An inverse is a forward transform between
  /// conjugates.
  template <class V>
  void load(const LineBatch& lines, Complex<V>* x, Complex<V>* spare) const {
    const std::int64_t half = length_ / 2;
    if (kind_ == Kind::rfft) {
      // Of an even length, samples 2k and 2k + 1 are read as one complex number.
      V* const samples = &(halved_ ? x : spare)->re;
      Bundle<T, V, 1>(lines.starts, &Line::from, lines.from_step).read(0, length_, samples);
      for (std::int64_t k = 0; !halved_ && k < length_; ++k) x[k] = {samples[k], V{}};
      return;
    }
    Bundle<T, V, 2>(lines.starts, &Line::from, lines.from_step)
        .read(0, 2 * (kind_ == Kind::irfft ? half + 1 : length_),
              &(kind_ == Kind::irfft && !halved_ ? spare : x)->re);
    if (kind_ == Kind::ifft) {
      for (std::int64_t k = 0; k < length_; ++k) x[k] = conjugate(x[k]);
    } else if (kind_ == Kind::irfft && halved_) {
      x[0].im = x[half].im = V{};
      for (std::int64_t k = 0; 2 * k <= half; ++k) {
        const Complex<V> low = conjugate(x[k]), high = conjugate(x[half - k]);
        x[k] = untangled(low, high, k);
        x[half - k] = untangled(high, low, half - k);
      }
    } else if (kind_ == Kind::irfft) {
      spare[0].im = V{};
      for (std::int64_t k = 0; k < length_; ++k)
        x[k] = k <= half ? conjugate(spare[k]) : spare[length_ - k];
    }
  }

  template <class V>
  void store(const LineBatch& lines, const Complex<V>* x) const {
    const auto at = [&](std::int64_t k) -> const Complex<V>& { return x[complex_.place_of(k)]; };
    // A power of two has an exact reciprocal.
    const auto inverse = [&, is_exact = std::has_single_bit(std::uint64_t(length_)),
                          length = T(length_), reciprocal = 1 / T(length_)](std::int64_t k) {
      const Complex<V> z{at(k).re, 0 - at(k).im};
      return is_exact ? scaled(z, reciprocal) : Complex<V>{z.re / length, z.im / length};
    };
    const std::int64_t half = length_ / 2;
    if (kind_ == Kind::ifft) {
      write<2, V>(lines, 2 * length_, inverse);
    } else if (kind_ == Kind::irfft && halved_) {
      write<1, V>(lines, length_, inverse);
    } else if (kind_ == Kind::irfft) {
      write<1, V>(lines, length_, [&](std::int64_t k) {
        return Complex<V>{inverse(2 * k).re, inverse(std::min(2 * k + 1, length_ - 1)).re};
      });
    } else if (halved_) {
      write<2, V>(lines, 2 * (half + 1), [&](std::int64_t k) {
        return scaled(untangled(at(k < half ? k : 0), at(k > 0 ? half - k : 0), k), T(0.5));
      });
    } else {
      write<2, V>(lines, 2 * (kind_ == Kind::rfft ? half + 1 : length_), at);
    }
  }

  /// Writes `count` floats to each line, of which `pair(k)` gives numbers 2k and 2k + 1.
  template <int kParts, class V>
  static void write(const LineBatch& lines, std::int64_t count, auto pair) {
    constexpr std::int64_t kTogether = 32;
    const Bundle<T, V, kParts> bundle(lines.starts, &Line::to, lines.to_step);
    for (std::int64_t first = 0; first < count; first += kTogether) {
      const std::int64_t now = std::min(kTogether, count - first);
      V floats[kTogether];
      for (std::int64_t i = 0; i < now; i += 2) {
        const Complex<V> z = pair((first + i) / 2);
        floats[i] = z.re;
        floats[i + 1] = z.im;
      }
      bundle.write(first, now, floats);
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
