#include "cluster/launch/blind_spots.h"

#include <fmt/core.h>

#include <sstream>

#include "cluster/launch/ledger.h"

namespace tessel::launch {

BlindSpots::BlindSpots(node::JobFolder folder) : folder_(std::move(folder)) {
  std::istringstream list(folder_->read(Ledger::kBlindSpots).value_or(""));
  for (Run run; list >> run.begin >> run.end;) runs_.push_back(run);
}

void BlindSpots::begin_at(std::int64_t iteration) {
  if (runs_.empty() || runs_.back().end != kEndless) runs_.push_back({iteration});
  runs_.back().begin = std::min(runs_.back().begin, iteration);
  has_begun_ = true;
  write();
}

void BlindSpots::end_at(std::int64_t iteration) {
  if (!has_begun_ || runs_.back().end <= iteration) return;
  runs_.back().end = iteration;
  write();
}

void BlindSpots::mark(job::Summary& summary) const {
  for (job::Output& output : summary.contents) {
    for (const auto [begin, end] : runs_)
      output.is_unconfirmed |=
          !output.is_in_pieces && begin <= output.iteration && output.iteration < end;
  }
}

void BlindSpots::write() const try {
  std::string list;
  for (const auto [begin, end] : runs_) {
    if (begin < end) list += fmt::format("{} {}\n", begin, end);
  }
  folder_->replace(Ledger::kBlindSpots, list);
} catch (const WorldError&) {
  // A full disk is no reason not to attach, and this keeper still knows them.
}

}  // namespace tessel::launch
