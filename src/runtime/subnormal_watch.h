#pragma once

#include <chrono>
#include <cstdint>

#include "base/types/subnormals.h"
#include "compiler/plan/plan.h"

namespace tessel::runtime {

/// Estimates how much of the time of a worker's sweeps goes on those that meet subnormal numbers. A
/// clock costs as much as a short sweep, so after each one's first calls only one in kPeriod is
/// watched.
class SubnormalWatch {
 public:
  explicit SubnormalWatch(const plan::Plan& plan) { calls_.items.resize(plan.steps.size()); }

  /// `step` returns whether it did its work, and did not put it off.
  template <class Step>
  void run(plan::StepId id, Step step) {
    constexpr std::int64_t kPeriod = 61;  // A prime, so that it is out of step with the program.
    const std::int64_t call = ++calls_[id];
    if (call > kPeriod && call % kPeriod != 0) {
      step();
      return;
    }
    has_met_subnormal();
    const auto start = std::chrono::steady_clock::now();
    if (!step()) return;
    const bool has_met = has_met_subnormal();
    const std::chrono::duration<double> time =
        (std::chrono::steady_clock::now() - start) * (call > kPeriod ? kPeriod : 1);
    all_s_ += time.count();
    if (has_met) subnormal_s_ += time.count();
  }

  double share() const { return all_s_ > 0 ? subnormal_s_ / all_s_ : 0; }

 private:
  IdVector<plan::StepId, std::int64_t> calls_;
  double all_s_ = 0, subnormal_s_ = 0;
};

}  // namespace tessel::runtime
