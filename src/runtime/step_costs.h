#pragma once

#include <memory>
#include <mutex>
#include <vector>

#include "compiler/plan/plan.h"

namespace tessel::runtime {

struct StepCost {
  std::int64_t calls = 0, messages = 0, sent_bytes = 0;
  double seconds = 0, most_seconds = 0, waiting_s = 0;
};

/// What the steps of a plan have cost one worker. The threads that run members add to those of the
/// plan's bodies, which so outlast each run of an `each`.
struct StepCosts {
  explicit StepCosts(const plan::Plan& plan) : steps(plan.steps.size()) {
    for (const plan::Plan& body : plan.bodies) bodies.push_back(std::make_shared<StepCosts>(body));
  }

  std::mutex mutex;  // For `steps`.
  std::vector<StepCost> steps;
  std::vector<std::shared_ptr<StepCosts>> bodies;
};

}  // namespace tessel::runtime
