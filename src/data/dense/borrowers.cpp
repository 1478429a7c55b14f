#include "data/dense/borrowers.h"

#include "data/dense/array_files.h"

namespace tessel::dense {

std::shared_ptr<files::Loan> Borrowers::find(const files::Location& location) {
  speaker_.reset();
  if (!has_lender_ || location.memory >= 0) return nullptr;
  const auto rank_if_lacking = [&] {
    lacks_ = !status_if_present(location.path);
    return lacks_ ? team_.rank() : Rank(team_.size());
  };
  const Rank first = combine_together(team_, rank_if_lacking, std::ranges::min);
  if (first == team_.size()) return nullptr;
  const auto bytes_on_offer = [&]() -> std::int64_t {
    if (first != team_.rank()) return -1;
    const files::Stamp stamp = host_.lender()->stamp_of(location.path);
    return stamp.value ? stamp.bytes : -1;
  };
  const std::int64_t bytes = combine_together(team_, bytes_on_offer, std::ranges::max);
  if (bytes < 0) return nullptr;
  speaker_ = first;
  return lacks_ ? host_.lender()->open(location, bytes) : nullptr;
}

}  // namespace tessel::dense
