// A coordinator's part in changing tunables (base/job/tuning.h).
//
// Workers get all changes when they start, so they agree without a word. For a new one, the
// coordinator brings them to rest at a save, and begins another epoch there.
//
// The places are agreed on with the record. An epoch inherits those of the latest record's epoch,
// from a node that took part in it. If it has any others, a client must accept it, and syncs them
// first. So no worker runs with a place that the job's directory lacks, and the directory gets no
// place before a majority has it. Nodes forget the places when they restart, and then need a
// client. If its directory is an old copy, the workers wait until it has taken in the changes that
// their checkpoint holds.
#include "cluster/protocol/tuning.h"

#include <algorithm>

#include "cluster/protocol/coordinator.h"

namespace tessel::protocol {
namespace {

/// A client's word counts, since it has the log that rests on the places.
bool agrees(const job::Change& placed, const job::Change& clients) {
  if (placed.values != clients.values) return false;
  return clients.is_placed ? placed.place == clients.place
                           : clients.place.is_reached_at(placed.place);
}

}  // namespace

bool contradicts(const job::Changes& placed, const job::Changes& clients) {
  const auto [own, theirs] = std::ranges::mismatch(placed, clients, agrees);
  return theirs != clients.end() && (own != placed.end() || theirs->is_placed);
}

void Coordinator::take_changes(const job::Changes& clients) {
  asked_changes_ = clients;
  if (is_over()) return;  // The command finds that its change was not made, and goes on itself.
  if (!contradicts(job_.changes, clients)) return;
  const auto [own, theirs] = std::ranges::mismatch(job_.changes, clients, agrees);
  if (own != job_.changes.end()) clients_.forget_beyond(own->place);
  if (theirs->is_placed) clients_.forget_beyond(theirs->place);
  clients_.tell_changes({});
  if (leading()) prepare_anew();
}

job::Changes Coordinator::place_changes(job::Changes inherited, job::Point origin) const {
  if (clients_.empty()) return inherited;
  job::Changes changes = std::move(inherited);
  const auto [own, asked] = std::ranges::mismatch(changes, asked_changes_, agrees);
  if (asked == asked_changes_.end()) return changes;
  changes.insert(changes.erase(own, changes.end()), asked, asked_changes_.end());
  const job::Place frontier = clients_.frontier();
  for (job::Change& change : changes) {
    if (std::exchange(change.is_placed, true)) continue;
    change.place = change.place.after(frontier).from(origin);
  }
  return changes;
}

bool Coordinator::has_change_to_place() const {
  return !clients_.empty() && asked_changes_.size() > job_.changes.size();
}

}  // namespace tessel::protocol
