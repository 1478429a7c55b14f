// A coordinator's part in changing tunables (base/job/tuning.h).
//
// Workers get all changes when they start, so they agree without a word. For a new one, the
// coordinator brings them to rest at a save, and begins another epoch there.
#include <algorithm>

#include "cluster/protocol/coordinator.h"

namespace tessel::protocol {
namespace {

/// A client's word counts, since it has the log that rests on the places.
bool agrees(const job::Change& own, const job::Change& clients) {
  if (own.values != clients.values || !own.is_placed) return false;
  return clients.is_placed ? own.place == clients.place : clients.place.is_reached_at(own.place);
}

}  // namespace

void Coordinator::take_changes(const job::Changes& clients) {
  if (is_over()) return;  // The command finds that its change was not made, and goes on itself.
  job::Changes& changes = job_.changes;
  const auto [own, theirs] = std::ranges::mismatch(changes, clients, agrees);
  if (theirs == clients.end()) return;
  bool has_strayed = false;
  const auto undo = [&](const job::Change& change) {
    if (change.is_placed) clients_.forget_beyond(change.place);
    has_strayed |= change.is_placed;
  };
  std::for_each(own, changes.end(), undo);
  std::for_each(theirs, clients.end(), undo);
  changes.insert(changes.erase(own, changes.end()), theirs, clients.end());
  clients_.tell_changes(changes);
  if (has_strayed && leading()) prepare_anew();
}

void Coordinator::place_changes(std::int64_t origin) {
  const job::Place frontier = clients_.frontier();
  for (job::Change& change : job_.changes) {
    if (std::exchange(change.is_placed, true)) continue;
    change.place = {std::max({change.place.iterations, frontier.iterations, origin}),
                    std::max(change.place.lines, frontier.lines)};
  }
  clients_.tell_changes(job_.changes);
}

void Coordinator::note_applied(const job::Changes& workers) {
  for (std::size_t i = 0; i < std::min(workers.size(), job_.changes.size()); ++i)
    if (job::Change& own = job_.changes[i]; !own.applied && agrees(own, workers[i]))
      own.applied = workers[i].applied;
  if (!workers.empty()) clients_.tell_changes(job_.changes);
}

bool Coordinator::has_unplaced_change() const {
  return !job_.changes.empty() && !job_.changes.back().is_placed;
}

}  // namespace tessel::protocol
