#include "data/sparse/links/places.h"

#include <algorithm>

#include "data/reductions/copying.h"

namespace tessel::sparse {

Places::Places(std::vector<std::int64_t> numbers) : count_(std::ssize(numbers)) {
  constexpr std::int64_t kShortStretch = 8;
  std::vector<Stretch> stretches;
  for (const std::int64_t number : numbers) {
    if (stretches.empty() || stretches.back().first + stretches.back().count != number) {
      if (std::ssize(stretches) * kShortStretch > count_) {
        listed_ = std::move(numbers);
        return;
      }
      stretches.push_back({number, 0});
    }
    ++stretches.back().count;
  }
  stretches_ = std::move(stretches);
}

void Places::pack(const char* row, char* packed, std::size_t bytes) const {
  reductions::gather(packed, row, listed_.data(), listed_.size(), bytes);
  for (const auto [first, count] : stretches_)
    packed = std::copy_n(row + first * bytes, count * bytes, packed);
}

void Places::unpack(const char* packed, char* row, std::size_t bytes) const {
  reductions::scatter(row, packed, listed_.data(), listed_.size(), bytes);
  for (const auto [first, count] : stretches_) {
    std::copy_n(packed, count * bytes, row + first * bytes);
    packed += count * bytes;
  }
}

}  // namespace tessel::sparse
