#include "data/sparse/filing/repeats.h"

#include <algorithm>
#include <cmath>
#include <cstring>

namespace tessel::sparse {
namespace {

/// Numbers pairs of a minor and a value, in the order of first use.
template <class Real>
class Pairs {
 public:
  struct Pair {
    Real value;
    std::uint32_t minor, earlier;  // The last pair before it with that minor.
  };

  Pairs(std::size_t minors, std::size_t most) : latest_(minors, kNone) { pairs_.reserve(most + 1); }

  std::uint32_t number(std::uint32_t minor, Real value) {
    std::uint32_t& guess = guesses_[(bits_of(value) + minor) * 0x9e3779b97f4a7c15 >> 54];
    if (guess >= pairs_.size() || pairs_[guess].minor != minor || pairs_[guess].value != value)
      guess = search(minor, value);
    return guess;
  }
  const LargeVector<Pair>& all() const { return pairs_; }

 private:
  static constexpr std::uint32_t kNone = UINT32_MAX;

  /// A pair that is not among its minor's latest is just numbered again.
  std::uint32_t search(std::uint32_t minor, Real value) {
    constexpr int kMostSearched = 32;
    std::uint32_t number = latest_[minor];
    for (int left = kMostSearched; number != kNone && left > 0; --left) {
      if (pairs_[number].value == value) return number;
      number = pairs_[number].earlier;
    }
    pairs_.push_back({value, minor, latest_[minor]});
    return latest_[minor] = std::uint32_t(pairs_.size() - 1);
  }

  LargeVector<Pair> pairs_;
  LargeVector<std::uint32_t> latest_;
  std::array<std::uint32_t, 1024> guesses_{};  // By a hash. They spare a search that mispredicts.
};

/// Tells from a few of the minors, at a fraction of the cost of numbering all pairs.
template <class Real>
bool hardly_repeats(const Nonzeros& nonzeros, std::size_t minors) {
  constexpr std::uint32_t kOneIn = 64;
  constexpr std::size_t kEnough = 2000;
  Pairs<Real> pairs(minors / kOneIn + 1, kEnough);
  std::size_t uses = 0;
  for (std::size_t i = 0; i < nonzeros.minors.size(); ++i) {
    if (const std::uint32_t minor = nonzeros.minors[i]; minor % kOneIn == 0) {
      pairs.number(minor / kOneIn, nonzeros.values_as<Real>()[i]);
      ++uses;
    }
  }
  return uses >= kEnough && uses < 2 * pairs.all().size();
}

template <class Real>
Nonzeros factor_out(Nonzeros& nonzeros, std::size_t minors) {
  // A factor costs each product about 28 bytes, and a nonzero saves it 8.
  constexpr std::size_t kLeastUses = 5;
  const std::size_t count = nonzeros.minors.size();
  const std::size_t most = std::min<std::size_t>(count / kLeastUses, INT32_MAX);
  const Real* values = nonzeros.values_as<Real>();
  if (!values || minors > most || hardly_repeats<Real>(nonzeros, minors)) return {};

  Pairs<Real> pairs(minors, most);
  LargeVector<std::uint32_t> numbers(count);
  for (std::size_t i = 0; i < count; ++i) {
    numbers[i] = pairs.number(nonzeros.minors[i], values[i]);
    if (pairs.all().size() > most) return {};
  }
  Nonzeros factors{sizeof(Real), LargeVector<std::uint32_t>(pairs.all().size()),
                   LargeVector<std::byte>(pairs.all().size() * sizeof(Real))};
  for (std::size_t i = 0; const auto& pair : pairs.all()) {
    // Multiplying a sum by these would not give what summing their multiples does.
    if (pair.value == 0 || !std::isfinite(pair.value)) return {};
    std::memcpy(&factors.values[i * sizeof(Real)], &pair.value, sizeof(Real));
    factors.minors[i++] = pair.minor;
  }
  nonzeros = {sizeof(Real), std::move(numbers)};
  return factors;
}

}  // namespace

void drop_ones(Nonzeros& nonzeros) {
  with_real(nonzeros.element_bytes, [&]<class Real>(Real) {
    const std::span values(nonzeros.values_as<Real>(), nonzeros.values.size() / sizeof(Real));
    if (std::ranges::all_of(values, [](Real value) { return value == 1; }))
      nonzeros.values = LargeVector<std::byte>();
  });
}

Nonzeros factor_out_values(Nonzeros& nonzeros, std::size_t minors) {
  return with_real(nonzeros.element_bytes,
                   [&]<class Real>(Real) { return factor_out<Real>(nonzeros, minors); });
}

}  // namespace tessel::sparse
