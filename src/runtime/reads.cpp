#include "runtime/reads.h"

#include <ranges>

namespace tessel::runtime {

/// A loop that walks along an array in a few places keeps extending one box for each.
void Reads::add(const dense::Box& box) {
  constexpr std::size_t kMostBoxes = 4096;
  constexpr std::ptrdiff_t kMostExtended = 8;
  if (is_all_ || box.empty()) return;
  for (dense::Box& recent : boxes_ | std::views::reverse | std::views::take(kMostExtended)) {
    if (const dense::Box both = hull(recent, box); both.size() - recent.size() <= box.size()) {
      recent = both;
      return;
    }
  }
  boxes_.push_back(box);
  is_all_ = boxes_.size() > kMostBoxes;
}

void Reads::clear() {
  is_all_ = false;
  boxes_.clear();
}

}  // namespace tessel::runtime
