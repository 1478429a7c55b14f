#include "runtime/members/loops.h"

#include "runtime/members/saved_loop.h"

namespace tessel::runtime::members {

struct Loops::Parts {
  /// What lasts from one run of a loop to the next.
  struct Body {
    Body(Worker& worker, std::uint32_t body)
        : runner(MemberJob::setting_for(worker, body),
                 [&endpoint = worker.team.endpoint()] { endpoint.wake(endpoint.rank()); }) {}

    Runner runner;
    Copies copies;
  };

  std::map<std::uint32_t, Body> bodies;
  Loop::State restored;
  std::optional<Loop> loop;
};

Loops::Loops(Worker& worker) : worker_(worker), parts_(std::make_unique<Parts>()) {}

Loops::~Loops() = default;

void Loops::run_step(const plan::Members& step) {
  std::optional<Loop>& loop = parts_->loop;
  worker_.traps.settle();
  if (!loop && worker_.frame.region(step.range, 1).size() > 0) {
    Parts::Body& body = parts_->bodies.try_emplace(step.body, worker_, step.body).first->second;
    loop.emplace(worker_, step, body.runner, body.copies, std::exchange(parts_->restored, {}));
  }
  const bool goes_on = loop && loop->run_iteration();
  worker_.frame.set(step.done, !goes_on);
  std::int64_t& began = worker_.progress.members_began;
  if (goes_on) {
    if (began == 0) began = worker_.progress.moment;
    return;
  }
  began = 0;
  loop.reset();
  if (!step.repeats) parts_->bodies.erase(step.body);
}

std::int64_t Loops::leeway() const { return parts_->loop ? parts_->loop->leeway() : 0; }

void Loops::add_to(job::Snapshot& snapshot) const {
  if (parts_->loop) add_loop(snapshot, worker_, *parts_->loop);
}

void Loops::restore(std::span<const job::SavedImage> images) {
  if (worker_.progress.members_began != 0) parts_->restored = restore_loop(worker_, images);
}

}  // namespace tessel::runtime::members
