#pragma once

#include <optional>
#include <span>

#include "cluster/protocol/reports.h"
#include "cluster/protocol/roster.h"

namespace tessel::protocol {

/// Where the machines cannot decide alone, the client is one more acceptor.
struct Vote {
  Epoch promised;  // It accepts no earlier one.
  Epoch accepted;  // It helps no machines that know nothing of this one.
  bool operator==(const Vote&) const = default;
  TESSEL_FIELDS(promised, accepted)
};

/// A digest of which machines an epoch has. It goes by their names, hosts and scratch directories,
/// so it is the same after their nodes are restarted and their disks erased.
struct Muster {
  std::uint32_t epoch = 0;
  std::uint64_t machines = 0;

  void add(const NodeProfile& machine);
  /// Whether its machines are the `sure` ones and some of the `others`. A digest can only be
  /// searched, so this may miss it if over 20 others are about evenly its own and not.
  bool is_among(std::span<const NodeProfile* const> sure,
                std::span<const NodeProfile* const> others) const;
  bool operator==(const Muster&) const = default;
  TESSEL_FIELDS(epoch, machines)
};

/// What a coordinator would have told a client, had one listened.
struct Unheard {
  Witness saved;
  Muster muster;

  /// Keeps the later of each, since a coordinator that has been replaced may speak last.
  void include(const Unheard& other);
  bool operator==(const Unheard&) const = default;
  TESSEL_FIELDS(saved, muster)
};

/// All that a client must not forget. It is also its answer to `RequestVote`.
struct Memory {
  Vote vote;
  /// A lower bound of what is saved: machines go on saving while no client listens.
  Witness witnessed;
  /// Another, which `tessel status` or a coordinator has noted, and perhaps no event has told.
  Witness shown;
  /// An upper bound, and the epoch that ended with it. There is one only while no epoch can begin
  /// without the client: before the first, and after an end at which the machines halted.
  std::optional<CheckpointId> ceiling = CheckpointId{};
  std::int64_t missing_lines = 0;  // That neither the log nor the machines have any more.
  Muster muster;                   // Of the latest epoch that it has heard of.

  /// Whether the job is known to have gone on after the epoch that ended so.
  bool is_past(const Outcome& outcome) const;
  /// Takes what it says of the saves, unless it is past.
  void note_end(const Outcome& outcome);
  /// Saves of `epoch` may exist from now on.
  void note_running(std::uint32_t epoch);
  void include(const Unheard& news);

  bool operator==(const Memory&) const = default;
  TESSEL_FIELDS(vote, witnessed, shown, ceiling, missing_lines, muster)
};

}  // namespace tessel::protocol
