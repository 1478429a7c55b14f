#include "cluster/launch/blind_spots.h"

#include <fmt/core.h>

#include <map>
#include <sstream>

#include "cluster/checkpoint/medium.h"
#include "cluster/launch/ledger.h"

namespace tessel::launch {

BlindSpots::BlindSpots(node::JobFolder folder, Receipts& receipts)
    : folder_(std::move(folder)), receipts_(receipts) {
  std::istringstream list(folder_->read(Ledger::kBlindSpots).value_or(""));
  list >> own_disks_doubted_before_;
  for (Iterations run; list >> run.begin >> run.end;) runs_.push_back(run);
}

void BlindSpots::doubt_own_disks_before(std::int64_t iteration) {
  own_disks_doubted_before_ = std::max(own_disks_doubted_before_, iteration);
}

void BlindSpots::begin_at(std::int64_t iteration) {
  if (runs_.empty() || runs_.back().end != kEndless) runs_.push_back({iteration, kEndless});
  runs_.back().begin = std::min(runs_.back().begin, iteration);
  has_begun_ = true;
  write();
}

void BlindSpots::end_at(std::int64_t iteration) {
  if (!has_begun_ || runs_.back().end <= iteration) return;
  runs_.back().end = iteration;
  write();
}

void BlindSpots::note_save(std::int64_t iteration) {
  receipts_.write({has_begun_ ? runs_.back().end : 0, iteration});
}

void BlindSpots::mark(job::Summary& summary) const {
  std::map<std::string, checkpoint::Medium> media;
  const auto is_on_a_server = [&](const job::Output& output) {
    const auto [known, is_new] = media.try_emplace(directory_of(output.path));
    if (is_new) known->second = checkpoint::medium_of(known->first);
    return known->second == checkpoint::Medium::file_server;
  };
  for (job::Output& output : summary.contents) {
    for (const Iterations run : runs_) output.is_unconfirmed |= run.has(output.iteration);
    output.is_unconfirmed |= output.iteration < own_disks_doubted_before_ &&
                             !is_on_a_server(output) &&
                             !receipts_.covers(output.path, output.iteration);
  }
}

void BlindSpots::write() const try {
  std::string list = fmt::format("{}\n", own_disks_doubted_before_);
  for (const auto [begin, end] : runs_) {
    if (begin < end) list += fmt::format("{} {}\n", begin, end);
  }
  folder_->replace(Ledger::kBlindSpots, list);
} catch (const WorldError&) {
  // A full disk is no reason not to attach, and this keeper still knows them.
}

}  // namespace tessel::launch
