#include "data/dense/borrowers.h"

#include "comm/collectives/setup.h"
#include "data/dense/array_files.h"

namespace tessel::dense {

std::shared_ptr<files::Loan> Borrowers::find(const files::Location& location) {
  speaker_.reset();
  if (!has_lender_ || location.memory >= 0) return nullptr;
  together(team_, [&] { lacks_ = !status_if_present(location.path); });
  const std::optional<Rank> first = first_rank_with(team_, lacks_);
  if (!first) return nullptr;
  files::Stamp stamp;
  together(team_, [&] {
    if (first == team_.rank()) stamp = host_.lender()->stamp_of(location.path);
  });
  const std::int64_t bytes = collectives::max_of_all(team_, stamp.value ? stamp.bytes : -1);
  if (bytes < 0) return nullptr;
  speaker_ = first;
  return lacks_ ? host_.lender()->open(location, bytes) : nullptr;
}

}  // namespace tessel::dense
