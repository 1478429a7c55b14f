// Saving an array as its distance from a plan::Guess, when that pays.
#pragma once

#include <functional>
#include <map>

#include "runtime/worker.h"

namespace tessel::runtime {

/// All calls are collective. None changes a value that the program can see, so that no result
/// depends on when saves fall, or on which guesses they use.
class Guesses {
 public:
  /// `take_step` runs the worker's next step.
  Guesses(Worker& worker, std::function<void()> take_step)
      : worker_(worker), take_step_(std::move(take_step)) {}

  /// Null if the array is better saved as it is.
  SharedInstance try_guess(const plan::Guess& guess);

  /// The guess's own array. Throws a UserError if computing it fails.
  SharedInstance compute(const plan::Guess& guess);

 private:
  /// A guess that has not paid is tried ever more seldom.
  struct Record {
    std::int64_t saves_to_skip = 0, next_gap = 0;
  };

  Worker& worker_;
  std::function<void()> take_step_;
  std::map<plan::StepId, Record> records_;  // By entry.
};

}  // namespace tessel::runtime
