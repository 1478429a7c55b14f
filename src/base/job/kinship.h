// Whether a checkpoint is of its job's history. Workers, keepers, restart points and exports all
// ask here.
#pragma once

#include "base/job/tuning.h"

namespace tessel::job {

enum class Kinship {
  own,
  ahead,    // It holds changes that an old copy of the job's directory lacks, and must take in.
  foreign,  // Going on from it would mix two histories.
};

/// For a checkpoint of that iteration, which holds the changes `made`. The job's directory lists
/// the `changes`, and its lines and files go as far as `shown`.
inline Kinship kinship(std::span<const Change> made, std::int64_t iteration,
                       std::span<const Change> changes, const Place& shown = {}) {
  const std::size_t alike = count_alike(made, changes);
  const bool has_more = alike < made.size();
  const std::optional<std::int64_t> lacked =
      alike < changes.size() ? changes[alike].applied : std::nullopt;
  if (lacked && (has_more || iteration > *lacked)) return Kinship::foreign;
  if (!has_more) return Kinship::own;
  return shown.is_reached_at(made[alike].place) ? Kinship::ahead : Kinship::foreign;
}

}  // namespace tessel::job
