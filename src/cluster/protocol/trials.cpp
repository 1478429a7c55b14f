#include "cluster/protocol/trials.h"

#include <algorithm>
#include <utility>

namespace tessel::protocol {

Trials::Finding Trials::observe(const Reading& reading) {
  // Layouts are uneven by up to 15%, and so are a few iterations of any program.
  constexpr double kLeastLag = 0.2, kShortestRunS = 3;
  constexpr int kFewestIterations = 10;
  // Tiles that have mostly been last are probably heavy, so their trial comes much later.
  constexpr double kWeightIfUsual = 0.1;
  Share& share = shares_[reading.tiles];
  if (share.is_heavy) return {};
  Run& run = share.run;
  if (reading.lag < kLeastLag || run.machine != reading.machine) {
    share.last_s += run.seconds;
    run = {reading.machine, reading.iteration};
  }
  if (reading.lag < kLeastLag) {
    share.calm_s += reading.seconds;
    share.on_trial.reset();
    return {};
  }
  const double weight = share.calm_s > share.last_s ? 1 : kWeightIfUsual;
  run.seconds += reading.seconds;
  run.due_s =
      std::max(0.0, run.due_s + weight * (reading.lag - reading.explained) * reading.seconds);
  if (run.seconds < kShortestRunS || reading.iteration < run.first_iteration + kFewestIterations)
    return {};
  if (!share.on_trial || share.on_trial == reading.machine) return {run.due_s};
  share.is_heavy = true;
  return {.acquitted = share.on_trial};
}

void Trials::note_swap(TileRun tiles) {
  Share& share = shares_[tiles];
  if (share.run.seconds > 0) share.on_trial = share.run.machine;
  share.run = {};
}

}  // namespace tessel::protocol
