#include "cluster/protocol/unrecorded_saves.h"

#include <map>

namespace tessel::protocol {

Record with_last_save(Record record, int tiles, std::span<const Candidate> candidates,
                      const Circumstances& now) {
  using enum Record::LastSave;
  if (record.last_save == this_one) return record;
  const bool is_saved = std::exchange(record.last_save, this_one) == maybe_later;
  const Epoch epoch = record.checkpoint.epoch;
  std::map<CheckpointId, std::vector<TileRun>> held{{record.checkpoint, {}}};
  for (const Candidate& candidate : candidates) {
    for (const auto& [checkpoint, run] : candidate.promise->holdings)
      if (checkpoint.epoch == epoch) held[checkpoint].push_back(run);
  }
  const auto latest = is_saved ? std::prev(held.end()) : held.find(record.checkpoint);
  const auto& [checkpoint, runs] = *latest;
  if (is_saved && checkpoint == record.checkpoint) return record;

  record.checkpoint = checkpoint;
  if (now.witnessed.epoch == epoch.number && now.witnessed.point() == checkpoint.point())
    return record;
  const bool is_ruled_out =
      checkpoint.interim != 0 ||  // Those always get a record.
      (now.ceiling && now.ceiling->epoch == epoch && checkpoint.iteration > now.ceiling->iteration);
  const bool is_whole = !now.damaged.contains(checkpoint) && !checkpoint::first_gap(runs, tiles);
  if ((is_whole && !is_ruled_out) || latest == held.begin())
    record.last_save = maybe_earlier;
  else
    record.checkpoint = std::prev(latest)->first;
  return record;
}

}  // namespace tessel::protocol
