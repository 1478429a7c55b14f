// What the steps that read files share with those that write them.
#pragma once

#include <functional>

#include "runtime/worker.h"

namespace tessel::runtime {

files::Location output_location(const Worker& worker, const plan::File& file);

/// Does a collective `step`. If the job is under way and can recover, a mistake is only trouble of
/// its machine if that is unable to do what the others can (`dense::is_the_machines_own`).
template <class Step>
auto unless_one_machine_is_unable(Worker& worker, const std::function<bool()>& is_able, Step step) {
  try {
    return step();
  } catch (const dense::SharedMistake& mistake) {
    if (worker.host.saves() && worker.progress.iterations > 0 &&
        dense::is_the_machines_own(worker.team, mistake, is_able))
      dense::blame(worker.team.rank() == mistake.origin, mistake.what());
    throw;
  }
}

}  // namespace tessel::runtime
