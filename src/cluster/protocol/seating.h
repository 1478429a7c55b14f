#pragma once

#include <optional>
#include <span>

#include "cluster/protocol/failure_domains.h"
#include "cluster/protocol/messages.h"

namespace tessel::protocol {

/// Without declared slots. A job that saves needs two even if its workers fit on one.
int machines_needed(const JobTerms& job);

struct Seating {
  Roster roster;
  std::string caveat;  // Something that the user should be told.
};

/// Deals all the job's ranks to `machines` as evenly as their slots allow, each if possible to a
/// machine that already holds its tiles. Nothing if they do not fit: a job never shrinks.
///
/// Every save passes through the coordinator, and its loss ends the epoch. So it is a holder, even
/// if tiles must move to it, unless that would bring their two copies too near each other. But that
/// of a large job is the last to be given a vacant seat. The `last_resorts` are holders only if the
/// others are too few, or the copies are safer so. The `suspects` get no seat, but count in the
/// line.
std::optional<Seating> seat_machines(const JobTerms& job, Epoch epoch, Machines machines,
                                     std::span<const CopySource> sources, const Peer& coordinator,
                                     const std::set<Peer>& last_resorts = {},
                                     const Machines& suspects = {});

}  // namespace tessel::protocol
