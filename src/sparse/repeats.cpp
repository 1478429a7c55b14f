#include "sparse/repeats.h"

#include <algorithm>
#include <cmath>

namespace tessel::sparse {

LargeVector<Nonzero> factor_out_values(std::span<Nonzero> nonzeros, std::size_t minors) {
  // A factor costs each product about 28 bytes, and a nonzero saves it 8.
  constexpr std::size_t kLeastUses = 5;
  // A pair that is not among its minor's latest is just numbered again.
  constexpr int kMostSearched = 32;
  constexpr std::uint32_t kNone = UINT32_MAX;
  const std::size_t most = std::min<std::size_t>(nonzeros.size() / kLeastUses, INT32_MAX);
  if (minors > most) return {};

  LargeVector<Nonzero> factors;
  factors.reserve(most);
  std::vector<std::uint32_t> latest(minors, kNone), earlier;
  LargeVector<std::uint32_t> numbers(nonzeros.size());
  for (std::size_t i = 0; const auto& [major, minor, value] : nonzeros) {
    std::uint32_t number = latest[minor];
    for (int left = kMostSearched; number != kNone && factors[number].value != value;)
      number = --left > 0 ? earlier[number] : kNone;
    if (number == kNone) {
      // Multiplying a sum by these would not give what summing their multiples does.
      if (factors.size() == most || value == 0 || !std::isfinite(value)) return {};
      number = std::uint32_t(factors.size());
      factors.push_back({number, minor, value});
      earlier.push_back(std::exchange(latest[minor], number));
    }
    numbers[i++] = number;
  }
  for (std::size_t i = 0; Nonzero & nonzero : nonzeros) nonzero = {nonzero.major, numbers[i++], 1};
  return factors;
}

std::vector<double> dictionary_of(std::span<const Nonzero> line) {
  std::vector<double> values;
  for (const Nonzero& nonzero : line) {
    if (std::ranges::any_of(values, [&](double known) { return same_bits(known, nonzero.value); }))
      continue;
    if (values.size() == kMostCodes) return {};
    values.push_back(nonzero.value);
  }
  return values;
}

}  // namespace tessel::sparse
