#pragma once

#include <optional>
#include <span>

#include "cluster/protocol/messages.h"

namespace tessel::protocol {

/// Without declared slots. A job that saves needs two even if its workers fit on one.
int machines_needed(const JobTerms& job);

/// Deals all the job's ranks to `machines` as evenly as their slots allow, each if possible to a
/// machine that already holds its tiles. Nothing if they do not fit: a job never shrinks.
std::optional<Roster> seat_machines(const JobTerms& job, Epoch epoch,
                                    std::vector<const Profile*> machines,
                                    std::span<const Source> sources);

}  // namespace tessel::protocol
