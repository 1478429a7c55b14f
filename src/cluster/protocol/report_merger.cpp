#include "cluster/protocol/report_merger.h"

#include <algorithm>
#include <iterator>

namespace tessel::protocol {
namespace {

void merge(Report& into, Report from) {
  std::ranges::move(from.workers, std::back_inserter(into.workers));
  into.pace.merge(from.pace);
  into.needs = {std::max(into.needs.scratch_bytes, from.needs.scratch_bytes),
                std::max(into.needs.memory_bytes, from.needs.memory_bytes)};
  into.point = std::max(into.point, from.point);
  into.furthest = std::max(into.furthest, from.furthest);
  if (into.archive_error.empty()) into.archive_error = std::move(from.archive_error);
}

}  // namespace

std::optional<Report> ReportMerger::add(int seat, Report report) {
  // One save is stored at a time, and a holder that has no tiles cannot tell its point.
  const job::Point point = report.stage == Milestone::stored ? job::Point() : report.point;
  auto [place, first] = partials_.try_emplace({report.stage, point, report.version});
  Partial& partial = place->second;
  if (!partial.seats.insert(seat).second) return std::nullopt;
  if (first) {
    partial.merged = std::move(report);
  } else {
    merge(partial.merged, std::move(report));
  }
  if (std::ssize(partial.seats) < reporters_) return std::nullopt;
  return std::move(partials_.extract(place).mapped().merged);
}

}  // namespace tessel::protocol
